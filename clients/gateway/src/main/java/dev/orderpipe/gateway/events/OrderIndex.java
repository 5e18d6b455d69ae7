package dev.orderpipe.gateway.events;

import dev.orderpipe.feed.filter.OrderFilter;
import dev.orderpipe.protocol.TextField;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongHashSet;

/**
 * Finds the last record of an order by any of its names. An open order's name is unique in its
 * account, and a closed one's only with its day. A key is a 64-bit hash with a secret seed.
 */
final class OrderIndex {
  static final long ABSENT = 0;

  /** Stands for the day in the key of an open order. */
  private static final int OPEN = -1;

  private static final float LOAD_FACTOR = 0.65f;

  private static final class AccountOrders {
    final LongHashSet openKeys = new LongHashSet(2);
    int orderCount;
  }

  private final Long2LongHashMap offsetsByKey;
  private final Long2ObjectHashMap<AccountOrders> ordersByAccount = new Long2ObjectHashMap<>();

  /** The events with which replaces have ceased to be names. */
  private final Long2LongHashMap offsetsByFormerName = new Long2LongHashMap(ABSENT);

  private final long seed;

  /**
   * It holds {@code expectedKeyCount} keys before it rehashes them, which takes 0.1 s per million.
   */
  OrderIndex(long seed, int expectedKeyCount) {
    offsetsByKey =
        new Long2LongHashMap((int) (expectedKeyCount / LOAD_FACTOR), LOAD_FACTOR, ABSENT);
    this.seed = seed;
  }

  long findOpenOrder(long account, TextField name) {
    return offsetsByKey.get(computeKey(account, name, OPEN));
  }

  long findClosedOrder(long account, TextField name, int day) {
    return offsetsByKey.get(computeKey(account, name, day));
  }

  long findFormerName(long account, TextField name, int day) {
    return offsetsByFormerName.get(computeKey(account, name, day));
  }

  void addFormerName(OrderEvent event, long offset) {
    offsetsByFormerName.put(
        computeKey(event.account, event.getFormerName(), event.getFormerNameDay()), offset);
  }

  void removeFormerName(OrderEvent event, long offset) {
    offsetsByFormerName.remove(
        computeKey(event.account, event.getFormerName(), event.getFormerNameDay()), offset);
  }

  long findOffset(long key) {
    return offsetsByKey.get(key);
  }

  /** Sets {@code target} to the keys of {@code order}, whose record is at {@code offset}. */
  OrderKeys computeKeys(OrderEvent order, long offset, OrderKeys target) {
    long account = order.account;
    boolean isOpen = order.isOpen();
    target.offset = offset;
    target.account = account;
    target.isOpen = isOpen;
    target.ownKey = computeKey(account, order.id, isOpen ? OPEN : order.day);
    target.replaceKey =
        order.replaceId.getLength() == 0
            ? ABSENT
            : computeKey(account, order.replaceId, isOpen ? OPEN : order.replaceDay);
    target.pendingKey =
        order.isReplacePending() ? computeKey(account, order.pendingReplaceId, OPEN) : ABSENT;
    return target;
  }

  /** No indexed order has the own key of {@code order}. */
  void addOrder(OrderKeys order) {
    offsetsByKey.put(order.ownKey, order.offset);
    if (order.replaceKey != ABSENT) {
      offsetsByKey.put(order.replaceKey, order.offset);
    }
    if (order.pendingKey != ABSENT) {
      offsetsByKey.put(order.pendingKey, order.offset);
    }
    AccountOrders orders = ordersByAccount.computeIfAbsent(order.account, _ -> new AccountOrders());
    orders.orderCount++;
    if (order.isOpen) {
      orders.openKeys.add(order.ownKey);
    }
  }

  /** {@code isReplaced} keeps the account's entry for the {@link #addOrder} that follows. */
  void removeOrder(OrderKeys order, boolean isReplaced) {
    offsetsByKey.remove(order.ownKey, order.offset);
    if (order.replaceKey != ABSENT) {
      offsetsByKey.remove(order.replaceKey, order.offset);
    }
    if (order.pendingKey != ABSENT) {
      offsetsByKey.remove(order.pendingKey, order.offset);
    }
    AccountOrders orders = Objects.requireNonNull(ordersByAccount.get(order.account));
    if (order.isOpen) {
      orders.openKeys.remove(order.ownKey);
    }
    if (--orders.orderCount == 0 && !isReplaced) {
      ordersByAccount.remove(order.account);
    }
  }

  boolean hasAccount(long account) {
    return ordersByAccount.containsKey(account);
  }

  long[] listAccounts() {
    return ordersByAccount.keySet().stream().mapToLong(Long::longValue).toArray();
  }

  /** Returns the own keys of the open orders of {@code accounts}, by the age of the last record. */
  long[] listOpenKeys(long... accounts) {
    List<Long> keys = new ArrayList<>();
    for (long account : accounts) {
      AccountOrders orders = ordersByAccount.get(account);
      if (orders != null) {
        keys.addAll(orders.openKeys);
      }
    }
    keys.sort(Comparator.comparingLong(this::findOffset));
    return keys.stream().mapToLong(Long::longValue).toArray();
  }

  void clear() {
    offsetsByKey.clear();
    ordersByAccount.clear();
    offsetsByFormerName.clear();
  }

  private long computeKey(long account, TextField name, int day) {
    long key = OrderFilter.hashKey(OrderFilter.hashKey(seed ^ account) + day);
    for (int index = 0; index * Long.BYTES < name.getLength(); index++) {
      key = OrderFilter.hashKey(key ^ name.getWord(index));
    }
    return key == ABSENT ? 1 : key;
  }
}
