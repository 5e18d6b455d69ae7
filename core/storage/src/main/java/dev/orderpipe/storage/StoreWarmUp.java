package dev.orderpipe.storage;

import dev.orderpipe.io.Agent;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Takes a scratch store with small files through flushes and file reads. A real store first reaches
 * that code after millions of records, and would then stall for its class loading and compilation.
 * See journal/request-index.md.
 */
public final class StoreWarmUp implements Agent {
  public static final StorageSettings SETTINGS = new StorageSettings(12, 12, Long.MAX_VALUE);

  /** Leaves the workers time to close the files. */
  private static final long CLOSE_DELAY_NS = 1_000_000_000;

  /** A scratch store and the batches to apply to it. */
  public interface Workload {
    /** Returns false if the next batch has to wait for a worker. */
    boolean tryApplyBatch() throws IOException;

    boolean isComplete();

    void closeStore();
  }

  private final Workload workload;
  private final Runnable onFinished;
  private long finishNs = Long.MAX_VALUE;

  public StoreWarmUp(Workload workload, Runnable onFinished) {
    this.workload = workload;
    this.onFinished = onFinished;
  }

  @Override
  public int doWork(long nowNs) {
    if (nowNs >= finishNs) {
      finishNs = Long.MAX_VALUE;
      onFinished.run();
    }
    try {
      if (workload.isComplete() || !workload.tryApplyBatch()) {
        return 0;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (workload.isComplete()) {
      workload.closeStore();
      finishNs = nowNs + CLOSE_DELAY_NS;
    }
    return 1;
  }

  @Override
  public long getNextDeadlineNs() {
    return finishNs;
  }
}
