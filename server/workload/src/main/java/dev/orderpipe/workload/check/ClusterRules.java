package dev.orderpipe.workload.check;

/**
 * The settings of a cluster that its decisions depend on.
 *
 * @param maxOpenOrders per partition
 * @param minAccountLimit the funded accounts that every partition holds, whatever its memory
 */
public record ClusterRules(
    int partitionCount, long accountCount, long maxOpenOrders, long minAccountLimit) {
  /**
   * The open orders that every risk replica that starts can hold. Funded accounts take up to half
   * of that memory, at the size of two orders each.
   */
  public static final long MIN_OPEN_ORDER_CAPACITY = 200_000;

  public ClusterRules(int partitionCount, long accountCount, long maxOpenOrders) {
    this(partitionCount, accountCount, maxOpenOrders, MIN_OPEN_ORDER_CAPACITY / 4);
  }
}
