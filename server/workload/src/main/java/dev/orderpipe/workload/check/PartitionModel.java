package dev.orderpipe.workload.check;

import dev.orderpipe.client.Request;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.partition.HashRange;
import dev.orderpipe.protocol.partition.Split;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RequestVariants;
import dev.orderpipe.protocol.record.TimeInForce;
import dev.orderpipe.workload.RequestValues;
import dev.orderpipe.workload.model.AccountSnapshot;
import dev.orderpipe.workload.model.BrokerModel;
import dev.orderpipe.workload.model.ModelAccount;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * A {@link BrokerModel} beside the dates and limits of one partition, as a client can know them.
 */
final class PartitionModel {
  private record Fork(Split split, PartitionModel parent, PartitionModel child) {}

  /** Shared with the children, like the index of requests that it stands for. */
  private final KeySet recordedUndatedOrders;

  /** The children that have not got their state yet, oldest first. Another thread adds them. */
  private final Queue<Fork> pendingForks = new ConcurrentLinkedQueue<>();

  private final ControlLog controls;
  private final PartitionLimits limits;
  private BrokerModel rules = new BrokerModel();

  /** Null once this has its state. */
  private @Nullable Fork pendingOrigin;

  /** The entries of {@link #controls} through this one are part of the inherited state. */
  private long inheritedSequence;

  private int nextControlIndex;
  private int currentDay;
  private long uncheckedCount;

  PartitionModel(long accountCount, ControlLog controls, PartitionLimits limits) {
    this(controls, limits, new KeySet());
    rules.addNumberedAccounts(accountCount);
  }

  private PartitionModel(
      ControlLog controls, PartitionLimits limits, KeySet recordedUndatedOrders) {
    this.controls = controls;
    this.limits = limits;
    this.recordedUndatedOrders = recordedUndatedOrders;
  }

  /** Returns a model that gets its state when either side passes the fork. */
  PartitionModel createChild(Split split, ControlLog childControls) {
    PartitionModel child =
        new PartitionModel(childControls, limits.createChild(), recordedUndatedOrders);
    child.pendingOrigin = new Fork(split, this, child);
    pendingForks.add(child.pendingOrigin);
    return child;
  }

  /** Applies the splits of this partition and its ancestors that precede {@code sequence}. */
  void applyForksBefore(long sequence) {
    if (pendingOrigin != null) {
      pendingOrigin.parent.applyForksBefore(pendingOrigin.split.forkSequence() + 1);
    }
    while (hasForkBefore(sequence)) {
      applyFork(pendingForks.remove());
    }
  }

  BrokerModel getRules() {
    return rules;
  }

  PartitionLimits getLimits() {
    return limits;
  }

  /** Returns the number of rejections that a limit permits, but the history does not prove. */
  long getUncheckedCount() {
    return uncheckedCount;
  }

  /** Takes the {@code state} that a query found at {@code sequence}, after the funding. */
  void addAccount(ModelAccount account, long sequence, AccountSnapshot state) {
    rules.loadAccount(account, sequence, state);
    if (state.balance() != 0) {
      limits.countFundedAccount();
    }
  }

  /** Returns whether the accounts' present states are also those at {@code sequence}. */
  boolean isCurrentAt(long sequence) {
    return pendingOrigin == null
        && !hasForkBefore(sequence)
        && sequence <= controls.getKnownSequence()
        && sequence < controls.getSequence(nextControlIndex);
  }

  void applyControlsBefore(long sequence) {
    applyForksBefore(sequence);
    while (controls.getSequence(nextControlIndex) < sequence) {
      ControlLog.Entry entry = controls.getEntry(nextControlIndex++);
      if (entry.sequence() <= inheritedSequence) {
        continue;
      }
      if (entry.isEndOfDay()) {
        rules.expireOrders(entry.sequence());
      } else {
        currentDay = entry.newDay();
        rules.changeDay(currentDay);
      }
    }
  }

  /**
   * Applies a request whose key is new, and returns the correct reason.
   *
   * @param account null if the account does not exist
   * @param isFunded false if the partition held its limit of accounts when the run funded this one
   */
  Reason applyRequest(
      RequestValues values, @Nullable ModelAccount account, boolean isFunded, Reason answer) {
    applyControlsBefore(values.sequence);
    RecordType type = values.type;
    int day = values.day;
    if (type == RecordType.REFERENCE_PRICE) {
      rules
          .getControls()
          .setReferencePrice(
              Objects.requireNonNull(values.symbol), values.priceOrAmount, /* timeMicros= */ 0);
      return Reason.OK;
    }
    if (answer == Reason.ORDER_DAY_REQUIRED && mayNeedOrderDay(values)) {
      uncheckedCount++;
      return Reason.ORDER_DAY_REQUIRED;
    }
    if (day == Request.UNDATED && isUndatedIndexFull(values, answer)) {
      return Reason.DAY_REQUIRED;
    }
    limits.countRecordedId(day == Request.UNDATED);
    if (type == RecordType.ORDER && day == Request.UNDATED) {
      recordedUndatedOrders.add(values.key);
    } else if (type == RecordType.ORDER
        && day < currentDay
        && RequestVariants.getTimeInForce(values.variant) != TimeInForce.GTC) {
      return Reason.DAY_CLOSED;
    }
    if (account == null) {
      return Reason.UNKNOWN_ACCOUNT;
    }
    if (!isFunded && (type == RecordType.DEPOSIT || type == RecordType.FILL)) {
      limits.checkAccountLimitIsReached();
      uncheckedCount++;
      return Reason.TOO_MANY_ACCOUNTS;
    }
    return type == RecordType.ORDER
        ? applyOrder(values, account, answer)
        : rules.applyRequest(values, account, Reason.OK);
  }

  private boolean hasForkBefore(long sequence) {
    Fork fork = pendingForks.peek();
    return fork != null && fork.split.forkSequence() < sequence;
  }

  private void applyFork(Fork fork) {
    long forkSequence = fork.split.forkSequence();
    applyControlsBefore(forkSequence + 1);
    PartitionModel child = fork.child;
    child.pendingOrigin = null;
    child.rules =
        rules.splitOff(new HashRange(fork.split.boundaryHash(), HashRange.ALL.lastHash()));
    child.currentDay = currentDay;
    // A run that starts after the split may learn the date only from the child.
    child.inheritedSequence = currentDay == 0 ? 0 : forkSequence;
    limits.recordFork(child.limits, rules.getOpenOrderCount(), child.rules.getOpenOrderCount());
  }

  /** The cluster cannot exclude that an unknown order ID is that of a dropped date's open order. */
  private boolean mayNeedOrderDay(RequestValues values) {
    return values.type == RecordType.FILL
        && values.orderDay == Request.UNDATED
        && !recordedUndatedOrders.contains(values.orderKey);
  }

  private boolean isUndatedIndexFull(RequestValues values, Reason answer) {
    RecordType type = values.type;
    boolean mayUseReserve =
        type == RecordType.CANCEL || type == RecordType.MASS_CANCEL || type == RecordType.FILL;
    PartitionLimits.State state = limits.getUndatedIdState(mayUseReserve, values.sequence);
    if (state == PartitionLimits.State.UNKNOWN && answer == Reason.DAY_REQUIRED) {
      uncheckedCount++;
      return true;
    }
    return state == PartitionLimits.State.FULL;
  }

  private Reason applyOrder(RequestValues values, ModelAccount account, Reason answer) {
    PartitionLimits.State state = limits.getOpenOrderState(rules.getOpenOrderCount());
    boolean isFull =
        state == PartitionLimits.State.FULL
            || (state == PartitionLimits.State.UNKNOWN && answer == Reason.TOO_MANY_OPEN_ORDERS);
    Reason reason =
        rules.applyRequest(values, account, isFull ? Reason.TOO_MANY_OPEN_ORDERS : Reason.OK);
    if (reason == Reason.TOO_MANY_OPEN_ORDERS
        && (state == PartitionLimits.State.UNKNOWN || limits.isOpenOrderLimitUnverified())) {
      uncheckedCount++;
    }
    return reason;
  }
}
