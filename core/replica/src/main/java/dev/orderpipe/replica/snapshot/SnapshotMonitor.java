package dev.orderpipe.replica.snapshot;

import dev.orderpipe.io.Worker;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that this replica's copy of the stable checkpoint has lost its manifest or a file.
 * Whoever finds a corrupt file only deletes it: a lookup, the {@link FileScrubber} or the {@link
 * SnapshotServer}.
 */
public final class SnapshotMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotMonitor.class);
  private static final long INTERVAL_NS = TimeUnit.SECONDS.toNanos(10);

  private final SnapshotStore store;
  private final Worker worker;
  private long checkedCorruptFileCount;
  private long nextCheckNs;
  private boolean checking;
  private @Nullable CheckpointId damagedCheckpoint;

  public SnapshotMonitor(SnapshotStore store, Worker worker) {
    this.store = store;
    this.worker = worker;
  }

  /** {@code checkpoint} is stable, and this replica has written or loaded it. */
  public void startCheckIfDue(CheckpointId checkpoint, long nowNs) {
    long corruptFileCount = store.getFileStore().getCorruptFileCount();
    if (!checking && (corruptFileCount != checkedCorruptFileCount || nowNs >= nextCheckNs)) {
      checkedCorruptFileCount = corruptFileCount;
      nextCheckNs = nowNs + INTERVAL_NS;
      startCheck(checkpoint);
    }
  }

  public boolean isDamaged(CheckpointId checkpoint) {
    return damagedCheckpoint != null && damagedCheckpoint.index() == checkpoint.index();
  }

  private void startCheck(CheckpointId checkpoint) {
    checking = true;
    worker.submit(
        () -> store.containsSnapshot(checkpoint),
        complete -> {
          checking = false;
          damagedCheckpoint = complete ? null : checkpoint;
        },
        failure -> {
          checking = false;
          LOG.warn("Cannot check the snapshot of {}: {}", checkpoint, failure.toString());
        });
  }
}
