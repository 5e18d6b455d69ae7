package dev.orderpipe.gateway.fix.order;

import dev.orderpipe.feed.filter.OrderFilter;
import dev.orderpipe.gateway.fix.codec.FieldValue;

/**
 * A cache of the recent orders whose acceptance has been reported. The cancel of any other order
 * waits for the events, which may still have to report that order.
 */
final class KnownOrders {
  private final int[] tags = new int[1 << 19];

  static long hashOrder(long clientHash, long account, FieldValue id) {
    long hash = OrderFilter.hashKey(clientHash + account);
    for (int index = 0; index < id.length(); index++) {
      hash = (hash ^ id.charAt(index)) * 0x100_0000_01b3L;
    }
    return OrderFilter.hashKey(hash);
  }

  void addOrder(long hash) {
    tags[(int) hash & (tags.length - 1)] = getTag(hash);
  }

  boolean containsOrder(long hash) {
    return tags[(int) hash & (tags.length - 1)] == getTag(hash);
  }

  private static int getTag(long hash) {
    return (int) (hash >>> Integer.SIZE) | 1;
  }
}
