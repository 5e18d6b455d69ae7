package dev.orderpipe.protocol.partition;

import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.BatchDigest;

/** The accounts whose unsigned hash is in [{@code firstHash}, {@code lastHash}]. */
public record HashRange(long firstHash, long lastHash) {
  public static final HashRange ALL = new HashRange(0, -1);

  public HashRange {
    if (Long.compareUnsigned(firstHash, lastHash) > 0) {
      throw new IllegalArgumentException(
          "firstHash %016x must not exceed lastHash %016x".formatted(firstHash, lastHash));
    }
  }

  /**
   * Hashes {@code account}, or its group if it has one, so that patterned IDs spread evenly. Stored
   * state depends on this function, so it never changes.
   */
  public static long hashAccount(long account) {
    long group = AccountIds.getGroup(account);
    return BatchDigest.HASHER.hashLongLongToLong(group == AccountIds.NO_GROUP ? account : group, 0);
  }

  public boolean containsHash(long hash) {
    return Long.compareUnsigned(hash - firstHash, lastHash - firstHash) <= 0;
  }

  /** Computes no hash if this is {@link #ALL}. */
  public boolean containsAccount(long account) {
    return lastHash - firstHash == -1 || containsHash(hashAccount(account));
  }

  @Override
  public String toString() {
    return "%016x-%016x".formatted(firstHash, lastHash);
  }
}
