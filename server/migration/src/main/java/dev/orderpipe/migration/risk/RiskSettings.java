package dev.orderpipe.migration.risk;

import dev.orderpipe.migration.record.AccountNumbers;
import dev.orderpipe.protocol.partition.Partitions;

/** The risk stage's logged settings and its other scalar state, as a table with one row. */
final class RiskSettings {
  /** The indexes are part of the snapshot format. */
  enum Column {
    PARTITION(0),
    PARTITION_COUNT(1),
    ACCOUNT_COUNT(2),
    MAX_OPEN_ORDERS(3),
    CLOSED_DAY_COUNT(4),
    /** 0 is no limit. */
    MAX_ACCOUNT_ROWS(5),
    /** The number of orders that mass cancels have closed, and that still have a row. */
    STALE_ORDER_COUNT(6),
    ORDER_SWEEP_ROW(7),
    MIGRATED_ORDER_SWEEP_ROW(8),
    /** 1 once a fill of the current day has found the table of totals full. */
    FILL_TOTALS_INCOMPLETE(9),
    SCRATCH_ACCOUNTS_REMOVED(10),
    /** 1 once an {@link OrderKey} of the current day has taken its second row key. */
    HAS_KEY_COLLISION(11);

    private final int index;

    Column(int index) {
      this.index = index;
    }
  }

  private final LongTable table;
  private final int row;

  RiskSettings(LongTable table) {
    this.table = table;
    row = table.findOrInsertRow(1);
  }

  long getValue(Column column) {
    return table.getValue(row, column.index);
  }

  void setValue(Column column, long value) {
    table.setValue(row, column.index, value);
  }

  void addToValue(Column column, long difference) {
    setValue(column, getValue(column) + difference);
  }

  long getTradingDay() {
    return getValue(Column.CLOSED_DAY_COUNT) + 1;
  }

  /** Returns whether {@code account}, from {@link AccountNumbers}, exists in this partition. */
  boolean hasAccount(int account) {
    return account < 0
        ? hasScratchAccounts()
        : (account != AccountNumbers.NONE
            && account <= getValue(Column.ACCOUNT_COUNT)
            && Partitions.getPartition(account, (int) getValue(Column.PARTITION_COUNT))
                == getValue(Column.PARTITION));
  }

  boolean hasScratchAccounts() {
    return getValue(Column.SCRATCH_ACCOUNTS_REMOVED) == 0;
  }

  /** Returns whether a table of accounts or of their controls may not grow any further. */
  boolean isAtAccountRowLimit(LongTable accountTable) {
    long limit = getValue(Column.MAX_ACCOUNT_ROWS);
    return limit != 0 && accountTable.size() >= limit;
  }
}
