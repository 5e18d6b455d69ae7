package dev.orderpipe.replica.snapshot;

import dev.orderpipe.io.Worker;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes obsolete snapshots when the stable checkpoint changes, and periodically, because a failed
 * checkpoint leaves files that may be the reason why no other can be written.
 */
public final class SnapshotCleaner {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotCleaner.class);
  private static final long INTERVAL_NS = TimeUnit.SECONDS.toNanos(10);

  private final SnapshotStore store;
  private final Worker worker;
  private long cleanedStableIndex;
  private long nextCleanupNs;
  private boolean cleaning;

  public SnapshotCleaner(SnapshotStore store, Worker worker) {
    this.store = store;
    this.worker = worker;
  }

  public boolean isDue(long stableIndex, long nowNs) {
    return !cleaning && (stableIndex != cleanedStableIndex || nowNs >= nextCleanupNs);
  }

  public void startCleanup(Retention retention, long nowNs) {
    cleaning = true;
    cleanedStableIndex = retention.stableIndex();
    nextCleanupNs = nowNs + INTERVAL_NS;
    worker.submit(
        new Worker.Job() {
          @Override
          public void run() throws IOException {
            store.deleteObsolete(retention);
          }

          @Override
          public void complete(@Nullable IOException failure) {
            cleaning = false;
            if (failure != null) {
              LOG.warn("Cannot delete obsolete snapshots: {}", failure.toString());
            }
          }
        });
  }
}
