package dev.orderpipe.storage;

import dev.orderpipe.io.Clock;
import dev.orderpipe.io.Worker;
import dev.orderpipe.protocol.NodeId;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Makes the three replicas of a stage use separate time slices for their background work, which all
 * become due at the same request. An answer needs only two of them. Thread-safe. See
 * journal/background-turns.md.
 */
public final class BackgroundScheduler {
  /** Two replicas finish a snapshot within a second, and the third a flush before it is late. */
  static final long TIME_SLICE_NS = TimeUnit.MILLISECONDS.toNanos(300);

  private record Assignment(int replicaIndex, Clock clock) {}

  private final WritePacer pacer;
  private volatile @Nullable Assignment assignment;
  private volatile boolean delaysWrites;
  private volatile boolean isCatchingUp;

  BackgroundScheduler(WritePacer pacer) {
    this.pacer = pacer;
  }

  /** Without this call, nothing waits. */
  public void assignReplicaIndex(int replicaIndex, Clock clock) {
    assignment = new Assignment(replicaIndex, clock);
  }

  /** Switches {@link #delayTask} on or off. A recovering node waits for its peers' snapshots. */
  public void setDelaysWrites(boolean delaysWrites) {
    if (this.delaysWrites != delaysWrites) {
      this.delaysWrites = delaysWrites;
    }
  }

  /** A replica that catches up delays no answer, and needs its cores for the backlog. */
  public void setCatchingUp(boolean isCatchingUp) {
    if (this.isCatchingUp != isCatchingUp) {
      this.isCatchingUp = isCatchingUp;
    }
  }

  public boolean isCatchingUp() {
    return isCatchingUp;
  }

  /** Returns a task that runs {@code task} one time slice from now for each lower replica index. */
  public <T> Worker.Task<T> delayTask(Worker.Task<T> task) {
    Assignment current = assignment;
    if (current == null || !delaysWrites) {
      return task;
    }
    long startNs = current.clock().getMonotonicNs() + current.replicaIndex() * TIME_SLICE_NS;
    return () -> {
      pacer.pauseUnlessUrgent(startNs - current.clock().getMonotonicNs());
      return task.call();
    };
  }

  /**
   * Sleeps briefly unless writes are urgent. A long computation calls it about every 0.2 ms,
   * because a polling thread that becomes runnable otherwise waits for the end of a scheduler's
   * time slice.
   */
  public void endSlice() {
    if (!isCatchingUp) {
      pacer.pauseAfterSlice();
    }
  }

  /**
   * Blocks for at most two time slices, until the wall clock is in this replica's time slice. For
   * work in many steps.
   */
  public void waitForTimeSlice() {
    Assignment current = assignment;
    if (current != null && !isCatchingUp) {
      long roundNs = NodeId.GROUP_SIZE * TIME_SLICE_NS;
      long nowNs = TimeUnit.MICROSECONDS.toNanos(current.clock().getEpochMicros());
      long phaseNs = Math.floorMod(nowNs - current.replicaIndex() * TIME_SLICE_NS, roundNs);
      pacer.pauseUnlessUrgent(phaseNs < TIME_SLICE_NS ? 0 : roundNs - phaseNs);
    }
  }
}
