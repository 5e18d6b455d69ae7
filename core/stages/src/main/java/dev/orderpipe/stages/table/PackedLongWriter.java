package dev.orderpipe.stages.table;

import dev.orderpipe.protocol.ByteArrays;
import dev.orderpipe.storage.StoredFileWriter;
import java.io.IOException;
import java.util.Arrays;

/**
 * Writes longs without their leading zero bytes, in blocks. A block has two 32-bit counts, of its
 * values and of its other bytes. Then follow 4 bits per value with its length, and the values. With
 * the lengths apart, no branch depends on a value.
 */
final class PackedLongWriter {
  static final int MAX_BLOCK_VALUES = 8192;
  static final int MAX_BLOCK_BYTES = MAX_BLOCK_VALUES / 2 + MAX_BLOCK_VALUES * Long.BYTES;
  static final int LENGTH_BITS = 4;

  private final long[] values = new long[MAX_BLOCK_VALUES];
  private final byte[] bytes = new byte[MAX_BLOCK_BYTES];
  private final StoredFileWriter output;
  private int count;

  PackedLongWriter(StoredFileWriter output) {
    this.output = output;
  }

  static int getLengthShift(int index) {
    return (index & 1) * LENGTH_BITS;
  }

  void writeLong(long value) throws IOException {
    if (count == MAX_BLOCK_VALUES) {
      flush();
    }
    values[count++] = value;
  }

  void writeLongs(long[] source, int offset, int length) throws IOException {
    if (count + length > MAX_BLOCK_VALUES) {
      flush();
    }
    System.arraycopy(source, offset, values, count, length);
    count += length;
  }

  /** Writes the buffered values, of which there must be at least one, as a block. */
  void flush() throws IOException {
    byte[] bytes = this.bytes;
    long[] values = this.values;
    int offset = Math.ceilDiv(count, 2);
    Arrays.fill(bytes, 0, offset, (byte) 0);
    for (int i = 0; i < count; i++) {
      int length = Long.BYTES - (Long.numberOfLeadingZeros(values[i]) >> 3);
      bytes[i >> 1] |= (byte) (length << getLengthShift(i));
      ByteArrays.putLong(bytes, offset, values[i]);
      offset += length;
    }
    output.writeLong(((long) offset << Integer.SIZE) | count);
    output.write(bytes, 0, offset);
    count = 0;
  }
}
