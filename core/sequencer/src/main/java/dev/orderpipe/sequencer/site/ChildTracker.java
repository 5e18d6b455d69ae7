package dev.orderpipe.sequencer.site;

import dev.orderpipe.protocol.slot.SplitMessage.ChildStatus;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides from the statuses of one site's child whether a commit would delay its requests only
 * briefly. The permitted lag grows with time, so that a split also ends on overloaded machines.
 */
final class ChildTracker {
  /** Keeps a child that is still compiling its code, or catching up, from appearing ready. */
  private static final long MIN_STEADY_NS = TimeUnit.MILLISECONDS.toNanos(1500);

  /** A busy replica reports its progress only about this often. */
  private static final long STAGE_REPORT_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(25);

  /** From the first lag below this, the permitted one grows to it. */
  private static final long MAX_LAG_NS = TimeUnit.SECONDS.toNanos(1);

  private static final double LIMIT_DOUBLING_NS = TimeUnit.SECONDS.toNanos(10);
  private static final long NEVER = Long.MAX_VALUE;

  private final long initialLagLimitNs;
  private final LagProbe logLag = new LagProbe();
  private final LagProbe stageLag = new LagProbe();
  private @Nullable ChildStatus status;
  private long caughtUpNs = NEVER;
  private long steadyNs = NEVER;

  /** Measures how long the child takes to reach an index that the parent has committed. */
  private static final class LagProbe {
    private long targetIndex;
    private long targetNs = NEVER;
    private long lastLagNs = NEVER;

    void recordIndex(long childIndex, long parentIndex, long nowNs) {
      if (childIndex >= targetIndex || targetNs == NEVER) {
        lastLagNs = targetNs == NEVER ? NEVER : nowNs - targetNs;
        targetIndex = parentIndex;
        targetNs = nowNs;
      }
    }

    long getLagNs(long nowNs) {
      return Math.max(lastLagNs, nowNs - targetNs);
    }
  }

  ChildTracker(long initialLagLimitNs) {
    this.initialLagLimitNs = initialLagLimitNs;
  }

  void recordStatus(ChildStatus received, long parentIndex, long nowNs) {
    status = received;
    logLag.recordIndex(received.commitIndex(), parentIndex, nowNs);
    stageLag.recordIndex(received.appliedIndex(), parentIndex, nowNs);
    if (isFollowing(nowNs)) {
      caughtUpNs = Math.min(caughtUpNs, nowNs);
    }
    steadyNs = isWithinLimit(nowNs) ? Math.min(steadyNs, nowNs) : NEVER;
  }

  boolean isFollowing(long nowNs) {
    return status != null && status.available() && stageLag.getLagNs(nowNs) <= MAX_LAG_NS;
  }

  boolean isReady(long nowNs) {
    return isWithinLimit(nowNs) && nowNs - steadyNs >= MIN_STEADY_NS;
  }

  long getCommitIndex() {
    return status == null ? 0 : status.commitIndex();
  }

  /** Returns 0 while the child does not follow. */
  int getMaxVersion(long nowNs) {
    return status != null && isFollowing(nowNs) ? status.maxVersion() : 0;
  }

  private boolean isWithinLimit(long nowNs) {
    if (!isFollowing(nowNs) || caughtUpNs == NEVER) {
      return false;
    }
    double limitNs =
        initialLagLimitNs * StrictMath.pow(2, (nowNs - caughtUpNs) / LIMIT_DOUBLING_NS);
    return logLag.getLagNs(nowNs) <= limitNs
        && stageLag.getLagNs(nowNs) <= limitNs + STAGE_REPORT_DELAY_NS;
  }
}
