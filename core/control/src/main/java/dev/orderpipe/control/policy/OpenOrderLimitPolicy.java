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
 * Keeps the risk stage's tables within the memory of each of its replicas (P14). The configured
 * accounts get their memory first, and the open orders the rest, up to the operator's ceiling.
 * Accounts that do not fit are taken to be sparse numbers, and get half. What the ceiling leaves of
 * that half goes to accounts in advance, so that a resize needs no report of an absent replica.
 */
public final class OpenOrderLimitPolicy implements Policy {
  /** For uneven hashing, and for the accounts that a resize adds before the next record. */
  private static final long SPARE_ACCOUNT_ROWS = 100_000;

  /** The open orders get at least 1 / {@code MEMORY_PART_COUNT} of the tables' memory. */
  private static final int MEMORY_PART_COUNT = 8;

  @Override
  public @Nullable ControlRecord selectRecord(
      SequencerState state, ClusterHealth health, long nowNs) {
    PartitionSettings settings = state.getSettings();
    ReportedCapacity reported = ReportedCapacity.collect(Role.RISK, health);
    if (settings == null || reported.reportCount() < NodeId.MAJORITY) {
      return null;
    }
    long capacity = reported.minimum();
    OpenOrderLimit current = state.getOpenOrderLimit();
    long maxAccountRows = countMaxAccountRows(capacity, settings, current);
    long provenCapacity = current.getRequiredCapacity();
    if (reported.reportCount() < NodeId.GROUP_SIZE && provenCapacity > 0) {
      // The absent replica may be the one that the current limits were chosen for.
      // Their memory may still be divided anew, for the accounts of a resize.
      capacity = Math.min(capacity, provenCapacity);
      maxAccountRows =
          Math.min(
              maxAccountRows,
              Math.max(
                  current.maxAccountRows(),
                  countMaxAccountRows(provenCapacity, settings, current)));
    }
    long maxOpenOrders =
        Math.min(
            settings.maxOpenOrders(),
            capacity - ORDERS_PER_ACCOUNT * countUsableAccountRows(settings, maxAccountRows));
    maxAccountRows = Math.min(maxAccountRows, (capacity - maxOpenOrders) / ORDERS_PER_ACCOUNT);
    return maxOpenOrders == current.maxOpenOrders() && maxAccountRows == current.maxAccountRows()
        ? null
        : new OpenOrderLimit(maxOpenOrders, maxAccountRows);
  }

  /** Returns the part of the logged limits' memory that the configured accounts can fill. */
  public static long computeUsableCapacity(SequencerState state) {
    PartitionSettings settings = state.getSettings();
    OpenOrderLimit limit = state.getOpenOrderLimit();
    return settings == null || limit.getRequiredCapacity() == 0
        ? 0
        : limit.maxOpenOrders()
            + ORDERS_PER_ACCOUNT * countUsableAccountRows(settings, limit.maxAccountRows());
  }

  /** Returns the least capacity of a risk replica whose limits admit both counts. */
  public static long computeRequiredCapacity(long accountCount, long openOrderCount) {
    long accountCapacity = ORDERS_PER_ACCOUNT * (accountCount + SPARE_ACCOUNT_ROWS);
    return accountCapacity
        + Math.max(openOrderCount, Math.ceilDiv(accountCapacity, MEMORY_PART_COUNT - 1));
  }

  private static long countUsableAccountRows(PartitionSettings settings, long maxAccountRows) {
    return Math.min(countConfiguredRows(settings), maxAccountRows);
  }

  private static long countConfiguredRows(PartitionSettings settings) {
    return settings.accountCount() / settings.partitionCount() + SPARE_ACCOUNT_ROWS;
  }

  /** Sparse accounts keep the rows of {@code current}, because those may be in use. */
  private static long countMaxAccountRows(
      long capacity, PartitionSettings settings, OpenOrderLimit current) {
    long fittingRows = capacity * (MEMORY_PART_COUNT - 1) / MEMORY_PART_COUNT / ORDERS_PER_ACCOUNT;
    long currentRows = current.getRequiredCapacity() == 0 ? 0 : current.maxAccountRows();
    long configuredRows = countConfiguredRows(settings);
    return Math.max(
        capacity / 2 / ORDERS_PER_ACCOUNT,
        configuredRows <= fittingRows ? configuredRows : Math.min(currentRows, fittingRows));
  }
}
