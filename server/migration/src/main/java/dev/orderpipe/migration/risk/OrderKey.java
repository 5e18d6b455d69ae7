package dev.orderpipe.migration.risk;

import static dev.orderpipe.migration.risk.RiskSettings.Column.HAS_KEY_COLLISION;

import dev.orderpipe.migration.record.NewOrderDecoder;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.record.BatchReader;

/**
 * The reusable account and 96-bit key of an order, and its row in a table of 64-bit keys. The row's
 * key is the high part, or its complement if another order has that. Column 0 holds the rest.
 */
final class OrderKey {
  private static final int TAG = 0;

  private final RiskSettings settings;
  private long high;
  private long tag;

  OrderKey(RiskSettings settings) {
    this.settings = settings;
  }

  /** Returns the key under which a table first looks for the order that {@code input} names. */
  static long readRowKey(BatchReader input) {
    long high =
        input.getBuffer().getLong(input.getBodyOffset() + NewOrderDecoder.keyHighEncodingOffset());
    return high == 0 || high == -1 ? 1 : high;
  }

  static int getAccount(LongTable table, int row) {
    return (int) (table.getValue(row, TAG) >> Integer.SIZE);
  }

  /** Reads a record that starts with the fields of {@code NewOrder}. */
  OrderKey read(BatchReader input) {
    Buffer buffer = input.getBuffer();
    long account = buffer.getInt(input.getBodyOffset() + NewOrderDecoder.accountEncodingOffset());
    int low = buffer.getInt(input.getBodyOffset() + NewOrderDecoder.keyLowEncodingOffset());
    high = readRowKey(input);
    tag = (account << Integer.SIZE) | Integer.toUnsignedLong(low);
    return this;
  }

  int getAccount() {
    return (int) (tag >> Integer.SIZE);
  }

  /** Moves {@code cursor} to this key's row, and returns it. Requires an account that exists. */
  RowCursor findRow(LongTable table, RowCursor cursor) {
    if (cursor.moveTo(table.findRow(high)).getValue(TAG) == tag) {
      return cursor;
    }
    int row = settings.getValue(HAS_KEY_COLLISION) == 0 ? LongTable.ABSENT : table.findRow(~high);
    return cursor.moveTo(table.getValue(row, TAG) == tag ? row : LongTable.ABSENT);
  }

  /**
   * Adds this absent key with {@code values}, whose column 0 it sets. Returns {@link
   * LongTable#ABSENT} if other orders have both row keys.
   */
  int insertRow(LongTable table, long[] values) {
    values[TAG] = tag;
    int row = table.tryInsertRow(high, values);
    if (row != LongTable.ABSENT) {
      return row;
    }
    settings.setValue(HAS_KEY_COLLISION, 1);
    return table.tryInsertRow(~high, values);
  }

  /** Takes the key of {@code row}, which is wrong if two open orders share all 64 high bits. */
  OrderKey readRow(LongTable table, int row) {
    high = table.getKey(row);
    tag = table.getValue(row, TAG);
    return this;
  }

  RiskStateVisitor.OrderId getOrderId() {
    return new RiskStateVisitor.OrderId(getAccount(), high, (int) tag);
  }
}
