package dev.orderpipe.storage;

import com.dynatrace.hash4j.hashing.HashStream128;
import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import java.io.Closeable;
import java.io.IOException;

/**
 * Verifies the hash of one file in steps. Blocking; one thread at a time.
 *
 * <p>Its reads bypass the page cache, so they test the device and evict nothing. The sequencer's
 * synchronous log may share that device, so they are small and spaced.
 */
public final class FileVerifier implements Closeable {
  public static final int CHUNK_BYTES = 64 << 10;

  private static final long PAUSE_NS = 2_000_000;
  private static final long RETRY_DELAY_NS = 1_000_000_000;

  private final HashStream128 hash = ContentHash.createStream();
  private final Disk disk;
  private final ContentDirectory directory;
  private final RandomFileReader reader;
  private final DiskFile directSource;

  /** Includes the header. */
  private long position;

  /** Takes ownership of {@code reader}, and on success of one pin of its file. */
  FileVerifier(Disk disk, ContentDirectory directory, RandomFileReader reader) throws IOException {
    this.disk = disk;
    this.directory = directory;
    this.reader = reader;
    try {
      directSource =
          disk.open(ContentDirectory.getDiskName(reader.getFile()), Disk.Mode.READ_DIRECT);
    } catch (IOException e) {
      reader.close();
      throw e;
    }
  }

  /**
   * Reads the next chunk into {@code buffer}, and returns whether the whole file is verified.
   *
   * @throws CorruptFileException if the file is unreadable or has another hash; it is deleted then
   */
  public boolean verifyNextChunk(byte[] buffer) throws IOException {
    disk.pause(PAUSE_NS);
    int headerBytes = position == 0 ? FileHeader.LENGTH : 0;
    long contentPosition = position + headerBytes - FileHeader.LENGTH;
    long remainingBytes = reader.getFile().length() - contentPosition;
    if (headerBytes + remainingBytes >= CHUNK_BYTES) {
      readAlignedChunk(buffer, headerBytes);
      hash.putBytes(buffer, headerBytes, CHUNK_BYTES - headerBytes);
      return false;
    }
    // A direct read cannot end inside a block.
    reader.read(contentPosition, buffer, 0, (int) remainingBytes);
    reader.checkHash(ContentHash.of(hash.putBytes(buffer, 0, (int) remainingBytes)));
    return true;
  }

  @Override
  public void close() throws IOException {
    directory.unpin(reader.getFile());
    try (reader) {
      directSource.close();
    }
  }

  private void readAlignedChunk(byte[] buffer, int headerBytes) throws IOException {
    try {
      directSource.read(position, buffer, 0, CHUNK_BYTES);
    } catch (IOException _) {
      retryRead(buffer, headerBytes);
    }
    position += CHUNK_BYTES;
  }

  /** An error that is transient, or specific to direct reads, must not delete an intact file. */
  private void retryRead(byte[] buffer, int headerBytes) throws IOException {
    disk.pause(RETRY_DELAY_NS);
    try {
      reader.read(
          position + headerBytes - FileHeader.LENGTH,
          buffer,
          headerBytes,
          CHUNK_BYTES - headerBytes);
    } catch (IOException e) {
      throw reader.discardCorrupt("unreadable at position " + position + ": " + e);
    }
  }
}
