package dev.orderpipe.storage.index;

import dev.orderpipe.storage.BackgroundScheduler;

/**
 * Cuts one worker's passes over many entries into slices; see {@link BackgroundScheduler#endSlice}.
 */
final class WorkSlicer {
  /** A pass takes 5 to 20 ns per entry. */
  static final int SLICE_ENTRIES = 1 << 14;

  private final BackgroundScheduler scheduler;
  private int entryCount;

  WorkSlicer(BackgroundScheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Counts entries that were just processed. Blocking. */
  void countEntries(int count) {
    entryCount += count;
    if (entryCount >= SLICE_ENTRIES) {
      entryCount = 0;
      scheduler.endSlice();
    }
  }
}
