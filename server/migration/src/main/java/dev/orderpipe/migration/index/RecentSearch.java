package dev.orderpipe.migration.index;

/**
 * Searches {@link RecentEntries} for a group of keys. Buckets and entries are each loaded for all
 * keys at once, and the lists are filtered without branches, whose outcomes would be random.
 */
final class RecentSearch {
  private final long[] addresses = new long[LookupBatch.MAX_GROUP_SIZE];
  private final int[] candidateIndexes = new int[LookupBatch.MAX_GROUP_SIZE];

  /** The group's keys, and after a search those that were not found. */
  private final long[] keys = new long[LookupBatch.MAX_GROUP_SIZE];

  private final int[] missingIndexes = new int[LookupBatch.MAX_GROUP_SIZE];

  /** Keeps the compiler from removing the loads that only fill the cache. */
  @SuppressWarnings("unused")
  private int touchedSum;

  /**
   * Searches for the lookups from {@code first} to before {@code end}, and returns how many are
   * still missing. None of those is among the newest {@code exactCount} entries.
   */
  int search(RecentEntries recent, int exactCount, LookupBatch batch, int first, int end) {
    loadBuckets(recent, batch, first, end - first);
    int candidateCount = selectCandidates(recent, first, end - first);
    touchedSum += RawMemory.touchRanges(addresses, candidateCount, IndexEntry.BYTES);
    readCandidates(recent, batch, candidateCount);
    return selectMissing(recent, exactCount, batch, first, end - first);
  }

  long[] getMissingKeys() {
    return keys;
  }

  /** Returns the index in the batch of the missing key at {@code keyIndex}. */
  int getBatchIndex(int keyIndex) {
    return missingIndexes[keyIndex];
  }

  private void loadBuckets(RecentEntries recent, LookupBatch batch, int first, int count) {
    for (int i = 0; i < count; i++) {
      Lookup lookup = batch.get(first + i);
      lookup.setSearchedCount(recent.getNextPosition());
      keys[i] = lookup.getKeyHigh();
      addresses[i] = recent.getBucketAddress(keys[i]);
    }
    touchedSum += RawMemory.touch(addresses, count);
  }

  private int selectCandidates(RecentEntries recent, int first, int count) {
    int cachedCount = recent.getCachedCount();
    EntryRing ring = recent.getRing();
    int candidateCount = 0;
    for (int i = 0; i < count; i++) {
      int age = recent.getFirstCandidateAge(keys[i]);
      candidateIndexes[candidateCount] = first + i;
      addresses[candidateCount] = ring.getEntryAddress(age);
      candidateCount += (age - cachedCount) >>> (Integer.SIZE - 1);
    }
    return candidateCount;
  }

  private void readCandidates(RecentEntries recent, LookupBatch batch, int candidateCount) {
    for (int i = 0; i < candidateCount; i++) {
      Lookup lookup = batch.get(candidateIndexes[i]);
      if (!IndexEntry.readIfEqual(addresses[i], lookup)) {
        recent.find(lookup, recent.getCachedCount());
      }
    }
  }

  private int selectMissing(
      RecentEntries recent, int exactCount, LookupBatch batch, int first, int count) {
    int missingCount = 0;
    for (int i = 0; i < count; i++) {
      Lookup lookup = batch.get(first + i);
      if (recent.hasOverflowed(keys[i], exactCount) && !lookup.isFound()) {
        recent.findByLinks(lookup, Bucket.OLDEST_SLOT, exactCount);
      }
      keys[missingCount] = keys[i];
      missingIndexes[missingCount] = first + i;
      missingCount += 1 - Long.signum(lookup.getSequence());
    }
    return missingCount;
  }
}
