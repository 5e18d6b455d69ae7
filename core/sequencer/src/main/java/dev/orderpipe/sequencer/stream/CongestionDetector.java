package dev.orderpipe.sequencer.stream;

import java.util.concurrent.TimeUnit;

/** Tells the leader when requests queue, before it or in the pipeline, so that recoveries yield. */
public final class CongestionDetector {
  private static final long MAX_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(35);

  private long backlogStartNs = Long.MAX_VALUE;
  private long sampledIndex;
  private long sampleTimeNs;

  /** {@code backlogged} is whether requests wait at the leader. */
  public void setBacklogged(boolean backlogged, long nowNs) {
    backlogStartNs = backlogged ? Math.min(backlogStartNs, nowNs) : Long.MAX_VALUE;
  }

  /** Is called periodically, with the last stamped index and that which the last stage applied. */
  public boolean pollCongestion(long lastIndex, long appliedIndex, long nowNs) {
    if (appliedIndex >= sampledIndex) {
      sampledIndex = lastIndex;
      sampleTimeNs = nowNs;
    }
    return nowNs - Math.min(backlogStartNs, sampleTimeNs) > MAX_DELAY_NS;
  }
}
