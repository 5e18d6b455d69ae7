package dev.orderpipe.control.health;

import dev.orderpipe.protocol.Role;

/** How far the stages have applied the stream of the current epoch: the input of flow control. */
public interface StageProgress {
  /** The index of a stage in which fewer than two replicas are known to hold valid state. */
  long UNKNOWN_INDEX = -1;

  /** Returns the applied index of the stage's second-fastest replica. */
  long getMajorityIndex(Role stage);

  /** Returns the majority index of the slowest stage. */
  default long getPipelineIndex() {
    return Math.min(
        getMajorityIndex(Role.ORDER),
        Math.min(getMajorityIndex(Role.RISK), getMajorityIndex(Role.REPLY)));
  }
}
