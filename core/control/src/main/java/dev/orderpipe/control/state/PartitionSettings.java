package dev.orderpipe.control.state;

import dev.orderpipe.control.state.ControlRecord.OpenOrderLimit;
import dev.orderpipe.control.state.ControlRecord.Resize;

/**
 * The configuration on which decisions depend. The first leader writes it to the log, and
 * afterwards only a {@link Resize} changes it.
 *
 * @param maxOpenOrders the ceiling of the {@link OpenOrderLimit}
 * @param testCluster whether generated load is permitted
 */
public record PartitionSettings(
    int partition, int partitionCount, long accountCount, long maxOpenOrders, boolean testCluster) {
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

  public PartitionSettings(
      int partition, int partitionCount, long accountCount, long maxOpenOrders) {
    this(partition, partitionCount, accountCount, maxOpenOrders, /* testCluster= */ false);
  }

  public PartitionSettings withTestCluster(boolean isTestCluster) {
    return new PartitionSettings(
        partition, partitionCount, accountCount, maxOpenOrders, isTestCluster);
  }

  PartitionSettings withResize(Resize resize) {
    return new PartitionSettings(
        partition,
        partitionCount,
        Math.max(accountCount, resize.accountCount()),
        resize.maxOpenOrders() > 0 ? resize.maxOpenOrders() : maxOpenOrders,
        testCluster);
  }
}
