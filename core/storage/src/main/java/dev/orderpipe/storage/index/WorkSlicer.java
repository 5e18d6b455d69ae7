package dev.orderpipe.storage.index;

import dev.orderpipe.storage.BackgroundTurns;

/** Cuts one worker's passes over many entries into slices; see {@link BackgroundTurns#endSlice}. */
final class WorkSlicer {
  /** A pass takes 5 to 20 ns per entry. */
  static final int SLICE_ENTRIES = 1 << 14;

  private final BackgroundTurns turns;
  private int entryCount;

  WorkSlicer(BackgroundTurns turns) {
    this.turns = turns;
  }

  /** Counts entries that were just processed. Blocking. */
  void countEntries(int count) {
    entryCount += count;
    if (entryCount >= SLICE_ENTRIES) {
      entryCount = 0;
      turns.endSlice();
    }
  }
}
