package dev.orderpipe.stages.risk;

import dev.orderpipe.protocol.Partitions;
import dev.orderpipe.stages.table.LongTable;

/** The risk stage's logged settings and its other scalar state. */
final class RiskSettings {
  /** The fill totals and the long symbols each get one row per so many open orders. */
  static final int OPEN_ORDERS_PER_SIDE_ROW = 8;

  final Setting partition;
  final Setting partitionCount;
  final Setting accountCount;
  final Setting maxOpenOrders;

  /** The limit of the funded accounts, and that of the controls. 0 is no limit. */
  final Setting maxAccountRows;

  // OrderExpiry
  final Setting currentDay;
  final Setting daySequence;
  final Setting expirySequence;
  final Setting earlyExpirySequence;

  // OpenOrders and OrderSweeper
  final Setting staleOrderCount;
  final Setting earlyOrderCount;
  final Setting sweepOrdinal;

  // FillTotals
  final Setting evictionOrdinal;
  final Setting evictedSequence;
  final Setting dayFillTotalCount;

  /** {@code table} has been loaded. */
  RiskSettings(LongTable table) {
    partition = new Setting(table, 1);
    partitionCount = new Setting(table, 2);
    accountCount = new Setting(table, 3);
    maxOpenOrders = new Setting(table, 4);
    maxAccountRows = new Setting(table, 5);
    currentDay = new Setting(table, 6);
    daySequence = new Setting(table, 7);
    expirySequence = new Setting(table, 8);
    earlyExpirySequence = new Setting(table, 9);
    staleOrderCount = new Setting(table, 10);
    earlyOrderCount = new Setting(table, 11);
    sweepOrdinal = new Setting(table, 12);
    evictionOrdinal = new Setting(table, 13);
    evictedSequence = new Setting(table, 14);
    dayFillTotalCount = new Setting(table, 15);
  }

  /** Returns whether {@code account} exists in this partition, with or without a row. */
  boolean hasAccount(long account) {
    return account >= 1
        && account <= accountCount.get()
        && Partitions.getPartition(account, (int) partitionCount.get()) == partition.get();
  }

  /** Returns whether a table of accounts or of their controls may not grow any further. */
  boolean isAtAccountRowLimit(LongTable table) {
    return maxAccountRows.get() != 0 && table.size() >= maxAccountRows.get();
  }

  /** Returns the limit of a table that has a row for only some orders. */
  long getSideRowLimit(int minRowCount) {
    return Math.max(minRowCount, maxOpenOrders.get() / OPEN_ORDERS_PER_SIDE_ROW);
  }
}
