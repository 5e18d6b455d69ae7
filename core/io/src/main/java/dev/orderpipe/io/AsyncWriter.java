package dev.orderpipe.io;

import java.io.IOException;

/**
 * Performs one file write at a time, without blocking or allocating. The end of a write wakes the
 * polling thread. Polling thread only.
 */
public interface AsyncWriter extends AutoCloseable {
  /**
   * Starts a {@link DiskFile#write} of the first {@code length} bytes of {@code source}. Until it
   * has completed, {@code source} must not change, {@code file} must stay open, and no other write
   * may start.
   */
  void startWrite(DiskFile file, long position, byte[] source, int length);

  /** Returns whether the latest write has ended, or throws its failure. */
  boolean isCompleted() throws IOException;

  /** Does not wait for a write in progress. */
  @Override
  void close();
}
