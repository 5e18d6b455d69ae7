package dev.orderpipe.stages.table;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.storage.StoredFileReader;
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

  private final Buffer buffer = new Buffer(bytes);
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
    int offset = Math.ceilDiv(count, 2);
    for (int i = 0; i < count; i++) {
      int length = (bytes[i >> 1] >> PackedLongWriter.getLengthShift(i)) & LENGTH_MASK;
      // One shift by 64 bits would have no effect.
      int halfShift = length * (Byte.SIZE / 2);
      values[i] = buffer.getLong(offset) & ~(-1L << halfShift << halfShift);
      offset += length;
    }
  }
}
