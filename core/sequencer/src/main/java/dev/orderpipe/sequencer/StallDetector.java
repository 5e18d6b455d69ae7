package dev.orderpipe.sequencer;

import dev.orderpipe.consensus.MemberState;
import dev.orderpipe.consensus.ReplicatedLog;
import dev.orderpipe.control.health.StageProgress;
import java.util.concurrent.TimeUnit;

/** Detects that nothing is decided although the nodes are live, for example on full disks. */
final class StallDetector {
  /** The time after which gateways refuse requests. */
  private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

  private long pipelineIndex;
  private long lastProgressNs;
  private boolean stalled;

  void recordProgress(ReplicatedLog log, StageProgress stages, long nowNs) {
    long index = stages.getPipelineIndex();
    boolean isIdle =
        log.getState() == MemberState.ACTIVE
            && index >= log.getLastIndex()
            && (!log.isLeader() || log.canAppend());
    if (isIdle || index != pipelineIndex) {
      lastProgressNs = nowNs;
    }
    pipelineIndex = index;
    stalled = nowNs - lastProgressNs >= TIMEOUT_NS;
  }

  boolean isStalled() {
    return stalled;
  }
}
