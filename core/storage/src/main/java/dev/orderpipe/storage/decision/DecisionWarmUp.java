package dev.orderpipe.storage.decision;

import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Invariants;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StoreWarmUp;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;

/** Fills a scratch decision store, and reads one decision of any age per batch. */
public final class DecisionWarmUp implements StoreWarmUp.Workload {
  private static final int DECISIONS_PER_BATCH = 10;
  private static final int DECISION_COUNT = 30_000;

  private final DecisionStore store;
  private final SplittableRandom random = new SplittableRandom(1);
  private long lastSequence;
  private long readSequence = 1;

  /** {@code files} must serve no other purpose. Blocking. */
  public DecisionWarmUp(Environment environment, FileStore files) throws IOException {
    store = DecisionStore.load(environment, files, StoreWarmUp.SETTINGS, List.of());
  }

  @Override
  public boolean tryApplyBatch() throws IOException {
    store.request(readSequence);
    if (!store.isReady()) {
      return false;
    }
    for (int i = 0; i < DECISIONS_PER_BATCH; i++) {
      store.append(++lastSequence, (byte) lastSequence);
    }
    Invariants.check(store.get(readSequence) == (byte) readSequence, "a decision is read back");
    readSequence = 1 + random.nextLong(lastSequence);
    return true;
  }

  @Override
  public boolean isComplete() {
    return lastSequence >= DECISION_COUNT;
  }

  @Override
  public void closeStore() {
    store.close();
  }
}
