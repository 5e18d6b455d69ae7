package dev.orderpipe.stages.risk;

import dev.orderpipe.protocol.BatchDigest;
import dev.orderpipe.stages.table.LongTable;

/**
 * Maps each recent replace that was superseded or dropped to its order's own ID and date, because
 * venue events that name it may still be in flight. A row outlives its order.
 */
final class FormerNames extends RecentRows {
  // Column 0 is the key: a hash of the replace's key and date.
  private static final int ORDER_KEY_HIGH = 1;

  /** The order's epoch day above the lower 32 bits of its key. */
  private static final int ORDER_DAY_AND_KEY_LOW = 2;

  static final int COLUMN_COUNT = 3;

  FormerNames(LongTable table, RiskSettings settings) {
    super(table, settings.formerNameOrdinal);
  }

  /** Returns whether the name has a row. {@code rowKey} is from {@link OrderRows#toRowKey}. */
  boolean selectName(long rowKey, int keyLow, int epochDay) {
    return !moveTo(table.findRow(hashName(rowKey, keyLow, epochDay))).isAbsent();
  }

  void addName(Replaces name, OrderRows order) {
    long key = hashName(name.getRowKey(), name.getKeyLow(), name.getEpochDay());
    if (moveTo(table.findRow(key)).isAbsent()) {
      acquireRow(key);
    }
    setValue(ORDER_KEY_HIGH, order.getRowKey());
    setValue(
        ORDER_DAY_AND_KEY_LOW,
        ((long) order.getEpochDay() << Integer.SIZE) | Integer.toUnsignedLong(order.getKeyLow()));
  }

  long getOrderRowKey() {
    return getValue(ORDER_KEY_HIGH);
  }

  int getOrderKeyLow() {
    return (int) getValue(ORDER_DAY_AND_KEY_LOW);
  }

  int getOrderEpochDay() {
    return (int) (getValue(ORDER_DAY_AND_KEY_LOW) >>> Integer.SIZE);
  }

  private static long hashName(long rowKey, int keyLow, int epochDay) {
    return BatchDigest.HASHER.hashLongLongLongToLong(rowKey, keyLow, epochDay) | 1;
  }
}
