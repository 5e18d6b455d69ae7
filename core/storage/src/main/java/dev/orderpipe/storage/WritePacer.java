package dev.orderpipe.storage;

import dev.orderpipe.io.Disk;

/** Inserts pauses between the writes of a {@link PartialFile}. Thread-safe. */
final class WritePacer {
  private static final long PAUSE_NS = 1_000_000;

  /** Covers a run file, and adds at most 0.4 s to a snapshot file of any length. */
  private static final int MAX_PACED_BYTES = 24 << 20;

  private final Disk disk;
  private volatile boolean areWritesUrgent;

  WritePacer(Disk disk) {
    this.disk = disk;
  }

  void setWritesUrgent(boolean areWritesUrgent) {
    this.areWritesUrgent = areWritesUrgent;
  }

  /** Blocking. {@code fileLength} includes the write. */
  void pauseAfterWrite(long fileLength) {
    if (fileLength < MAX_PACED_BYTES && !areWritesUrgent) {
      disk.pause(PAUSE_NS);
    }
  }
}
