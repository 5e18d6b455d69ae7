package dev.orderpipe.storage;

import com.dynatrace.hash4j.hashing.HashStream128;
import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a whole file in chunks, and verifies its hash. Blocking; one thread at a time. It bypasses
 * the page cache, so it tests the device, evicts nothing, and touches no new memory.
 */
final class DirectReader implements Closeable {
  private final HashStream128 hash = ContentHash.createStream();
  private final Disk disk;
  private final RandomFileReader reader;
  private final boolean isCached;
  private @Nullable DiskFile directSource;

  /** Includes the header. */
  private long position;

  /** Takes ownership of {@code reader}. With {@code isCached} it uses the page cache after all. */
  DirectReader(Disk disk, RandomFileReader reader, boolean isCached) {
    this.isCached = isCached;
    this.disk = disk;
    this.reader = reader;
  }

  StoredFile getFile() {
    return reader.getFile();
  }

  /** Returns whether all chunks have been read. */
  boolean isAtEnd() {
    return position == FileHeader.LENGTH + getFile().length();
  }

  /**
   * Reads the next bytes into {@code bytes}, whose length is whole blocks, and returns a view of
   * them.
   *
   * @throws CorruptFileException if the file is unreadable or has another hash; the store lacks it
   *     then
   */
  ByteBuffer readChunk(byte[] bytes) throws IOException {
    long remainingBytes = FileHeader.LENGTH + getFile().length() - position;
    ByteBuffer chunk = ByteBuffer.wrap(bytes, 0, (int) Math.min(bytes.length, remainingBytes));
    chunk.position(position == 0 ? FileHeader.LENGTH : 0);
    // A direct read cannot end inside a block.
    int alignedBytes = isCached ? 0 : chunk.limit() / Disk.BLOCK_SIZE * Disk.BLOCK_SIZE;
    if (alignedBytes > 0) {
      readAlignedBytes(bytes, chunk.position(), alignedBytes);
    }
    readThroughCache(bytes, Math.max(chunk.position(), alignedBytes), chunk.limit());
    hash.putBytes(bytes, chunk.position(), chunk.remaining());
    position += chunk.limit();
    if (isAtEnd()) {
      reader.checkHash(ContentHash.of(hash));
    }
    return chunk;
  }

  @Override
  public void close() throws IOException {
    try (DiskFile _ = directSource) {
      reader.close();
    }
  }

  private void readAlignedBytes(byte[] bytes, int headerBytes, int length) throws IOException {
    try {
      if (directSource == null) {
        directSource = disk.open(ContentDirectory.getDiskName(getFile()), Disk.Mode.READ_DIRECT);
      }
      directSource.read(position, bytes, 0, length);
    } catch (IOException _) {
      // The error may be specific to direct reads.
      readThroughCache(bytes, headerBytes, length);
    }
  }

  private void readThroughCache(byte[] bytes, int start, int end) throws IOException {
    reader.read(position + start - FileHeader.LENGTH, bytes, start, end - start);
  }
}
