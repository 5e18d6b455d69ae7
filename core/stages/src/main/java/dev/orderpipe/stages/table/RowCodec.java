package dev.orderpipe.stages.table;

import dev.orderpipe.protocol.ByteArrays;

/**
 * Encodes a row without the leading zero bytes of its values. 4 bits per column with the lengths
 * come first, padded to a whole byte. Both directions access up to 8 bytes beyond the encoding.
 */
final class RowCodec {
  private static final int LENGTH_BITS = 4;
  private static final int LENGTH_MASK = (1 << LENGTH_BITS) - 1;

  /** The most bytes that decoding a row accesses, also if its lengths are corrupt. */
  static final int MAX_ROW_BYTES = 2 * Long.BYTES + Rows.MAX_COLUMN_COUNT * LENGTH_MASK;

  private RowCodec() {}

  /** Encodes the columns from {@code index} of {@code source}. Returns the offset after them. */
  static int encodeRow(long[] source, int index, int columnCount, byte[] target, int offset) {
    int lengthBytes = countLengthBytes(columnCount);
    int end = offset + lengthBytes;
    long lengths = 0;
    for (int column = 0; column < columnCount; column++) {
      long value = source[index + column];
      if (value != 0) {
        int length = Long.BYTES - (Long.numberOfLeadingZeros(value) >> 3);
        lengths |= (long) length << (column * LENGTH_BITS);
        ByteArrays.putLong(target, end, value);
        end += length;
      }
    }
    for (int i = 0; i < lengthBytes; i++) {
      target[offset + i] = (byte) (lengths >>> (i * Byte.SIZE));
    }
    return end;
  }

  /**
   * Writes {@code columnCount} columns to the row at {@code address}, of which the encoding has the
   * first {@code storedCount}. Returns the offset after it.
   */
  static int decodeRow(byte[] source, int offset, int storedCount, long address, int columnCount) {
    long lengths = readLengths(source, offset, storedCount);
    int end = offset + countLengthBytes(storedCount);
    for (int column = 0; column < columnCount; column++, lengths >>>= LENGTH_BITS) {
      int length = (int) lengths & LENGTH_MASK;
      Rows.putColumn(address, column, length == 0 ? 0 : readValue(source, end, length));
      end += length;
    }
    return end;
  }

  /** Returns the offset after the row at {@code offset}. */
  static int skipRow(byte[] source, int offset, int storedCount) {
    int end = offset + countLengthBytes(storedCount);
    for (long lengths = readLengths(source, offset, storedCount);
        lengths != 0;
        lengths >>>= LENGTH_BITS) {
      end += (int) lengths & LENGTH_MASK;
    }
    return end;
  }

  private static long readLengths(byte[] source, int offset, int storedCount) {
    return ByteArrays.getLong(source, offset) & ((1L << (storedCount * LENGTH_BITS)) - 1);
  }

  /** {@code length} is not 0. */
  private static long readValue(byte[] source, int offset, int length) {
    return ByteArrays.getLong(source, offset) & (-1L >>> (-length * Byte.SIZE));
  }

  private static int countLengthBytes(int columnCount) {
    return (columnCount + 1) >> 1;
  }
}
