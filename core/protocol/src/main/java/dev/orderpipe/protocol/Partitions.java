package dev.orderpipe.protocol;

/** The assignment of accounts to partitions. Stored state depends on it, so it never changes. */
public final class Partitions {
  private Partitions() {}

  /** Hashes {@code account}, so that patterned account numbers spread evenly. */
  public static int getPartition(long account, int partitionCount) {
    if (partitionCount == 1) {
      return 0;
    }
    long hash = BatchDigest.HASHER.hashLongLongToLong(account, 0);
    return (int) Math.unsignedMultiplyHigh(hash, partitionCount);
  }
}
