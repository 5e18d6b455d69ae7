package dev.orderpipe.workload.check;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.workload.generator.GeneratedRequest;
import dev.orderpipe.workload.history.Answer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The business rules, applied to one partition. Shares no code with the stages. */
final class PartitionModel {
  private final long maxOpenOrders;
  private final List<ModelAccount> accounts = new ArrayList<>();

  /** The orders of this run only: those of earlier runs are never cancelled. */
  private final KeySet openOrders = new KeySet();

  private long openOrderCount;
  private boolean isOpenOrderCountExact = true;
  private int tradingDay;

  PartitionModel(long maxOpenOrders) {
    this.maxOpenOrders = maxOpenOrders;
  }

  void addAccount(ModelAccount account, AccountSnapshot state) {
    account.balance = state.balance();
    account.exposure = state.exposure();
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
      for (ModelAccount account : accounts) {
        account.exposure = 0;
        account.openOrderCount = 0;
      }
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
      case DEPOSIT -> applyDeposit(request.getAmount(), account);
    };
  }

  private Reason applyOrder(GeneratedRequest order, ModelAccount account, Answer answer) {
    long quantity = order.getQuantity();
    long price = order.getPrice();
    if (quantity > Long.MAX_VALUE / price) {
      return Reason.OVERFLOW;
    }
    long value = quantity * price;
    if (value > account.balance - account.exposure) {
      return Reason.INSUFFICIENT_FUNDS;
    }
    boolean isFull =
        isOpenOrderCountExact
            ? openOrderCount >= maxOpenOrders
            : answer.getReason() == Reason.TOO_MANY_OPEN_ORDERS;
    if (isFull) {
      return Reason.TOO_MANY_OPEN_ORDERS;
    }
    openOrders.add(order.getKey());
    account.exposure += value;
    account.openOrderCount++;
    openOrderCount++;
    return Reason.OK;
  }

  private Reason applyCancel(GeneratedRequest cancel, ModelAccount account) {
    if (!openOrders.remove(cancel.getOrderKey())) {
      return Reason.UNKNOWN_ORDER;
    }
    account.exposure -= cancel.getQuantity() * cancel.getPrice();
    account.openOrderCount--;
    openOrderCount--;
    return Reason.OK;
  }

  private static Reason applyDeposit(long amount, ModelAccount account) {
    if (account.balance > Long.MAX_VALUE - amount) {
      return Reason.OVERFLOW;
    }
    account.balance += amount;
    return Reason.OK;
  }
}
