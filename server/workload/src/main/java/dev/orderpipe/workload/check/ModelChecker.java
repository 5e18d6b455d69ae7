package dev.orderpipe.workload.check;

import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.partition.PartitionMap;
import dev.orderpipe.protocol.partition.Split;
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
import dev.orderpipe.workload.model.ModelPrefetcher;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Compares decisions, taken in sequence order, and final account states with those of the model.
 */
final class ModelChecker {

  private final Workload workload;
  private final Range accountRange;
  private final BitSet fundedAccounts = new BitSet();
  private final ModelAccount[] accounts;

  private final CheckPipeline decisions;

  /** The model's thread reads it too. */
  private volatile PartitionModel[] partitions;

  private PartitionMap map;

  private final ModelPrefetcher prefetcher = new ModelPrefetcher();

  ModelChecker(Workload workload, RequestDays days, ClusterRules rules, List<ControlLog> controls) {
    accountRange = workload.getAccounts();
    accounts = new ModelAccount[accountRange.getCount()];
    this.workload = workload;
    decisions = new CheckPipeline(workload, days, this::checkDecisions);
    map = PartitionMap.createUnsplit(rules.partitionCount());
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
          return getRules(id).getAccount(id);
        });
  }

  PartitionMap getMap() {
    return map;
  }

  void addSplit(Split split, ControlLog controls) {
    PartitionModel[] extended = Arrays.copyOf(partitions, split.child() + 1);
    extended[split.child()] = extended[split.parent()].createChild(split, controls);
    partitions = extended;
    map = map.withSplit(split);
  }

  void setInitialState(int account, long sequence, AccountSnapshot state) {
    fundedAccounts.set(account, state.balance() != 0);
    getOwner(workload.getAccountId(account)).addAccount(getAccount(account), sequence, state);
  }

  /** Returns the model that owns {@code account} before the run. */
  BrokerModel getRules(long account) {
    return getOwner(account).getRules();
  }

  /** Returns the model of each partition before the run. */
  List<BrokerModel> listRules() {
    Arrays.stream(partitions).forEach(partition -> partition.applyForksBefore(Long.MAX_VALUE));
    return Arrays.stream(partitions).map(PartitionModel::getRules).toList();
  }

  PartitionLimits getLimits(int partition) {
    return partitions[partition].getLimits();
  }

  void useExecutors(Executor forValues, Executor forModel) {
    decisions.setExecutors(forValues, forModel);
  }

  /** A wrong decision throws from this or a later call, at the latest {@link #awaitDecisions}. */
  void checkDecision(int partition, long number, Answer answer) {
    decisions.addDecision(partition, number, answer);
  }

  void awaitDecisions() {
    decisions.awaitDecisions();
  }

  /** Returns whether no control entry can lie between the model's state and {@code sequence}. */
  boolean isCurrentAt(int account, long sequence) {
    return partitions[getPartitionIndex(account, sequence)].isCurrentAt(sequence);
  }

  void checkFinalState(int account, long sequence, AccountSnapshot state) {
    partitions[getPartitionIndex(account, sequence)].applyControlsBefore(sequence);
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

  /** Returns the partition that owned the account at {@code sequence}. */
  int getPartitionIndex(int accountNumber, long sequence) {
    return map.getLoggingPartition(
        map.getPartition(workload.getAccountId(accountNumber)), sequence);
  }

  long getUncheckedCount() {
    awaitDecisions();
    return Arrays.stream(partitions).mapToLong(PartitionModel::getUncheckedCount).sum();
  }

  private void checkDecisions(CheckPipeline.Decision[] batch, int count) {
    for (int start = 0; start < count; start += ModelPrefetcher.MAX_GROUP_SIZE) {
      int end = Math.min(count, start + ModelPrefetcher.MAX_GROUP_SIZE);
      for (int index = start; index < end; index++) {
        ModelAccount account =
            getAccount(Math.max(batch[index].accountNumber, accountRange.first()));
        RequestValues values = batch[index].values;
        prefetcher.addRequest(partitions[batch[index].partition].getRules(), values, account);
      }
      prefetcher.loadGroup();
      for (int index = start; index < end; index++) {
        checkDecision(batch[index]);
      }
    }
  }

  private void checkDecision(CheckPipeline.Decision decision) {
    int accountNumber = decision.accountNumber;
    Reason expected =
        partitions[decision.partition].applyRequest(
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

  private PartitionModel getOwner(long account) {
    PartitionModel owner = partitions[map.getPartition(account)];
    owner.applyForksBefore(Long.MAX_VALUE);
    return owner;
  }
}
