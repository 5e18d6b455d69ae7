package dev.orderpipe.workload.check;

import dev.orderpipe.protocol.Partitions;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.workload.check.PromiseViolationException.Kind;
import dev.orderpipe.workload.generator.GeneratedRequest;
import dev.orderpipe.workload.generator.Range;
import dev.orderpipe.workload.generator.RequestDays;
import dev.orderpipe.workload.generator.Workload;
import dev.orderpipe.workload.history.Answer;
import java.util.Arrays;
import java.util.List;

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

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the prefetching loads.
  private long prefetchSink;

  ModelChecker(Workload workload, RequestDays days, ClusterRules rules, List<ControlLog> controls) {
    accountRange = workload.getAccounts();
    accounts = new ModelAccount[accountRange.getCount()];
    Arrays.setAll(accounts, _ -> new ModelAccount());
    partitions = new PartitionModel[rules.partitionCount()];
    boolean seesAllAccounts = accountRange.getCount() >= rules.accountCount();
    Arrays.setAll(
        partitions,
        index ->
            new PartitionModel(
                workload, days, controls.get(index), new PartitionLimits(rules, seesAllAccounts)));
  }

  void setInitialState(int account, long sequence, AccountSnapshot state) {
    getPartition(account).addAccount(getAccount(account), sequence, state);
  }

  PartitionLimits getLimits(int partition) {
    return partitions[partition].getLimits();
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
  }

  /** Returns whether no control entry can lie between the model's state and {@code sequence}. */
  boolean isCurrentAt(int account, long sequence) {
    return getPartition(account).isCurrentAt(sequence);
  }

  void checkFinalState(int account, long sequence, AccountSnapshot state) {
    getPartition(account).applyControlsBefore(sequence);
    AccountSnapshot expected = getAccount(account).toSnapshot();
    if (!state.equals(expected)) {
      throw new PromiseViolationException(
          Kind.WRONG_ACCOUNT_STATE,
          "account " + account + " is " + state + ", expected " + expected);
    }
  }

  long getUncheckedCount() {
    return Arrays.stream(partitions).mapToLong(PartitionModel::getUncheckedCount).sum();
  }

  private ModelAccount getAccount(long account) {
    return accounts[(int) (account - accountRange.first())];
  }

  private PartitionModel getPartition(long account) {
    return partitions[Partitions.getPartition(account, partitions.length)];
  }
}
