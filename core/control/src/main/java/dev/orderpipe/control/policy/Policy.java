package dev.orderpipe.control.policy;

import dev.orderpipe.control.health.ClusterHealth;
import dev.orderpipe.control.state.ControlRecord;
import dev.orderpipe.control.state.SequencerState;
import org.jspecify.annotations.Nullable;

/** One kind of decision of the leader. A policy lives for one view. */
public interface Policy {
  /**
   * Returns the next record to log, if any. The caller applies it to {@code state}, the speculative
   * state, before the next call.
   */
  @Nullable ControlRecord selectRecord(SequencerState state, ClusterHealth health, long nowNs);
}
