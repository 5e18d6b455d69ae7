package dev.orderpipe.workload.model;

import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.partition.HashRange;
import dev.orderpipe.protocol.record.AccountStatus;
import dev.orderpipe.protocol.record.AccountType;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.workload.RequestValues;
import java.math.BigInteger;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The rules of {@code docs/reference/trading.md} for one partition, written from that page alone.
 * It shares no code with the stages. It takes requests whose keys are new, in the order of the log.
 */
public final class BrokerModel {
  private final Long2ObjectHashMap<ModelAccount> accounts = new Long2ObjectHashMap<>();
  private final ModelControls controls = new ModelControls();
  private final ModelOrders orders = new ModelOrders();
  private final OrderModel orderRules = new OrderModel(orders, controls);
  private final TradeModel tradeRules = new TradeModel(orders, controls);
  private long numberedAccountCount;
  private long earlierOrderCount;

  public ModelControls getControls() {
    return controls;
  }

  /** {@code listener} receives each order just before it closes. */
  public void setCloseListener(Consumer<ModelOrder> listener) {
    orders.closeListener = listener;
  }

  /** Makes the accounts from 1 to {@code count} exist. */
  public void addNumberedAccounts(long count) {
    numberedAccountCount = Math.max(numberedAccountCount, count);
  }

  /** Returns the same object for each call with {@code id}. */
  public ModelAccount getAccount(long id) {
    return accounts.computeIfAbsent(
        id,
        _ ->
            new ModelAccount(
                id, controls.getGroup(AccountIds.getGroup(id)), controls.firmExposure));
  }

  public boolean exists(ModelAccount account) {
    return account.isOpened || (account.id >= 1 && account.id <= numberedAccountCount);
  }

  /** Takes the state that a query found at {@code sequence}. Its open orders are day orders. */
  public void loadAccount(ModelAccount account, long sequence, AccountSnapshot state) {
    account.initialSequence = sequence;
    account.balance = state.balance();
    account.setExposures(state.exposure(), state.filledExposure());
    account.openOrderCount = state.openOrderCount();
    account.earlierOrderCount = state.openOrderCount();
    account.earlierOrderExposure = state.exposure() - state.filledExposure();
    earlierOrderCount += state.openOrderCount();
  }

  public long getOpenOrderCount() {
    return orders.size() + earlierOrderCount;
  }

  /**
   * Returns the open order that has the name {@code key} with {@code day}, or with any if that is
   * 0.
   */
  public @Nullable ModelOrder findOpenOrder(long key, int day) {
    ModelOrder order = orders.findByName(key);
    return order != null && (day == ModelOrders.UNDATED || order.getNameDay(key) == day)
        ? order
        : null;
  }

  /** Returns the open order that {@code request} names, if it matches. */
  public @Nullable ModelOrder findNamedOrder(RequestValues request) {
    ModelOrder order = orders.findNamedOrder(request);
    return order != null && order.matchesInstrument(request) ? order : null;
  }

  /** Returns the name under which the totals of a closed order count {@code event}. */
  public ModelOrder.Name resolveName(RequestValues event) {
    return orders.resolveName(event);
  }

  /**
   * Returns the correct reason.
   *
   * @param tableState {@code OK}, or the rejection of an order or replace for which a table has no
   *     row. The model knows no table's size
   */
  public Reason applyRequest(RequestValues request, ModelAccount account, Reason tableState) {
    if (!exists(account)
        && !(request.type == RecordType.OPEN_ACCOUNT && AccountIds.isNamed(account.id))) {
      return Reason.UNKNOWN_ACCOUNT;
    }
    return switch (request.type) {
      case ORDER -> orderRules.applyOrder(request, account, tableState);
      case CANCEL -> orderRules.applyCancel(request);
      case REPLACE -> orderRules.applyReplace(request, tableState);
      case VENUE_CANCEL, VENUE_REPLACE, VENUE_REJECT -> orderRules.applyVenueAnswer(request);
      case FILL, BUST -> tradeRules.applyTrade(request, account);
      case SET_POSITION -> tradeRules.loadPosition(request, account);
      case MASS_CANCEL -> {
        withdrawOrders(account);
        yield account.openOrderCount == 0 ? Reason.OK : Reason.PENDING;
      }
      case OPEN_ACCOUNT -> openAccount(account, AccountType.get(request.variant));
      case SET_ACCOUNT_STATUS -> {
        account.status = AccountStatus.get(request.variant);
        yield Reason.OK;
      }
      case SET_BALANCE -> {
        account.balance = request.priceOrAmount;
        yield Reason.OK;
      }
      case DEPOSIT -> applyDeposit(account, request.priceOrAmount);
      case WITHDRAWAL -> applyWithdrawal(account, request.priceOrAmount);
      case SETTLEMENT -> applySettlement(account, request.priceOrAmount);
      default -> throw new IllegalArgumentException("type=" + request.type + " is not a request");
    };
  }

  ModelOrders getOrders() {
    return orders;
  }

  /**
   * Moves the accounts in {@code childRange} to the model of a new partition, and returns that. It
   * has the same controls, except that the caller divides the firm's budget.
   */
  public BrokerModel splitOff(HashRange childRange) {
    BrokerModel child = new BrokerModel();
    child.numberedAccountCount = numberedAccountCount;
    child.controls.inheritControls(controls);
    child.orders.inheritFormerNames(orders);
    child.orderRules.inheritDays(orderRules);
    child.tradeRules.inheritFills(tradeRules);
    for (ModelAccount account : List.copyOf(accounts.values())) {
      if (childRange.containsAccount(account.id)) {
        accounts.remove(account.id);
        child.accounts.put(account.id, account);
        earlierOrderCount -= account.earlierOrderCount;
        child.earlierOrderCount += account.earlierOrderCount;
        account.moveTo(child.controls);
        for (ModelOrder order : account.listOpenOrders()) {
          order.symbol = child.controls.getSymbol(order.symbol.name);
          orders.moveOrder(order, child.orders);
        }
      }
    }
    return child;
  }

  /** Drops the accounts outside {@code range}, and keeps that half's share of the firm's budget. */
  public void keepHalf(HashRange range, boolean isChild) {
    BigInteger totalExposure = controls.firmExposure.getSum();
    if (range.firstHash() != 0) {
      splitOff(new HashRange(0, range.firstHash() - 1));
    }
    if (range.lastHash() != -1) {
      splitOff(new HashRange(range.lastHash() + 1, -1));
    }
    controls.firmExposure.divideLimit(totalExposure, isChild);
  }

  public void changeDay(int newDay) {
    orderRules.changeDay(newDay);
  }

  /** Applies the end of day at {@code sequence}. */
  public void expireOrders(long sequence) {
    withdrawOrders(orderRules::expiresAtEndOfDay);
    accounts.values().stream()
        .filter(account -> account.initialSequence < sequence)
        .forEach(this::withdrawEarlierOrders);
  }

  public void setFirmKillSwitch(boolean isEngaged, boolean cancelsOrders) {
    controls.isFirmKilled = isEngaged;
    if (cancelsOrders) {
      accounts.values().forEach(this::withdrawOrders);
    }
  }

  public void setAccountKillSwitch(ModelAccount account, boolean isEngaged, boolean cancelsOrders) {
    account.isKilled = isEngaged;
    if (cancelsOrders) {
      withdrawOrders(account);
    }
  }

  /** Cancels all of the client's orders in one step. */
  public void setClientKillSwitch(String client, boolean isEngaged, boolean cancelsOrders) {
    setMembership(controls.killedClients, client, isEngaged);
    if (cancelsOrders) {
      withdrawOrders(order -> client.equals(order.client));
    }
  }

  public void setGatewayKillSwitch(int gatewayId, boolean isEngaged) {
    setMembership(controls.killedGateways, gatewayId, isEngaged);
  }

  private static <T> void setMembership(Set<T> set, T element, boolean isMember) {
    if (isMember) {
      set.add(element);
    } else {
      set.remove(element);
    }
  }

  private void withdrawOrders(Predicate<ModelOrder> condition) {
    orders.listOrders().stream().filter(condition).forEach(orderRules::withdrawOrder);
  }

  private void withdrawOrders(ModelAccount account) {
    account.listOpenOrders().forEach(orderRules::withdrawOrder);
    withdrawEarlierOrders(account);
  }

  private void withdrawEarlierOrders(ModelAccount account) {
    if (!controls.requiresConfirmation) {
      account.addExposure(-account.earlierOrderExposure);
      account.openOrderCount -= account.earlierOrderCount;
      earlierOrderCount -= account.earlierOrderCount;
      account.earlierOrderExposure = 0;
      account.earlierOrderCount = 0;
    }
  }

  private static Reason openAccount(ModelAccount account, AccountType type) {
    if (account.isOpened || account.openOrderCount > 0 || account.getFilledExposure() > 0) {
      return Reason.ACCOUNT_EXISTS;
    }
    account.isOpened = true;
    account.isCash = type == AccountType.CASH;
    return Reason.OK;
  }

  private static Reason applyDeposit(ModelAccount account, long amount) {
    if (account.status == AccountStatus.CLOSED) {
      return Reason.ACCOUNT_CLOSED;
    } else if (account.balance > Long.MAX_VALUE - amount) {
      return Reason.OVERFLOW;
    }
    account.balance += amount;
    return Reason.OK;
  }

  private static Reason applyWithdrawal(ModelAccount account, long amount) {
    if (!account.isAvailable(amount)) {
      return Reason.INSUFFICIENT_FUNDS;
    }
    account.balance -= amount;
    return Reason.OK;
  }

  private static Reason applySettlement(ModelAccount account, long amount) {
    if (account.isCash) {
      return Reason.WRONG_ACCOUNT_TYPE;
    } else if (amount > account.getFilledExposure()) {
      return Reason.EXCESS_SETTLEMENT;
    }
    account.addFilledExposure(-amount);
    return Reason.OK;
  }
}
