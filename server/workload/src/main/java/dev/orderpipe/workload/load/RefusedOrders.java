package dev.orderpipe.workload.load;

import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.workload.generator.GeneratedRequest;

/**
 * The orders that one sender was recently refused as overloaded. A real client would not cancel
 * them, and such cancels, which pass an overload, would alone exceed the capacity.
 */
final class RefusedOrders {
  private static final int INDEX_BITS = 20;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /**
   * Keys plus 1, where a later one overwrites an earlier one. Allocating it at the first refusal
   * would stall all senders for 30 ms.
   */
  private final long[] keys = new long[1 << INDEX_BITS];

  private boolean isEmpty = true;

  void recordRefusal(GeneratedRequest request) {
    if (request.getType() == RecordType.ORDER) {
      isEmpty = false;
      keys[getIndex(request.getKey())] = request.getKey() + 1;
    }
  }

  boolean isCancelOfRefusedOrder(GeneratedRequest request) {
    return !isEmpty
        && request.getType().hasOrderId()
        && keys[getIndex(request.getOrderKey())] == request.getOrderKey() + 1;
  }

  private static int getIndex(long key) {
    return (int) ((key * HASH_MULTIPLIER) >>> (Long.SIZE - INDEX_BITS));
  }
}
