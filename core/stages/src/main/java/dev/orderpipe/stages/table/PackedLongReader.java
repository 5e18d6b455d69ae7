package dev.orderpipe.stages.table;

import dev.orderpipe.protocol.ByteArrays;
import dev.orderpipe.storage.StoredFileReader;
import dev.orderpipe.storage.block.RawMemory;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Reads the values of a {@link PackedLongWriter} from a file. They may be corrupt until its end is
 * verified.
 */
final class PackedLongReader {
  private static final int LENGTH_MASK = (1 << PackedLongWriter.LENGTH_BITS) - 1;

  private final long[] values = new long[PackedLongWriter.MAX_BLOCK_VALUES];

  /** Has room for corrupt lengths, of up to 15 bytes. */
  private final byte[] bytes = new byte[2 * PackedLongWriter.MAX_BLOCK_BYTES];

  private final StoredFileReader input;
  private int count;
  private int nextIndex;

  PackedLongReader(StoredFileReader input) {
    this.input = input;
  }

  long readLong() throws IOException {
    if (nextIndex == count) {
      readBlock();
    }
    return values[nextIndex++];
  }

  /** Copies {@code length} values to off-heap memory. */
  void readLongs(long address, int length) throws IOException {
    if (length <= count - nextIndex) {
      RawMemory.writeLongs(values, nextIndex, address, length);
      nextIndex += length;
    } else {
      for (int i = 0; i < length; i++) {
        RawMemory.putLong(address + (long) i * Long.BYTES, readLong());
      }
    }
  }

  void skipLongs(int length) throws IOException {
    for (int i = 0; i < length; i++) {
      readLong();
    }
  }

  /** Throws unless {@code isValid}, a condition on what has been read. */
  void checkContent(boolean isValid) throws IOException {
    if (!isValid) {
      input.verifyToEnd();
      throw new IOException("a table file has its expected hash, but invalid content");
    }
  }

  private void readBlock() throws IOException {
    long header = input.readLong();
    long byteCount = header >>> Integer.SIZE;
    count = (int) header;
    checkContent(count > 0 && count <= values.length && byteCount <= bytes.length);
    input.readFully(ByteBuffer.wrap(bytes, 0, (int) byteCount));
    nextIndex = 0;
    unpackValues();
  }

  private void unpackValues() {
    byte[] bytes = this.bytes;
    long[] values = this.values;
    int count = this.count;
    int offset = Math.ceilDiv(count, 2);
    for (int i = 0; i < count; i++) {
      int length = (bytes[i >> 1] >> PackedLongWriter.getLengthShift(i)) & LENGTH_MASK;
      // One shift by 64 bits would have no effect.
      int halfShift = length * (Byte.SIZE / 2);
      values[i] = ByteArrays.getLong(bytes, offset) & ~(-1L << halfShift << halfShift);
      offset += length;
    }
  }
}
