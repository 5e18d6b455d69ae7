package dev.orderpipe.control.policy;

import static dev.orderpipe.control.state.ControlRecord.OpenOrderLimit.ORDERS_PER_ACCOUNT;

import dev.orderpipe.control.health.ClusterHealth;
import dev.orderpipe.control.state.ControlRecord;
import dev.orderpipe.control.state.ControlRecord.OpenOrderLimit;
import dev.orderpipe.control.state.PartitionSettings;
import dev.orderpipe.control.state.SequencerState;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the risk stage's tables within the memory of two of its replicas (P14). The accounts get at
 * most half of that, and the open orders the rest, up to the operator's ceiling.
 */
public final class OpenOrderLimitPolicy implements Policy {
  /** For uneven hashing, and for the accounts that a resize adds before the next record. */
  private static final long SPARE_ACCOUNT_ROWS = 100_000;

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
    long maxAccountRows =
        Math.min(
            settings.accountCount() / settings.partitionCount() + SPARE_ACCOUNT_ROWS,
            capacity / 2 / ORDERS_PER_ACCOUNT);
    long maxOpenOrders =
        Math.min(settings.maxOpenOrders(), capacity - ORDERS_PER_ACCOUNT * maxAccountRows);
    OpenOrderLimit current = state.getOpenOrderLimit();
    return maxOpenOrders == current.maxOpenOrders() && maxAccountRows == current.maxAccountRows()
        ? null
        : new OpenOrderLimit(maxOpenOrders, maxAccountRows);
  }
}
