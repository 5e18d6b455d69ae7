package dev.orderpipe.storage;

import dev.orderpipe.io.Disk;
import java.io.Closeable;
import java.io.IOException;

/**
 * Verifies the hash of one file in steps. Blocking; one thread at a time. The sequencer's
 * synchronous log may share the device, so its reads are small and spaced.
 */
public final class FileVerifier implements Closeable {
  /** A larger array would take a page of 32 MiB from the collector. */
  public static final int CHUNK_BYTES = 252 << 10;

  private static final long PAUSE_NS = 1_000_000;

  private final Disk disk;
  private final ContentDirectory directory;
  private final DirectReader reader;

  /** Takes ownership of {@code reader}, and of one pin of its file. */
  FileVerifier(Disk disk, ContentDirectory directory, DirectReader reader) {
    this.disk = disk;
    this.directory = directory;
    this.reader = reader;
  }

  /**
   * Reads the next chunk into {@code buffer}, and returns whether the whole file is verified.
   *
   * @throws CorruptFileException if the file is unreadable or has another hash; the store lacks it
   *     then
   */
  public boolean verifyNextChunk(byte[] buffer) throws IOException {
    disk.pause(PAUSE_NS);
    reader.readChunk(buffer);
    return reader.isAtEnd();
  }

  @Override
  public void close() throws IOException {
    directory.unpin(reader.getFile());
    reader.close();
  }
}
