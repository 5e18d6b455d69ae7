package dev.orderpipe.workload.check;

import dev.orderpipe.client.Request;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.workload.RequestType;
import dev.orderpipe.workload.generator.GeneratedRequest;
import dev.orderpipe.workload.generator.RequestDays;
import dev.orderpipe.workload.generator.Workload;
import dev.orderpipe.workload.history.Answer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The business rules, applied to one partition. Shares no code with the stages. */
final class PartitionModel {
  /** An accepted order whose date was later than the current one. */
  private record EarlyOrder(GeneratedRequest request, ModelAccount account) {}

  private final List<ModelAccount> accounts = new ArrayList<>();
  private final ModelOrders openOrders = new ModelOrders();

  /** Since the last change of {@link #currentDay}. They outlast an end of day. */
  private final List<EarlyOrder> earlyOrders = new ArrayList<>();

  private final KeySet recordedUndatedOrders = new KeySet();
  private final Workload workload;
  private final RequestDays days;
  private final ControlLog controls;
  private final PartitionLimits limits;
  private int nextControlIndex;
  private int currentDay;
  private long openOrderCount;
  private long uncheckedCount;

  PartitionModel(Workload workload, RequestDays days, ControlLog controls, PartitionLimits limits) {
    this.workload = workload;
    this.days = days;
    this.controls = controls;
    this.limits = limits;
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
    account.setInitialState(sequence, state);
    accounts.add(account);
    openOrderCount += state.openOrderCount();
    if (account.isFunded) {
      limits.countFundedAccount();
    }
  }

  /** Returns whether the accounts' present states are also those at {@code sequence}. */
  boolean isCurrentAt(long sequence) {
    return sequence <= controls.getKnownSequence()
        && sequence < controls.getSequence(nextControlIndex);
  }

  void applyControlsBefore(long sequence) {
    while (controls.getSequence(nextControlIndex) < sequence) {
      ControlLog.Entry entry = controls.getEntry(nextControlIndex++);
      if (entry.isEndOfDay()) {
        expireOrders(entry.sequence());
      } else {
        currentDay = entry.newDay();
        earlyOrders.clear();
      }
    }
  }

  /**
   * Applies a request whose key is new, and returns the correct reason.
   *
   * @param account null if the account does not exist
   */
  Reason applyRequest(GeneratedRequest request, @Nullable ModelAccount account, Answer answer) {
    applyControlsBefore(answer.getSequence());
    RequestType type = request.getType();
    int day = days.getTradingDay(request);
    if (answer.getReason() == Reason.ORDER_DAY_REQUIRED && mayNeedOrderDay(request)) {
      uncheckedCount++;
      return Reason.ORDER_DAY_REQUIRED;
    }
    if (day == Request.UNDATED && isUndatedIndexFull(type, answer)) {
      return Reason.DAY_REQUIRED;
    }
    limits.countRecordedId(day == Request.UNDATED);
    if (type == RequestType.ORDER && day == Request.UNDATED) {
      recordedUndatedOrders.add(request.getKey());
    } else if (type == RequestType.ORDER && day < currentDay) {
      return Reason.DAY_CLOSED;
    }
    if (account == null) {
      return Reason.UNKNOWN_ACCOUNT;
    }
    if (!account.isFunded && (type == RequestType.DEPOSIT || type == RequestType.FILL)) {
      limits.checkAccountLimitIsReached();
      uncheckedCount++;
      return Reason.TOO_MANY_ACCOUNTS;
    }
    return switch (type) {
      case ORDER -> applyOrder(request, day, account, answer);
      case CANCEL -> applyCancel(request, day, account);
      case DEPOSIT -> account.applyDeposit(request.getAmount());
      case WITHDRAWAL -> account.applyWithdrawal(request.getAmount());
      case SETTLEMENT -> account.applySettlement(request.getAmount());
      case FILL -> applyFill(request, account);
      case MASS_CANCEL -> applyMassCancel(account);
    };
  }

  /** The cluster cannot exclude that an unknown order ID is that of a dropped date's open order. */
  private boolean mayNeedOrderDay(GeneratedRequest request) {
    return request.getType() == RequestType.FILL
        && request.isOrderUndated()
        && !recordedUndatedOrders.contains(request.getOrderKey());
  }

  private boolean isUndatedIndexFull(RequestType type, Answer answer) {
    boolean mayUseReserve =
        type == RequestType.CANCEL || type == RequestType.MASS_CANCEL || type == RequestType.FILL;
    return isFull(
        limits.getUndatedIdState(mayUseReserve, answer.getSequence()),
        answer.getReason() == Reason.DAY_REQUIRED);
  }

  private boolean isFull(PartitionLimits.State state, boolean isAnsweredAsFull) {
    if (state == PartitionLimits.State.UNKNOWN && isAnsweredAsFull) {
      uncheckedCount++;
      return true;
    }
    return state == PartitionLimits.State.FULL;
  }

  private Reason applyOrder(GeneratedRequest order, int day, ModelAccount account, Answer answer) {
    long quantity = order.getQuantity();
    long price = order.getPrice();
    if (quantity > Long.MAX_VALUE / price) {
      return Reason.OVERFLOW;
    }
    if (quantity * price > account.balance - account.exposure) {
      return Reason.INSUFFICIENT_FUNDS;
    }
    PartitionLimits.State state = limits.getOpenOrderState(openOrderCount);
    if (state == PartitionLimits.State.FULL && limits.isOpenOrderLimitUnverified()) {
      uncheckedCount++;
    }
    if (isFull(state, answer.getReason() == Reason.TOO_MANY_OPEN_ORDERS)) {
      return Reason.TOO_MANY_OPEN_ORDERS;
    }
    openOrder(order.getKey(), account, quantity * price);
    if (day > currentDay) {
      earlyOrders.add(
          new EarlyOrder(new GeneratedRequest(workload).moveTo(order.getNumber()), account));
    }
    return Reason.OK;
  }

  private Reason applyCancel(GeneratedRequest cancel, int day, ModelAccount account) {
    long openQuantity = openOrders.getOpenQuantity(cancel, account);
    if (openQuantity == 0) {
      openOrders.removeOrder(cancel.getOrderKey());
      return Reason.UNKNOWN_ORDER;
    }
    if (day != Request.UNDATED && days.getOrderDay(cancel) > day) {
      return Reason.UNKNOWN_ORDER;
    }
    if (cancel.hasWrongSymbol()) {
      return Reason.ORDER_MISMATCH;
    }
    account.exposure -= openQuantity * cancel.getPrice();
    closeOrder(cancel.getOrderKey(), account);
    return Reason.OK;
  }

  /** Generated fills name their order's day as it was sent, and are too small to overflow. */
  private Reason applyFill(GeneratedRequest fill, ModelAccount account) {
    long openQuantity = openOrders.getOpenQuantity(fill, account);
    long releasedQuantity = Math.min(fill.getFillQuantity(), openQuantity);
    long value = fill.getFillQuantity() * fill.getFillPrice();
    account.filledExposure += value;
    account.exposure += value - releasedQuantity * fill.getPrice();
    if (openQuantity == 0) {
      return Reason.LATE_FILL;
    }
    if (releasedQuantity == openQuantity) {
      closeOrder(fill.getOrderKey(), account);
    } else {
      openOrders.addPartialFill(fill.getOrderKey(), releasedQuantity);
    }
    return Reason.OK;
  }

  private Reason applyMassCancel(ModelAccount account) {
    closeAllOrders(account);
    account.massCancelCount++;
    return Reason.OK;
  }

  private void expireOrders(long sequence) {
    long[] openQuantities =
        earlyOrders.stream()
            .mapToLong(order -> openOrders.getOpenQuantity(order.request, order.account))
            .toArray();
    openOrders.clear();
    accounts.stream()
        .filter(account -> account.initialSequence < sequence)
        .forEach(this::closeAllOrders);
    for (int index = 0; index < openQuantities.length; index++) {
      GeneratedRequest order = earlyOrders.get(index).request;
      if (openQuantities[index] > 0) {
        openOrder(
            order.getKey(),
            earlyOrders.get(index).account,
            openQuantities[index] * order.getPrice());
        openOrders.addPartialFill(order.getKey(), order.getQuantity() - openQuantities[index]);
      }
    }
  }

  private void openOrder(long key, ModelAccount account, long value) {
    openOrders.addOrder(key, account);
    account.exposure += value;
    account.openOrderCount++;
    openOrderCount++;
  }

  private void closeOrder(long key, ModelAccount account) {
    openOrders.removeOrder(key);
    account.openOrderCount--;
    openOrderCount--;
  }

  private void closeAllOrders(ModelAccount account) {
    openOrderCount -= account.openOrderCount;
    account.exposure = account.filledExposure;
    account.openOrderCount = 0;
  }
}
