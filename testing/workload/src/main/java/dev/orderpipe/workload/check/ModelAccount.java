package dev.orderpipe.workload.check;

/** The state of one account in the {@link PartitionModel}. */
final class ModelAccount {
  long balance;
  long exposure;
  long openOrderCount;

  /** Set if a request may have been applied but its decision could not be learned. */
  boolean isIndeterminate;

  AccountSnapshot toSnapshot() {
    return new AccountSnapshot(balance, exposure, openOrderCount);
  }
}
