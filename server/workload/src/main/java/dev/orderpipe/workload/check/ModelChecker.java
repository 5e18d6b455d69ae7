package dev.orderpipe.workload.check;

import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Partitions;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.workload.check.PromiseViolationException.Kind;
import dev.orderpipe.workload.generator.GeneratedRequest;
import dev.orderpipe.workload.generator.Range;
import dev.orderpipe.workload.generator.RequestDays;
import dev.orderpipe.workload.generator.Workload;
import dev.orderpipe.workload.history.Answer;
import dev.orderpipe.workload.model.AccountSnapshot;
import dev.orderpipe.workload.model.BrokerModel;
import dev.orderpipe.workload.model.ModelAccount;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Compares decisions, taken in sequence order, and final account states with those of the model.
 */
final class ModelChecker {
  private static final int PREFETCH_BATCH_SIZE = 64;

  private final Workload workload;
  private final Range accountRange;
  private final BitSet fundedAccounts = new BitSet();
  private final ModelAccount[] accounts;
  private final PartitionModel[] partitions;
  private final int[] upcomingAccounts = new int[PREFETCH_BATCH_SIZE];
  private int upcomingCount;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the prefetching loads.
  private long prefetchSink;

  ModelChecker(Workload workload, RequestDays days, ClusterRules rules, List<ControlLog> controls) {
    accountRange = workload.getAccounts();
    accounts = new ModelAccount[accountRange.getCount()];
    this.workload = workload;
    partitions = new PartitionModel[rules.partitionCount()];
    boolean seesAllAccounts =
        accountRange.getCount() >= rules.accountCount() && !workload.getTraffic().isBrokerage();
    Arrays.setAll(
        partitions,
        index ->
            new PartitionModel(
                rules.accountCount(),
                days,
                controls.get(index),
                new PartitionLimits(rules, seesAllAccounts)));
    Arrays.setAll(
        accounts,
        index -> {
          long id = workload.getAccountId(accountRange.first() + index);
          return getPartition(id).getRules().getAccount(id);
        });
  }

  void setInitialState(int account, long sequence, AccountSnapshot state) {
    fundedAccounts.set(account, state.balance() != 0);
    partitions[getPartitionIndex(account)].addAccount(getAccount(account), sequence, state);
  }

  BrokerModel getRules(int partition) {
    return partitions[partition].getRules();
  }

  PartitionLimits getLimits(int partition) {
    return partitions[partition].getLimits();
  }

  /** Loads accounts into the cache in batches, so that their cache misses overlap. */
  void prefetchAccount(int account) {
    if (accountRange.contains(account)) {
      upcomingAccounts[upcomingCount++] = account;
    }
    if (upcomingCount == PREFETCH_BATCH_SIZE) {
      upcomingCount = 0;
      for (int upcoming : upcomingAccounts) {
        prefetchSink +=
            getAccount(upcoming).getBalance() + getAccount(upcoming).getOpenOrderCount();
      }
    }
  }

  void checkDecision(GeneratedRequest request, Answer answer) {
    int accountNumber = request.getAccountNumber();
    ModelAccount account = accountRange.contains(accountNumber) ? getAccount(accountNumber) : null;
    Reason expected =
        getPartition(request.getAccount())
            .applyRequest(request, account, fundedAccounts.get(accountNumber), answer);
    if (answer.getReason() != expected) {
      throw new PromiseViolationException(
          Kind.WRONG_DECISION, request + " got " + answer + ", expected " + expected);
    }
  }

  /** Returns whether no control entry can lie between the model's state and {@code sequence}. */
  boolean isCurrentAt(int account, long sequence) {
    return partitions[getPartitionIndex(account)].isCurrentAt(sequence);
  }

  void checkFinalState(int account, long sequence, AccountSnapshot state) {
    partitions[getPartitionIndex(account)].applyControlsBefore(sequence);
    AccountSnapshot expected = getAccount(account).getSnapshot();
    if (!state.equals(expected)) {
      throw new PromiseViolationException(
          Kind.WRONG_ACCOUNT_STATE,
          "account "
              + AccountIds.format(workload.getAccountId(account))
              + " is "
              + state
              + ", expected "
              + expected);
    }
  }

  int getPartitionIndex(int accountNumber) {
    return Partitions.getPartition(workload.getAccountId(accountNumber), partitions.length);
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
