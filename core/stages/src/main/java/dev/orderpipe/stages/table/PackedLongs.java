package dev.orderpipe.stages.table;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.storage.StoredFileReader;
import dev.orderpipe.storage.StoredFileWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Stores blocks of longs without their leading zero bytes, for one thread at a time. A block has
 * two 32-bit counts, of its values and of its other bytes. Then follow 4 bits per value with its
 * length, and the values. With the lengths apart, no branch depends on a value.
 */
final class PackedLongs {
  static final int MAX_BLOCK_VALUES = 8192;

  /** Starts a file of blocks. No file of format version 1 starts with a negative value. */
  static final long FILE_MARKER = -1;

  private static final int LENGTH_BITS = 4;
  private static final int LENGTH_MASK = (1 << LENGTH_BITS) - 1;

  private final byte[] bytes = new byte[MAX_BLOCK_VALUES / 2 + MAX_BLOCK_VALUES * Long.BYTES];
  private final Buffer buffer = new Buffer(bytes);

  /** Writes the first {@code count} of {@code values}. */
  void writeBlock(long[] values, int count, StoredFileWriter output) throws IOException {
    int offset = Math.ceilDiv(count, 2);
    Arrays.fill(bytes, 0, offset, (byte) 0);
    for (int i = 0; i < count; i++) {
      int length = Long.BYTES - (Long.numberOfLeadingZeros(values[i]) >> 3);
      bytes[i >> 1] |= (byte) (length << getLengthShift(i));
      buffer.putLong(offset, values[i]);
      offset += length;
    }
    output.writeLong(((long) offset << Integer.SIZE) | count);
    output.write(bytes, 0, offset);
  }

  /** Reads the next block of a verified file into {@code values}, and returns their count. */
  int readBlock(StoredFileReader input, long[] values) throws IOException {
    long header = input.readLong();
    input.readFully(ByteBuffer.wrap(bytes, 0, (int) (header >>> Integer.SIZE)));
    int count = (int) header;
    int offset = Math.ceilDiv(count, 2);
    for (int i = 0; i < count; i++) {
      int length = (bytes[i >> 1] >> getLengthShift(i)) & LENGTH_MASK;
      // One shift by 64 bits would have no effect.
      int halfShift = length * (Byte.SIZE / 2);
      values[i] = buffer.getLong(offset) & ~(-1L << halfShift << halfShift);
      offset += length;
    }
    return count;
  }

  private static int getLengthShift(int index) {
    return (index & 1) * LENGTH_BITS;
  }
}
