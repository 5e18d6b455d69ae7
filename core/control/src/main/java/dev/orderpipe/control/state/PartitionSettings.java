package dev.orderpipe.control.state;

/**
 * The configuration on which decisions depend. The first leader writes it to the log, and it does
 * not change afterwards.
 */
public record PartitionSettings(
    int partition, int partitionCount, long accountCount, long maxOpenOrders) {
  public PartitionSettings {
    if (partition < 0 || partition >= partitionCount) {
      throw new IllegalArgumentException(
          "partition " + partition + " must be in [0, partitionCount = " + partitionCount + ")");
    }
    if (accountCount < 1 || maxOpenOrders < 1) {
      throw new IllegalArgumentException(
          "accountCount %d and maxOpenOrders %d must be positive"
              .formatted(accountCount, maxOpenOrders));
    }
  }
}
