package dev.orderpipe.storage;

import dev.orderpipe.io.Disk;

/** Inserts pauses between the writes of a {@link PartialFile}. Thread-safe. */
final class WritePacer {
  static final long MAX_STEP_NS = 20_000_000;
  private static final long PAUSE_NS = 1_000_000;
  private static final long SLICE_PAUSE_NS = 50_000;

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

  /** Blocking. */
  void pauseAfterSlice() {
    if (!areWritesUrgent) {
      disk.pause(SLICE_PAUSE_NS);
    }
  }

  /** Blocks for {@code durationNs}, or until writes become urgent. */
  void pauseUnlessUrgent(long durationNs) {
    for (long leftNs = durationNs; leftNs > 0 && !areWritesUrgent; leftNs -= MAX_STEP_NS) {
      disk.pause(Math.min(leftNs, MAX_STEP_NS));
    }
  }
}
