package dev.orderpipe.replica;

import dev.orderpipe.multicast.LinkReceiver;
import dev.orderpipe.replica.snapshot.CheckpointId;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Decides whether a process loads the newest checkpoint on its disk before any is announced. */
final class LocalCheckpoint {
  private static final long WAIT_STEP_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * Together they exceed the interval between announcements. The timeout counts steps, because one
   * cycle of a cold JVM can outlast it before the socket is first polled.
   */
  private static final int WAIT_STEP_COUNT = 4;

  private final ClusterView view;
  private final LinkReceiver link;
  private long deadlineNs;
  private int waitStepCount;
  private @Nullable CheckpointId checkpoint;

  LocalCheckpoint(@Nullable CheckpointId checkpoint, ClusterView view, LinkReceiver link) {
    this.view = view;
    this.link = link;
    this.checkpoint = checkpoint;
  }

  /**
   * Returns the checkpoint at most once. Without an announcement the sequencers are starting too,
   * and will probably name it as the stable one.
   */
  @Nullable CheckpointId takeIfUseful(long nowNs) {
    CheckpointId local = checkpoint;
    if (local == null || (view.getEpoch() == 0 && !advanceTimeout(nowNs))) {
      return null;
    }
    checkpoint = null;
    return view.getEpoch() == 0 ? local : null;
  }

  /** Returns whether the timeout has expired. */
  private boolean advanceTimeout(long nowNs) {
    if (nowNs >= getDeadlineNs()) {
      deadlineNs = nowNs + WAIT_STEP_NS;
      waitStepCount++;
    }
    return waitStepCount > WAIT_STEP_COUNT;
  }

  /** If batches arrive, an announcement is only queued behind them. */
  long getDeadlineNs() {
    return checkpoint == null || link.getHighestIndex() > 0 ? Long.MAX_VALUE : deadlineNs;
  }
}
