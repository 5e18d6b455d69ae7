package dev.orderpipe.storage;

import dev.orderpipe.io.Clock;
import dev.orderpipe.io.Worker;
import dev.orderpipe.protocol.NodeId;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Makes the three replicas of a stage take turns at their background work, which all become due at
 * the same request. An answer needs only two of them. Thread-safe. See journal/background-turns.md.
 */
public final class BackgroundTurns {
  /** Two replicas finish a snapshot within a second, and the third a flush before it is late. */
  static final long TURN_NS = TimeUnit.MILLISECONDS.toNanos(300);

  private record Assignment(int slot, Clock clock) {}

  private final WritePacer pacer;
  private volatile @Nullable Assignment assignment;
  private volatile boolean delaysWrites;
  private volatile boolean isCatchingUp;

  BackgroundTurns(WritePacer pacer) {
    this.pacer = pacer;
  }

  /** Without this call, nothing waits. */
  public void assignSlot(int slot, Clock clock) {
    assignment = new Assignment(slot, clock);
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

  /** Returns a task that runs {@code task} one turn from now for each lower slot. */
  public <T> Worker.Task<T> delayTask(Worker.Task<T> task) {
    Assignment current = assignment;
    if (current == null || !delaysWrites) {
      return task;
    }
    long startNs = current.clock().getMonotonicNs() + current.slot() * TURN_NS;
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
   * Blocks for at most two turns, until the wall clock is in this slot's. For work in many steps.
   */
  public void waitForTurn() {
    Assignment current = assignment;
    if (current != null && !isCatchingUp) {
      long roundNs = NodeId.GROUP_SIZE * TURN_NS;
      long nowNs = TimeUnit.MICROSECONDS.toNanos(current.clock().getEpochMicros());
      long phaseNs = Math.floorMod(nowNs - current.slot() * TURN_NS, roundNs);
      pacer.pauseUnlessUrgent(phaseNs < TURN_NS ? 0 : roundNs - phaseNs);
    }
  }
}
