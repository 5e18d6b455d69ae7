package dev.orderpipe.benchmarks.storage;

import dev.orderpipe.io.Invariants;
import dev.orderpipe.protocol.BatchDigest;
import dev.orderpipe.storage.index.FoundEntry;
import dev.orderpipe.storage.index.LookupBatch;
import dev.orderpipe.storage.index.RequestIndex;
import java.util.SplittableRandom;
import org.agrona.collections.LongArrayList;

/** Builds and checks batches. The n-th ID's key is a hash of n, so no history is needed. */
final class IndexTraffic {
  static final int BATCH_SIZE = 100;

  /** The mean number of requests between an order and its cancel. */
  private static final int MEAN_RECENT_AGE = 50_000;

  private final SplittableRandom random = new SplittableRandom();
  private final long seed = random.nextLong();
  private final LookupBatch batch = new LookupBatch();
  private final LongArrayList idNumbers = new LongArrayList();
  private final int tableId;
  private long insertedCount;

  IndexTraffic(int tableId) {
    this.tableId = tableId;
  }

  long getInsertedCount() {
    return insertedCount;
  }

  /** Returns lookups of new IDs, recent IDs, and IDs of any age. */
  LookupBatch createBatch(int newCount, int recentCount, int oldCount) {
    batch.clear();
    idNumbers.clear();
    for (int i = 1; i <= newCount; i++) {
      addLookup(insertedCount + i);
    }
    for (int i = 0; i < recentCount; i++) {
      addLookup(Math.max(1, insertedCount - (long) (MEAN_RECENT_AGE * random.nextExponential())));
    }
    for (int i = 0; i < oldCount; i++) {
      addLookup(1 + random.nextLong(insertedCount + newCount));
    }
    return batch;
  }

  /** Checks every result of the resolved batch, and inserts its new IDs. */
  void applyBatch(RequestIndex index) {
    for (int i = 0; i < idNumbers.size(); i++) {
      long number = idNumbers.getLong(i);
      FoundEntry entry = index.findEntry(tableId, hashId(number), (int) number);
      if (entry != null) {
        Invariants.check(
            entry.getSequence() == number && entry.getFingerprint() == ~number,
            "a lookup returns its own entry",
            number,
            entry.getSequence());
      } else {
        Invariants.check(number > insertedCount, "an inserted ID is found", number, insertedCount);
        index.insertEntry(
            tableId, hashId(number), (int) number, ++insertedCount, ~number, /* tags= */ 0);
      }
    }
  }

  private void addLookup(long idNumber) {
    idNumbers.addLong(idNumber);
    batch.getKeys(tableId).addKey(hashId(idNumber), (int) idNumber, /* ownerId= */ 0);
  }

  private long hashId(long idNumber) {
    return BatchDigest.HASHER.hashLongLongToLong(seed, idNumber);
  }
}
