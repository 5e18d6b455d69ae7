package dev.orderpipe.gateway.fix.order;

import dev.orderpipe.feed.filter.OrderFilter;
import dev.orderpipe.gateway.fix.codec.FieldValue;

/**
 * A cache of the recent orders whose acceptance has been reported, with their original terms. The
 * cancel of any other order waits for the events, which may still have to report that order.
 */
final class KnownOrders {
  private static final int ENTRY_COUNT = 1 << 18;

  // The values of an entry.
  private static final int HASH = 0;
  private static final int QUANTITY = 1;
  private static final int PRICE = 2;
  private static final int ENTRY_LENGTH = 3;

  private final long[] entries = new long[ENTRY_COUNT * ENTRY_LENGTH];

  /** {@code day} is the order's date, or 0. The result is never 0. */
  static long hashOrder(long clientHash, long account, int day, FieldValue id) {
    long hash = OrderFilter.hashKey(clientHash + account) + day;
    for (int index = 0; index < id.length(); index++) {
      hash = (hash * 0x100_0000_01b3L) ^ id.charAt(index);
    }
    return OrderFilter.hashKey(hash) | Long.MIN_VALUE;
  }

  /** {@code quantity} and {@code price} are packed. */
  void addOrder(long hash, long quantity, long price) {
    int index = getIndex(hash);
    entries[index + HASH] = hash;
    entries[index + QUANTITY] = quantity;
    entries[index + PRICE] = price;
  }

  /** Copies the terms of the order to {@code answer}, if it is known. */
  void copyTerms(long hash, FixAnswer answer) {
    int index = getIndex(hash);
    if (entries[index + HASH] == hash) {
      answer.cancelledQuantity = entries[index + QUANTITY];
      answer.cancelledPrice = entries[index + PRICE];
    }
  }

  private static int getIndex(long hash) {
    return ((int) hash & (ENTRY_COUNT - 1)) * ENTRY_LENGTH;
  }
}
