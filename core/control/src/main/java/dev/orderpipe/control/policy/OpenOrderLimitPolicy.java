package dev.orderpipe.control.policy;

import dev.orderpipe.control.health.ClusterHealth;
import dev.orderpipe.control.state.ControlRecord;
import dev.orderpipe.control.state.ControlRecord.OpenOrderLimit;
import dev.orderpipe.control.state.PartitionSettings;
import dev.orderpipe.control.state.SequencerState;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import org.jspecify.annotations.Nullable;

/** Keeps the limit of open orders within the operator's ceiling and two replicas' memory (P14). */
public final class OpenOrderLimitPolicy implements Policy {
  @Override
  public @Nullable ControlRecord selectRecord(
      SequencerState state, ClusterHealth health, long nowNs) {
    PartitionSettings settings = state.getSettings();
    long capacity =
        NodeId.getMajorityMark(
            health.getOpenOrderCapacity(NodeId.of(Role.RISK, 0)),
            health.getOpenOrderCapacity(NodeId.of(Role.RISK, 1)),
            health.getOpenOrderCapacity(NodeId.of(Role.RISK, 2)));
    if (settings == null || capacity <= 0) {
      return null;
    }
    OpenOrderLimit current = state.getOpenOrderLimit();
    long limit = Math.min(settings.maxOpenOrders(), capacity);
    return limit == current.maxOpenOrders()
        ? null
        : new OpenOrderLimit(limit, current.maxAccountRows());
  }
}
