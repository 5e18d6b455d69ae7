package dev.orderpipe.stages.risk;

import dev.orderpipe.protocol.BatchDigest;
import dev.orderpipe.stages.table.LoadQueue;
import dev.orderpipe.stages.table.LongTable;
import dev.orderpipe.stages.table.RowCursor;

/**
 * Counts the recent orders with equal values, by their account and a hash of the others. A new
 * window takes the row of one that has ended, so the table follows the highest rate of orders.
 */
final class DuplicateWindows extends RowCursor {
  /** The hash of the values, and the account. */
  static final int KEY_COLUMN_COUNT = 2;

  private static final RateWindow WINDOW = new RateWindow(2, 3);
  static final int COLUMN_COUNT = 4;

  private final RiskSettings settings;

  /** The next row to reuse. The rows are reused in turn, and the table grows while it is in use. */
  private final Setting reuseOrdinal;

  // The selected key.
  private long selectedHash;
  private long selectedAccount;
  private int keyHash;

  DuplicateWindows(LongTable table, RiskSettings settings) {
    super(table);
    this.settings = settings;
    reuseOrdinal = settings.duplicateOrdinal;
  }

  /** {@code symbolKey} is from {@link Instruments#toRowKey}. The result is odd. */
  static long hashValues(PlannedRequest order, long symbolKey, int sideCode) {
    // With an invertible mix, a client could give the rows of many accounts one hash in the index.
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
    selectedHash = valueHash;
    selectedAccount = account;
    keyHash = table.hashKey(valueHash);
    moveTo(table.findHashedRow(keyHash, valueHash, account));
    return WINDOW.getCount(this, nowMicros);
  }

  void countOrder(long nowMicros) {
    if (WINDOW.getCount(this, nowMicros) == 0) {
      beginWindow(nowMicros);
    } else {
      WINDOW.countOrder(this, nowMicros);
    }
  }

  /** Adds the groups from which the next {@code count} new windows probably remove a key. */
  void addOldestGroups(LoadQueue loads, int count) {
    loads.addGroupsOfRows(table, (int) reuseOrdinal.get(), count);
  }

  private void beginWindow(long nowMicros) {
    if (!isAbsent()) {
      // A window that began again in its row would block the reuse. No hash of values is even.
      replaceKey(2 * (getRow() + 1L), 0);
    }
    int ordinal = (int) reuseOrdinal.get();
    int size = table.size();
    if (size == 0
        || (WINDOW.getCount(moveTo(ordinal), nowMicros) > 0 && size < settings.getMaxWindows())) {
      beginInsertion(keyHash);
    } else {
      reuseOrdinal.set(ordinal + 1 == size ? 0 : ordinal + 1);
      beginKeyChange(keyHash);
    }
    endChange(
        writeValue(0, selectedHash)
            + writeValue(1, selectedAccount)
            + WINDOW.writeFirstOrder(this, nowMicros));
  }
}
