package dev.orderpipe.migration.index;

import dev.orderpipe.migration.block.ReadPool;
import dev.orderpipe.migration.block.StoreRuntime;

/**
 * Searches a day's recent entries and locators for a group of keys, and starts the reads that
 * remain.
 */
final class LookupResolver {
  private final ReadPool<IndexRead> reads;
  private final RecentSearch recentSearch = new RecentSearch();
  private final LocatorSearch search;

  LookupResolver(StoreRuntime runtime, IndexLayout layout) {
    reads = new ReadPool<>(runtime, () -> new IndexRead(layout));
    search = new LocatorSearch(layout);
  }

  boolean hasPendingResults() {
    return reads.hasPendingResults();
  }

  boolean hasIdleRead() {
    return reads.hasIdleRead();
  }

  /**
   * Starts the lookups from {@code first} to before {@code end}. Returns the index of the first one
   * that was not started, which is below {@code end} if all reads are busy.
   */
  int startGroup(DayIndex day, LookupBatch batch, int first, int end) {
    int missingCount =
        recentSearch.search(day.getRecentEntries(), day.getExactCount(), batch, first, end);
    int endRun = day.getFirstExactRun();
    search.search(day.getLocators(), endRun, recentSearch.getMissingKeys(), missingCount);
    for (int i = search.findNextMatch(0); i >= 0; i = search.findNextMatch(i + 1)) {
      int batchIndex = recentSearch.getBatchIndex(i);
      if (!reads.hasIdleRead()) {
        return batchIndex;
      }
      reads
          .getIdleRead()
          .setTarget(batch.get(batchIndex), search.getCandidates(i), day.getRunFiles());
      reads.startRead();
    }
    return end;
  }
}
