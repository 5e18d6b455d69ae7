package dev.orderpipe.storage.index;

import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.BatchDigest;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StoreWarmUp;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;

/** Fills three days of a scratch index. Each new ID is followed by one of log-uniform age. */
public final class IndexWarmUp implements StoreWarmUp.Workload {
  private static final int IDS_PER_BATCH = 25;
  private static final int IDS_PER_DAY = 32_000;
  private static final int DAY_COUNT = 3;

  private final RequestIndex index;
  private final LookupBatch batch = new LookupBatch();
  private final SplittableRandom random = new SplittableRandom(1);
  private int idCount;

  /** {@code files} must serve no other purpose. Blocking. */
  public IndexWarmUp(Environment environment, FileStore files) throws IOException {
    index = RequestIndex.load(environment, files, StoreWarmUp.SETTINGS, List.of());
  }

  @Override
  public boolean tryApplyBatch() throws IOException {
    if (!index.resolve(batch)) {
      return false;
    }
    for (int i = 0; i < batch.size(); i++) {
      if (!index.find(batch.get(i))) {
        index.insert(batch.get(i), ++idCount, /* fingerprint= */ 0);
      }
    }
    fillBatch(1 + idCount / IDS_PER_DAY);
    return true;
  }

  @Override
  public boolean isComplete() {
    return idCount == DAY_COUNT * IDS_PER_DAY;
  }

  @Override
  public void closeStore() {
    index.close();
  }

  private void fillBatch(int day) {
    if (idCount % IDS_PER_DAY == 0) {
      index.dropDaysBefore(day - 1);
    }
    batch.clear();
    for (int id = idCount; id < idCount + IDS_PER_BATCH; id++) {
      int age = (int) Math.pow(1.0 + id % IDS_PER_DAY, random.nextDouble()) - 1;
      batch.add(day, BatchDigest.HASHER.hashLongToLong(id), id);
      batch.add(day, BatchDigest.HASHER.hashLongToLong(id - age), id - age);
    }
  }
}
