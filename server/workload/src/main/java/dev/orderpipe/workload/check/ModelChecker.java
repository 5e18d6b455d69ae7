package dev.orderpipe.workload.check;

import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Partitions;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.workload.RequestValues;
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
import java.util.concurrent.Executor;

/**
 * Compares decisions, taken in sequence order, and final account states with those of the model.
 */
final class ModelChecker {
  private static final int PREFETCH_BATCH_SIZE = 32;

  private final Workload workload;
  private final Range accountRange;
  private final BitSet fundedAccounts = new BitSet();
  private final ModelAccount[] accounts;
  private final PartitionModel[] partitions;
  private final CheckPipeline decisions;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the prefetching loads.
  private long prefetchSink;

  ModelChecker(Workload workload, RequestDays days, ClusterRules rules, List<ControlLog> controls) {
    accountRange = workload.getAccounts();
    accounts = new ModelAccount[accountRange.getCount()];
    this.workload = workload;
    decisions = new CheckPipeline(workload, days, this::checkDecisions);
    partitions = new PartitionModel[rules.partitionCount()];
    boolean seesAllAccounts =
        accountRange.getCount() >= rules.accountCount() && !workload.getTraffic().isBrokerage();
    Arrays.setAll(
        partitions,
        index ->
            new PartitionModel(
                rules.accountCount(),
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

  void useExecutors(Executor forValues, Executor forModel) {
    decisions.setExecutors(forValues, forModel);
  }

  /** A wrong decision throws from this or a later call, at the latest {@link #awaitDecisions}. */
  void checkDecision(long number, Answer answer) {
    decisions.addDecision(number, answer);
  }

  void awaitDecisions() {
    decisions.awaitDecisions();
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
    awaitDecisions();
    return Arrays.stream(partitions).mapToLong(PartitionModel::getUncheckedCount).sum();
  }

  private void checkDecisions(CheckPipeline.Decision[] batch, int count) {
    for (int start = 0; start < count; start += PREFETCH_BATCH_SIZE) {
      int end = Math.min(count, start + PREFETCH_BATCH_SIZE);
      // Loads the accounts into the cache together, so that their misses overlap.
      for (int index = start; index < end; index++) {
        ModelAccount account =
            getAccount(Math.max(batch[index].accountNumber, accountRange.first()));
        RequestValues values = batch[index].values;
        prefetchSink += getPartition(values.account).getRules().prefetchState(values, account);
      }
      for (int index = start; index < end; index++) {
        checkDecision(batch[index]);
      }
    }
  }

  private void checkDecision(CheckPipeline.Decision decision) {
    int accountNumber = decision.accountNumber;
    Reason expected =
        getPartition(decision.values.account)
            .applyRequest(
                decision.values,
                accountNumber == 0 ? null : getAccount(accountNumber),
                fundedAccounts.get(accountNumber),
                decision.reason);
    if (decision.reason != expected) {
      throw new PromiseViolationException(
          Kind.WRONG_DECISION,
          "%s got %s (sequence=%d), expected %s"
              .formatted(
                  new GeneratedRequest(workload).moveTo(decision.number),
                  decision.reason,
                  decision.values.sequence,
                  expected));
    }
  }

  private ModelAccount getAccount(long account) {
    return accounts[(int) (account - accountRange.first())];
  }

  private PartitionModel getPartition(long account) {
    return partitions[Partitions.getPartition(account, partitions.length)];
  }
}
