package dev.orderpipe.workload.check;

import dev.orderpipe.protocol.Partitions;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.workload.check.PromiseViolationException.Kind;
import dev.orderpipe.workload.generator.GeneratedRequest;
import dev.orderpipe.workload.generator.Range;
import dev.orderpipe.workload.generator.Workload;
import dev.orderpipe.workload.history.Answer;
import java.util.Arrays;

/**
 * Compares decisions, taken in sequence order, and final account states with those of the model.
 */
final class ModelChecker {
  private static final int PREFETCH_BATCH_SIZE = 64;

  private final Range accountRange;
  private final ModelAccount[] accounts;
  private final PartitionModel[] partitions;
  private final int[] upcomingAccounts = new int[PREFETCH_BATCH_SIZE];
  private int upcomingCount;
  private long uncheckedCount;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the prefetching loads.
  private long prefetchSink;

  ModelChecker(Workload workload, ClusterRules rules) {
    accountRange = workload.getAccounts();
    accounts = new ModelAccount[accountRange.getCount()];
    Arrays.setAll(accounts, _ -> new ModelAccount());
    partitions = new PartitionModel[rules.partitionCount()];
    Arrays.setAll(partitions, _ -> new PartitionModel(rules.maxOpenOrders()));
    if (accountRange.getCount() < rules.accountCount()) {
      Arrays.stream(partitions).forEach(PartitionModel::markOpenOrderCountInexact);
    }
  }

  void setInitialState(int account, int tradingDay, AccountSnapshot state) {
    getPartition(account).advanceTradingDay(tradingDay);
    getPartition(account).addAccount(getAccount(account), state);
  }

  void setMemoryLimit(int partition, long maxOpenOrders) {
    partitions[partition].setMemoryLimit(maxOpenOrders);
  }

  void observeOpenOrderLimit(int partition, long limit) {
    partitions[partition].observeOpenOrderLimit(limit);
  }

  /** Loads accounts into the cache in batches, so that their cache misses overlap. */
  void prefetchAccount(long account) {
    if (accountRange.contains(account)) {
      upcomingAccounts[upcomingCount++] = (int) account;
    }
    if (upcomingCount == PREFETCH_BATCH_SIZE) {
      upcomingCount = 0;
      for (int upcoming : upcomingAccounts) {
        prefetchSink += getAccount(upcoming).balance + getAccount(upcoming).openOrderCount;
      }
    }
  }

  void checkDecision(GeneratedRequest request, Answer answer) {
    long accountNumber = request.getAccount();
    ModelAccount account = accountRange.contains(accountNumber) ? getAccount(accountNumber) : null;
    Reason expected = getPartition(accountNumber).applyRequest(request, account, answer);
    if (answer.getReason() != expected) {
      throw new PromiseViolationException(
          Kind.WRONG_DECISION, request + " got " + answer + ", expected " + expected);
    }
    if ((account != null && account.isIndeterminate)
        || (expected == Reason.TOO_MANY_OPEN_ORDERS
            && getPartition(accountNumber).isLimitUnverified())) {
      uncheckedCount++;
    }
  }

  /** Excludes {@code account} from now on, because a request may or may not have changed it. */
  void markIndeterminate(long account) {
    uncheckedCount++;
    if (accountRange.contains(account)) {
      getAccount(account).isIndeterminate = true;
      getPartition(account).markOpenOrderCountInexact();
    }
  }

  void checkFinalState(int account, int earliestDay, int latestDay, AccountSnapshot state) {
    PartitionModel partition = getPartition(account);
    if (partition.getTradingDay() > latestDay) {
      throw new PromiseViolationException(
          Kind.WRONG_DECISION,
          "an answer treated the open trading day " + latestDay + " as closed");
    }
    boolean showsExpiry = state.openOrderCount() != getAccount(account).openOrderCount;
    partition.advanceTradingDay(showsExpiry ? latestDay : earliestDay);
    AccountSnapshot expected = getAccount(account).toSnapshot();
    if (!getAccount(account).isIndeterminate && !state.equals(expected)) {
      throw new PromiseViolationException(
          Kind.WRONG_ACCOUNT_STATE,
          "account " + account + " is " + state + ", expected " + expected);
    }
  }

  boolean hasOpenOrders(int account) {
    return getAccount(account).openOrderCount > 0;
  }

  long getUncheckedCount() {
    return uncheckedCount;
  }

  private ModelAccount getAccount(long account) {
    return accounts[(int) (account - accountRange.first())];
  }

  private PartitionModel getPartition(long account) {
    return partitions[Partitions.getPartition(account, partitions.length)];
  }
}
