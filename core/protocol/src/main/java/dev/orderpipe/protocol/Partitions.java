package dev.orderpipe.protocol;

/** The assignment of accounts to partitions. Stored state depends on it, so it never changes. */
public final class Partitions {
  private Partitions() {}

  /** Hashes {@code account}, or its group if it has one, so that patterned IDs spread evenly. */
  public static int getPartition(long account, int partitionCount) {
    if (partitionCount == 1) {
      return 0;
    }
    long group = AccountIds.getGroup(account);
    long hash =
        BatchDigest.HASHER.hashLongLongToLong(group == AccountIds.NO_GROUP ? account : group, 0);
    return (int) Math.unsignedMultiplyHigh(hash, partitionCount);
  }
}
