package dev.orderpipe.control.policy;

import dev.orderpipe.control.health.ClusterHealth;
import dev.orderpipe.control.state.ControlRecord;
import dev.orderpipe.control.state.ControlRecord.UndatedIdLimit;
import dev.orderpipe.control.state.SequencerState;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import org.jspecify.annotations.Nullable;

/** Keeps the permanent index within the memory of each order replica (P14). */
public final class UndatedIdLimitPolicy implements Policy {
  @Override
  public @Nullable ControlRecord selectRecord(
      SequencerState state, ClusterHealth health, long nowNs) {
    ReportedCapacity reported = ReportedCapacity.collect(Role.ORDER, health);
    if (reported.reportCount() < NodeId.MAJORITY) {
      return null;
    }
    // An absent replica may be the one that the current limit was chosen for.
    long maxUndatedIds =
        reported.reportCount() < NodeId.GROUP_SIZE
            ? Math.min(reported.minimum(), state.getMaxUndatedIds())
            : reported.minimum();
    return maxUndatedIds == state.getMaxUndatedIds() ? null : new UndatedIdLimit(maxUndatedIds);
  }
}
