package dev.orderpipe.storage.index;

import dev.orderpipe.storage.block.ReadPool;
import dev.orderpipe.storage.block.StoreRuntime;

/** Searches a table's locators for the keys of a batch, and fetches the entries that they name. */
final class LookupResolver {
  private final ReadPool<IndexRead> reads;
  private final LocatorSearch search;
  private final FoundEntry cachedEntry = new FoundEntry();
  private final long[] groupKeys = new long[LookupBatch.MAX_GROUP_SIZE];

  LookupResolver(StoreRuntime runtime, IndexLayout layout, ReadPool.Purpose purpose) {
    reads = new ReadPool<>(runtime, purpose, () -> new IndexRead(layout));
    search = new LocatorSearch(layout);
  }

  boolean hasPendingResults() {
    return reads.hasPendingResults();
  }

  boolean hasRunningReads() {
    return reads.hasRunningReads();
  }

  /** Starts the remaining {@code keys}. Returns false if it stopped because all reads are busy. */
  boolean startLookups(IndexTable table, LookupBatch batch, KeyColumns keys, boolean isPrefetch) {
    while (keys.startedCount < keys.count) {
      if (!reads.hasIdleRead()) {
        return false;
      }
      int count = Math.min(keys.count - keys.startedCount, groupKeys.length);
      System.arraycopy(keys.keyHighs, keys.startedCount, groupKeys, 0, count);
      search.search(table.getLocators(), table.getFirstExactRun(), groupKeys, count);
      table.getRecentEntries().touchBuckets(groupKeys, count);
      int match = search.findNextMatch(0);
      for (; match >= 0 && reads.hasIdleRead(); match = search.findNextMatch(match + 1)) {
        fetchEntry(table, batch, keys, match, isPrefetch);
      }
      keys.startedCount += match < 0 ? count : match;
    }
    return true;
  }

  /** {@code match} is the key's index in the group, which starts at {@code keys.startedCount}. */
  private void fetchEntry(
      IndexTable table, LookupBatch batch, KeyColumns keys, int match, boolean isPrefetch) {
    int index = keys.startedCount + match;
    cachedEntry.setKey(keys.tableId, keys.keyHighs[index], keys.keyLows[index]);
    long address =
        table.getRecentEntries().findCachedEntry(cachedEntry.keyHigh, cachedEntry.keyLow);
    if (address != RecentEntries.ABSENT) {
      IndexEntry.readValues(address, cachedEntry);
      batch.getFoundEntries().addCopy(cachedEntry);
      return;
    }
    reads
        .getIdleRead()
        .setTarget(
            cachedEntry, batch.getFoundEntries(), search.getCandidates(match), table.getRunFiles());
    batch
        .getReadListener()
        .onReadStarted(
            keys.ownerIds[index], isPrefetch ? reads.startPrefetch() : reads.startRead());
  }
}
