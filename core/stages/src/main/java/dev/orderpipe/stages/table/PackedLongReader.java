package dev.orderpipe.stages.table;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.RandomFileReader;
import dev.orderpipe.storage.StoredFile;
import java.io.Closeable;
import java.io.IOException;

/** Reads the values of a {@link PackedLongWriter} from a file whose hash has been verified. */
final class PackedLongReader implements Closeable {
  private static final int LENGTH_MASK = (1 << PackedLongWriter.LENGTH_BITS) - 1;

  private final long[] values = new long[PackedLongWriter.MAX_BLOCK_VALUES];
  private final byte[] bytes = new byte[PackedLongWriter.MAX_BLOCK_BYTES];
  private final Buffer buffer = new Buffer(bytes);
  private final RandomFileReader input;
  private long blockPosition;
  private int count;
  private int nextIndex;

  PackedLongReader(FileStore store, StoredFile file, long firstBlockPosition) throws IOException {
    input = store.openRandomReader(file);
    blockPosition = firstBlockPosition;
  }

  boolean hasNext() {
    return nextIndex < count || blockPosition < input.getFile().length();
  }

  long readLong() throws IOException {
    if (nextIndex == count) {
      readBlock();
    }
    return values[nextIndex++];
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  private void readBlock() throws IOException {
    input.read(blockPosition, bytes, 0, Long.BYTES);
    count = buffer.getInt(0);
    int byteCount = buffer.getInt(Integer.BYTES);
    input.read(blockPosition + Long.BYTES, bytes, 0, byteCount);
    blockPosition += Long.BYTES + byteCount;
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
