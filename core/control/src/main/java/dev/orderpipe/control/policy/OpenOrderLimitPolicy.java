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
 * Keeps the risk stage's tables within the memory of each of its replicas (P14). The accounts get
 * at most half of that, and the open orders the rest, up to the operator's ceiling.
 */
public final class OpenOrderLimitPolicy implements Policy {
  /** For uneven hashing, and for the accounts that a resize adds before the next record. */
  private static final long SPARE_ACCOUNT_ROWS = 100_000;

  @Override
  public @Nullable ControlRecord selectRecord(
      SequencerState state, ClusterHealth health, long nowNs) {
    PartitionSettings settings = state.getSettings();
    long capacity = Long.MAX_VALUE;
    int reportCount = 0;
    for (NodeId node : NodeId.getGroup(Role.RISK)) {
      if (health.getOpenOrderCapacity(node) > 0) {
        capacity = Math.min(capacity, health.getOpenOrderCapacity(node));
        reportCount++;
      }
    }
    // That first limit blocks the fallback checkpoint, so the stable one must have been loaded.
    boolean awaitsLoad = state.hasTwoCheckpointsWithoutLimit() && !health.isAvailable();
    if (settings == null || reportCount < NodeId.MAJORITY || awaitsLoad) {
      return null;
    }
    long maxAccountRows =
        Math.min(
            settings.accountCount() / settings.partitionCount() + SPARE_ACCOUNT_ROWS,
            countMaxAccountRows(capacity));
    long maxOpenOrders =
        Math.min(settings.maxOpenOrders(), capacity - ORDERS_PER_ACCOUNT * maxAccountRows);
    OpenOrderLimit current = state.getOpenOrderLimit();
    long provenCapacity = current.getRequiredCapacity();
    if (reportCount < NodeId.GROUP_SIZE && provenCapacity > 0) {
      // The absent replica may be the one that the current limits were chosen for.
      // Their memory may still be divided anew, for the accounts of a resize.
      maxAccountRows =
          Math.min(
              maxAccountRows,
              Math.max(current.maxAccountRows(), countMaxAccountRows(provenCapacity)));
      maxOpenOrders = Math.min(maxOpenOrders, provenCapacity - ORDERS_PER_ACCOUNT * maxAccountRows);
    }
    return maxOpenOrders == current.maxOpenOrders() && maxAccountRows == current.maxAccountRows()
        ? null
        : new OpenOrderLimit(maxOpenOrders, maxAccountRows);
  }

  private static long countMaxAccountRows(long capacity) {
    return capacity / 2 / ORDERS_PER_ACCOUNT;
  }
}
