package dev.orderpipe.control.state;

import dev.orderpipe.control.state.ControlRecord.OpenOrderLimit;
import dev.orderpipe.control.state.ControlRecord.Resize;
import dev.orderpipe.protocol.Ranges;
import dev.orderpipe.protocol.partition.PartitionMap;

/**
 * The configuration on which decisions depend. The first leader writes it to the log, and
 * afterwards only a {@link Resize} or a split changes it.
 *
 * @param partitionCount the count before any split
 * @param maxOpenOrders the ceiling of the {@link OpenOrderLimit}
 * @param testCluster whether generated load is permitted
 */
public record PartitionSettings(
    int partition, int partitionCount, long accountCount, long maxOpenOrders, boolean testCluster) {
  public PartitionSettings {
    Ranges.checkRange("partition", partition, 0, PartitionMap.MAX_PARTITION_COUNT - 1);
    Ranges.checkRange("partitionCount", partitionCount, 1, PartitionMap.MAX_PARTITION_COUNT);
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

  PartitionSettings withPartition(int child) {
    return new PartitionSettings(child, partitionCount, accountCount, maxOpenOrders, testCluster);
  }
}
