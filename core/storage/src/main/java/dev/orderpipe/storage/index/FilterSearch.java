package dev.orderpipe.storage.index;

import dev.orderpipe.storage.block.RawMemory;

/** Selects the keys of a group that pass the {@link RunFilter}. */
final class FilterSearch {
  private final IndexLayout layout;
  private final long[] addresses = new long[LookupBatch.MAX_GROUP_SIZE];

  /** Keeps the compiler from removing the loads that only fill the cache. */
  @SuppressWarnings("unused")
  private int touchedSum;

  FilterSearch(IndexLayout layout) {
    this.layout = layout;
  }

  /** Stores the indexes of the passing {@code keys} in {@code target}, and returns their number. */
  int selectKeys(RunFilter filter, long[] keys, int keyCount, int[] target) {
    for (int i = 0; i < keyCount; i++) {
      addresses[i] = filter.getWordAddress(layout.getPrefix(keys[i]));
    }
    touchedSum += RawMemory.touch(addresses, keyCount);
    int count = 0;
    for (int i = 0; i < keyCount; i++) {
      target[count] = i;
      count += RunFilter.testWord(RawMemory.getLong(addresses[i]), layout.getPrefix(keys[i]));
    }
    return count;
  }
}
