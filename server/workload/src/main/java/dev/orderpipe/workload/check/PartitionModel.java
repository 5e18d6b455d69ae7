package dev.orderpipe.workload.check;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.workload.check.PromiseViolationException.Kind;
import dev.orderpipe.workload.generator.GeneratedRequest;
import dev.orderpipe.workload.history.Answer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The business rules, applied to one partition. Shares no code with the stages. */
final class PartitionModel {

  private final List<ModelAccount> accounts = new ArrayList<>();

  private final ModelOrders openOrders = new ModelOrders();

  /** Fits the memory below which a risk replica refuses to start, beside as many accounts. */
  private static final long MIN_MEMORY_LIMIT = 200_000;

  private final long configuredLimit;

  /** The limit that the replicas' memory gives, or 0 if that memory is unknown. */
  private long expectedLimit;

  // The range of the limits of open orders that were in effect during the run.
  private long lowestLimit;
  private long highestLimit;
  private boolean hasObservedLimit;

  private long openOrderCount;
  private boolean isOpenOrderCountExact = true;
  private int tradingDay;

  PartitionModel(long maxOpenOrders) {
    configuredLimit = maxOpenOrders;
    lowestLimit = maxOpenOrders;
    highestLimit = maxOpenOrders;
  }

  void setMemoryLimit(long maxOpenOrders) {
    expectedLimit = Math.min(configuredLimit, maxOpenOrders);
  }

  /**
   * Returns whether only the cluster's own limit justifies a TOO_MANY_OPEN_ORDERS at this point.
   */
  boolean isLimitUnverified() {
    return expectedLimit == 0 && lowestLimit < configuredLimit;
  }

  /** The first logged limit replaces the configured one, and later ones widen the range. */
  void observeOpenOrderLimit(long limit) {
    if (expectedLimit != 0 && limit != expectedLimit && limit != configuredLimit) {
      throw new PromiseViolationException(
          Kind.WRONG_DECISION,
          "the limit of open orders is %d, expected %d".formatted(limit, expectedLimit));
    }
    long minValidLimit = Math.min(configuredLimit, MIN_MEMORY_LIMIT);
    if (limit < minValidLimit) {
      throw new PromiseViolationException(
          Kind.WRONG_DECISION,
          "the limit of open orders is %d, expected at least %d".formatted(limit, minValidLimit));
    }
    lowestLimit = hasObservedLimit ? Math.min(lowestLimit, limit) : limit;
    highestLimit = hasObservedLimit ? Math.max(highestLimit, limit) : limit;
    hasObservedLimit = true;
  }

  void addAccount(ModelAccount account, AccountSnapshot state) {
    account.balance = state.balance();
    account.exposure = state.exposure();
    account.filledExposure = state.filledExposure();
    account.openOrderCount = state.openOrderCount();
    accounts.add(account);
    openOrderCount += state.openOrderCount();
  }

  /** Declares that the partition may hold open orders that this model does not see. */
  void markOpenOrderCountInexact() {
    isOpenOrderCountExact = false;
  }

  int getTradingDay() {
    return tradingDay;
  }

  /** Expires all open orders if {@code day} is later than the current day. */
  void advanceTradingDay(int day) {
    if (day > tradingDay) {
      tradingDay = day;
      openOrderCount = 0;
      openOrders.clear();
      accounts.forEach(ModelAccount::closeAllOrders);
    }
  }

  /**
   * Applies a request whose ID is new, and returns the correct reason.
   *
   * <p>A history does not contain the command that closed a day. But each answer proves whether its
   * request's day was still open, and answers that contradict each other on that are found.
   *
   * @param account null if the account does not exist
   */
  Reason applyRequest(GeneratedRequest request, @Nullable ModelAccount account, Answer answer) {
    int requestDay = answer.getTradingDay();
    if (answer.getReason() == Reason.AMBIGUOUS_DAY) {
      // This answer names the previous day.
      advanceTradingDay(requestDay + 1);
      return requestDay + 1 == tradingDay ? Reason.AMBIGUOUS_DAY : Reason.DAY_EXPIRED;
    }
    advanceTradingDay(answer.getReason() == Reason.DAY_CLOSED ? requestDay + 1 : requestDay);
    if (requestDay < tradingDay) {
      return Reason.DAY_CLOSED;
    }
    if (account == null) {
      return Reason.UNKNOWN_ACCOUNT;
    }
    if (account.isIndeterminate) {
      return answer.getReason();
    }
    return switch (request.getType()) {
      case ORDER -> applyOrder(request, account, answer);
      case CANCEL -> applyCancel(request, account);
      case DEPOSIT -> account.applyDeposit(request.getAmount());
      case WITHDRAWAL -> account.applyWithdrawal(request.getAmount());
      case SETTLEMENT -> account.applySettlement(request.getAmount());
      case FILL -> applyFill(request, account);
      case MASS_CANCEL -> applyMassCancel(account);
    };
  }

  private Reason applyOrder(GeneratedRequest order, ModelAccount account, Answer answer) {
    if (order.isUndated() && order.getRepeatableIndex() >= 0) {
      openOrders.recordUseOfId(order.getKey(), tradingDay);
    }
    long quantity = order.getQuantity();
    long price = order.getPrice();
    if (quantity > Long.MAX_VALUE / price) {
      return Reason.OVERFLOW;
    }
    long value = quantity * price;
    if (value > account.balance - account.exposure) {
      return Reason.INSUFFICIENT_FUNDS;
    }
    boolean isLimitKnown = openOrderCount < lowestLimit || openOrderCount >= highestLimit;
    boolean isFull =
        (isOpenOrderCountExact && isLimitKnown)
            ? openOrderCount >= highestLimit
            : answer.getReason() == Reason.TOO_MANY_OPEN_ORDERS;
    if (isFull) {
      return Reason.TOO_MANY_OPEN_ORDERS;
    }
    openOrders.addOrder(order.getKey(), account);
    account.exposure += value;
    account.openOrderCount++;
    openOrderCount++;
    return Reason.OK;
  }

  private Reason applyCancel(GeneratedRequest cancel, ModelAccount account) {
    long openQuantity = openOrders.getOpenQuantity(cancel, account);
    if (openQuantity == 0) {
      openOrders.removeOrder(cancel.getOrderKey());
      return Reason.UNKNOWN_ORDER;
    }
    if (cancel.hasWrongSymbol()) {
      return Reason.ORDER_MISMATCH;
    }
    account.exposure -= openQuantity * cancel.getPrice();
    closeOrder(cancel.getOrderKey(), account);
    return Reason.OK;
  }

  /** Generated fills are too small to overflow. */
  private Reason applyFill(GeneratedRequest fill, ModelAccount account) {
    long openQuantity = openOrders.getOpenQuantity(fill, account);
    if (openOrders.getEarlierDayOfId(fill.getOrderKey()) != 0) {
      openQuantity = 0;
    }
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
    openOrderCount -= account.openOrderCount;
    account.closeAllOrders();
    account.massCancelCount++;
    return Reason.OK;
  }

  private void closeOrder(long key, ModelAccount account) {
    openOrders.removeOrder(key);
    account.openOrderCount--;
    openOrderCount--;
  }
}
