package dev.orderpipe.protocol.partition;

/** The assignment of accounts before any split. {@link PartitionMap} has the current one. */
public final class Partitions {
  private Partitions() {}

  public static int getPartition(long account, int partitionCount) {
    return partitionCount == 1
        ? 0
        : (int) Math.unsignedMultiplyHigh(HashRange.hashAccount(account), partitionCount);
  }
}
