package dev.orderpipe.migration.risk;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.storage.StoredFileReader;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Reads longs that lack their leading zero bytes. A block has two 32-bit counts, of its values and
 * of its other bytes. Then follow 4 bits per value with its length, and the values.
 */
final class PackedLongReader {
  private static final int MAX_BLOCK_VALUES = 8192;
  private static final int LENGTH_BITS = 4;
  private static final int LENGTH_MASK = (1 << LENGTH_BITS) - 1;

  private final long[] values = new long[MAX_BLOCK_VALUES];

  private final byte[] bytes = new byte[2 * MAX_BLOCK_VALUES * Long.BYTES];

  private final Buffer buffer = new Buffer(bytes);
  private final StoredFileReader input;
  private final boolean isPacked;
  private int count;
  private int nextIndex;

  PackedLongReader(StoredFileReader input) {
    this(input, /* isPacked= */ true);
  }

  /** A file of format version 1 is not packed: it has 8 bytes per value. */
  PackedLongReader(StoredFileReader input, boolean isPacked) {
    this.input = input;
    this.isPacked = isPacked;
  }

  boolean hasNext() throws IOException {
    return nextIndex < count || input.hasRemaining();
  }

  long readLong() throws IOException {
    if (nextIndex == count) {
      if (!isPacked) {
        return input.readLong();
      }
      readBlock();
    }
    return values[nextIndex++];
  }

  private void readBlock() throws IOException {
    long header = input.readLong();
    long byteCount = header >>> Integer.SIZE;
    count = (int) header;
    input.readFully(ByteBuffer.wrap(bytes, 0, (int) byteCount));
    nextIndex = 0;
    unpackValues();
  }

  private void unpackValues() {
    int offset = Math.ceilDiv(count, 2);
    for (int i = 0; i < count; i++) {
      int length = (bytes[i >> 1] >> ((i & 1) * LENGTH_BITS)) & LENGTH_MASK;
      // One shift by 64 bits would have no effect.
      int halfShift = length * (Byte.SIZE / 2);
      values[i] = buffer.getLong(offset) & ~(-1L << halfShift << halfShift);
      offset += length;
    }
  }
}
