package dev.orderpipe.workload.check;

import dev.orderpipe.workload.generator.GeneratedRequest;
import org.agrona.collections.Long2LongHashMap;

/** The open orders of one run. Those of earlier runs are never named by a request. */
final class ModelOrders {
  /** A superset: a mass cancel only raises its account's count. */
  private final KeySet keys = new KeySet();

  // By key, where the value is not 0.
  private final Long2LongHashMap filledQuantities = new Long2LongHashMap(0);
  private final Long2LongHashMap massCancelCounts = new Long2LongHashMap(0);

  void addOrder(long key, ModelAccount account) {
    keys.add(key);
    if (account.massCancelCount > 0) {
      massCancelCounts.put(key, account.massCancelCount);
    }
  }

  /** Returns the open quantity of the order that {@code request} names; 0 if it is not open. */
  long getOpenQuantity(GeneratedRequest request, ModelAccount account) {
    long key = request.getOrderKey();
    return keys.contains(key) && massCancelCounts.get(key) == account.massCancelCount
        ? request.getQuantity() - filledQuantities.get(key)
        : 0;
  }

  void addPartialFill(long key, long quantity) {
    if (quantity > 0) {
      filledQuantities.put(key, filledQuantities.get(key) + quantity);
    }
  }

  void removeOrder(long key) {
    keys.remove(key);
    filledQuantities.remove(key);
    massCancelCounts.remove(key);
  }

  void clear() {
    keys.clear();
    filledQuantities.clear();
    massCancelCounts.clear();
  }
}
