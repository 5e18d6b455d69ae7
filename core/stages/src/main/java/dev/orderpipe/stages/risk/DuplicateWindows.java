package dev.orderpipe.stages.risk;

import dev.orderpipe.protocol.BatchDigest;
import dev.orderpipe.protocol.record.ForwardedRequest;
import dev.orderpipe.stages.table.LongTable;
import dev.orderpipe.stages.table.RowCursor;

/**
 * Counts the recent orders with equal values, by their account and a hash of the others. A new
 * window takes the row of one that has ended, so the table follows the highest rate of orders.
 */
final class DuplicateWindows extends RowCursor {
  private static final int VALUE_HASH = 0;
  private static final int ACCOUNT = 1;
  static final int KEY_COLUMN_COUNT = 2;
  private static final RateWindow WINDOW = new RateWindow(2, 3);
  static final int COLUMN_COUNT = 4;

  private final RiskSettings settings;

  /** The next row to reuse. The rows are reused in turn, so it is about the oldest. */
  private final Setting reuseOrdinal;

  /** Starts with the selected key. */
  private final long[] newRow = new long[COLUMN_COUNT];

  DuplicateWindows(LongTable table, RiskSettings settings) {
    super(table);
    this.settings = settings;
    reuseOrdinal = settings.duplicateOrdinal;
  }

  /** {@code symbolKey} is from {@link Instruments#toRowKey}. The result is not 0. */
  static long hashValues(ForwardedRequest order, long symbolKey, int sideCode) {
    long first = BatchDigest.HASHER.hashLongLongLongToLong(order.getAccount(), symbolKey, sideCode);
    return BatchDigest.HASHER.hashLongLongLongToLong(
            first, order.getQuantity(), order.getPriceOrAmount())
        | 1;
  }

  int getCount() {
    return table.size();
  }

  /** Selects the window of the orders with these values, and returns their number. */
  long selectWindow(long account, long valueHash, long nowMicros) {
    newRow[VALUE_HASH] = valueHash;
    newRow[ACCOUNT] = account;
    moveTo(table.findRow(valueHash, account));
    return WINDOW.getCount(this, nowMicros);
  }

  void countOrder(long nowMicros) {
    if (isAbsent()) {
      removeOldRow(nowMicros);
      moveTo(table.insertRow(newRow));
    }
    WINDOW.countOrder(this, nowMicros);
  }

  /** Stores the keys that the next {@code count} new windows probably remove. */
  void listOldKeys(long[] keys, int count) {
    int ordinal = (int) reuseOrdinal.get();
    for (int i = 0; i < count; i++, ordinal++) {
      keys[i] = ordinal < table.getRowCount() ? table.getValue(table.getRowAt(ordinal), 0) : 0;
    }
  }

  /** Each removal precedes an insertion, which takes the same row, so no row is vacant. */
  private void removeOldRow(long nowMicros) {
    if (table.size() == 0) {
      return;
    }
    int ordinal = (int) reuseOrdinal.get();
    reuseOrdinal.set(ordinal + 1 == table.getRowCount() ? 0 : ordinal + 1);
    moveTo(table.getRowAt(ordinal));
    if (WINDOW.getCount(this, nowMicros) == 0 || table.size() >= settings.getMaxWindows()) {
      table.removeRow(getRow());
    }
  }
}
