package dev.orderpipe.workload.check;

/**
 * The settings of a cluster that its decisions depend on.
 *
 * @param maxOpenOrders per partition
 * @param minAccountLimit the funded accounts that every partition holds, whatever its memory
 */
public record ClusterRules(
    int partitionCount, long accountCount, long maxOpenOrders, long minAccountLimit) {
  /** Fits the memory below which a risk replica refuses to start. */
  private static final long MIN_ACCOUNT_LIMIT = 100_000;

  public ClusterRules(int partitionCount, long accountCount, long maxOpenOrders) {
    this(partitionCount, accountCount, maxOpenOrders, MIN_ACCOUNT_LIMIT);
  }
}
