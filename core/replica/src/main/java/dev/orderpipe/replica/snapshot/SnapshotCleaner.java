package dev.orderpipe.replica.snapshot;

import dev.orderpipe.io.Worker;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes obsolete snapshots when the announced checkpoints change, and periodically, because a
 * failed checkpoint leaves files that may be the reason why no other can be written.
 */
public final class SnapshotCleaner {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotCleaner.class);
  private static final long INTERVAL_NS = TimeUnit.SECONDS.toNanos(10);

  private final SnapshotStore store;
  private final Worker worker;
  private long cleanedVersion;
  private long nextCleanupNs;
  private boolean cleaning;

  public SnapshotCleaner(SnapshotStore store, Worker worker) {
    this.store = store;
    this.worker = worker;
  }

  /** {@code version} changes with the announced checkpoints. */
  public boolean isDue(long version, long nowNs) {
    return !cleaning && (version != cleanedVersion || nowNs >= nextCleanupNs);
  }

  public void startCleanup(Retention retention, long version, long nowNs) {
    cleaning = true;
    cleanedVersion = version;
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
