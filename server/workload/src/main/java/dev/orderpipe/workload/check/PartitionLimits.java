package dev.orderpipe.workload.check;

import dev.orderpipe.workload.check.PromiseViolationException.Kind;

/**
 * The limits of one partition that reject requests: open orders, funded accounts and undated IDs.
 * Other clients and earlier runs count toward them, so a count may be known only within bounds.
 */
final class PartitionLimits {
  /** What the counts and limits imply for one request. */
  enum State {
    FREE,
    FULL,
    UNKNOWN
  }

  /** Cancels, mass cancels and fills may exceed the limit of undated IDs by this fraction. */
  private static final int UNDATED_RESERVE_DIVISOR = 16;

  private final ClusterRules rules;
  private final boolean seesAllAccounts;
  private final LimitRange openOrderLimit;
  private final LimitRange undatedIdLimit = new LimitRange(Long.MAX_VALUE / 2);

  /** The limit of open orders that the replicas' memory gives, or 0 if that memory is unknown. */
  private long expectedOpenOrderLimit;

  private long fundedAccountCount;

  /** The open orders that went to other partitions in splits, and may not be swept yet. */
  private long movedOrderCount;

  // The IDs that this run has recorded.
  private long undatedIdCount;
  private long datedIdCount;

  PartitionLimits(ClusterRules rules, boolean seesAllAccounts) {
    this.rules = rules;
    this.seesAllAccounts = seesAllAccounts;
    openOrderLimit = new LimitRange(rules.maxOpenOrders());
  }

  /** Returns the limits of a child, which {@link #recordFork} completes. */
  PartitionLimits createChild() {
    return new PartitionLimits(rules, seesAllAccounts);
  }

  /** The two counts are the open orders that each side owns at the fork. */
  void recordFork(PartitionLimits child, long parentOrderCount, long childOrderCount) {
    child.fundedAccountCount = fundedAccountCount;
    child.undatedIdCount = undatedIdCount;
    child.datedIdCount = datedIdCount;
    child.movedOrderCount = movedOrderCount + parentOrderCount;
    movedOrderCount += childOrderCount;
  }

  void setMemoryLimit(long maxOpenOrders) {
    expectedOpenOrderLimit = Math.min(rules.maxOpenOrders(), maxOpenOrders);
  }

  void observeOpenOrderLimit(long limit) {
    if (expectedOpenOrderLimit != 0
        && limit != expectedOpenOrderLimit
        && limit != rules.maxOpenOrders()) {
      throw createViolation(
          "the limit of open orders is %d, expected %d".formatted(limit, expectedOpenOrderLimit));
    }
    long minValidLimit = Math.min(rules.maxOpenOrders(), ClusterRules.MIN_OPEN_ORDER_CAPACITY / 2);
    if (limit < minValidLimit) {
      throw createViolation(
          "the limit of open orders is %d, expected at least %d".formatted(limit, minValidLimit));
    }
    openOrderLimit.observeLimit(limit);
  }

  void observeUndatedIdLimit(long limit) {
    undatedIdLimit.observeLimit(limit);
  }

  /** Returns whether only the cluster's own report justifies its limit of open orders. */
  boolean isOpenOrderLimitUnverified() {
    return expectedOpenOrderLimit == 0 && openOrderLimit.getLowest() < rules.maxOpenOrders();
  }

  /** {@code openOrderCount} is that of the run's accounts. */
  State getOpenOrderState(long openOrderCount) {
    if (openOrderCount >= openOrderLimit.getHighest()) {
      return State.FULL;
    }
    return seesAllAccounts && openOrderCount + movedOrderCount < openOrderLimit.getLowest()
        ? State.FREE
        : State.UNKNOWN;
  }

  /** {@code sequence} bounds the IDs of all clients and runs, because each takes a number. */
  State getUndatedIdState(boolean mayUseReserve, long sequence) {
    if (undatedIdCount >= addReserve(undatedIdLimit.getHighest(), mayUseReserve)) {
      return State.FULL;
    }
    return sequence - datedIdCount <= addReserve(undatedIdLimit.getLowest(), mayUseReserve)
        ? State.FREE
        : State.UNKNOWN;
  }

  void countRecordedId(boolean isUndated) {
    undatedIdCount += isUndated ? 1 : 0;
    datedIdCount += isUndated ? 0 : 1;
  }

  void countFundedAccount() {
    fundedAccountCount++;
  }

  /** Checks that the partition may be full, because it has rejected the funding of an account. */
  void checkAccountLimitIsReached() {
    long maxCount = seesAllAccounts ? fundedAccountCount : rules.accountCount();
    if (maxCount < rules.minAccountLimit()) {
      throw createViolation(
          "an account was not funded beside at most %d others, expected a limit of at least %d"
              .formatted(maxCount, rules.minAccountLimit()));
    }
  }

  private static long addReserve(long limit, boolean mayUseReserve) {
    return mayUseReserve ? limit + limit / UNDATED_RESERVE_DIVISOR : limit;
  }

  private static PromiseViolationException createViolation(String detail) {
    return new PromiseViolationException(Kind.WRONG_DECISION, detail);
  }
}
