package dev.orderpipe.stages.risk;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.NewOrderDecoder;
import dev.orderpipe.stages.table.LongTable;

/**
 * The reusable account and 96-bit key of an order, and its row in a table of 64-bit keys. The row's
 * key is the high part, or its complement if another order has that. Column 0 holds the rest.
 */
final class OrderKey {
  private static final int TAG = 0;

  private long high;
  private long tag;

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

  /** Requires an account that exists. */
  int findRow(LongTable table) {
    int row = table.findRow(high);
    if (table.getValue(row, TAG) == tag) {
      return row;
    }
    row = table.findRow(~high);
    return table.getValue(row, TAG) == tag ? row : LongTable.ABSENT;
  }

  /** Adds this absent key. Returns {@link LongTable#ABSENT} if other orders have both row keys. */
  int insertRow(LongTable table) {
    long key = table.findRow(high) == LongTable.ABSENT ? high : ~high;
    if (key != high && table.findRow(key) != LongTable.ABSENT) {
      return LongTable.ABSENT;
    }
    int row = table.insertRow(key);
    table.addToValue(row, TAG, tag);
    return row;
  }
}
