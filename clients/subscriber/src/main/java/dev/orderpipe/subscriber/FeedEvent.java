package dev.orderpipe.subscriber;

import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.Prices;
import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.partition.HashRange;
import dev.orderpipe.protocol.record.AccountStatus;
import dev.orderpipe.protocol.record.AccountType;
import dev.orderpipe.protocol.record.KillScope;
import dev.orderpipe.protocol.record.OrderCapacity;
import dev.orderpipe.protocol.record.OrderType;
import dev.orderpipe.protocol.record.RejectSubject;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.protocol.record.TimeInForce;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/**
 * A request or command with its confirmed decision. It never changes. A field that its type lacks
 * is 0, empty, null or {@code NULL_VAL}. Money is a count of 0.0001.
 */
public final class FeedEvent {

  private final EventType type;
  private final Reason reason;
  private final long originalSequence;

  // FeedSubscriber sets these before it passes the event on.
  FeedPosition position;
  HashRange range = HashRange.ALL;

  // EventDecoder sets these before it returns the event.
  long timestampMicros;
  int gatewayId;
  int tradingDay;
  long account;
  String id = "";
  String client = "";
  String symbol = "";
  Side side = Side.NULL_VAL;
  long quantity;
  long price;
  long amount;
  String orderId = "";
  int orderDay;
  int legacyDayNumber;
  int legacyOrderDayNumber;

  /** Whether the request was undated, so that {@link #legacyDayNumber} is its library's guess. */
  boolean isLegacyDayAssumed;

  String operator = "";
  String cause = "";
  String setting = "";
  @Nullable OrderType orderType;
  @Nullable TimeInForce timeInForce;
  @Nullable AccountType accountType;
  @Nullable AccountStatus accountStatus;
  @Nullable RejectSubject rejectSubject;
  long transactTimeMicros;
  String trader = "";
  @Nullable OrderCapacity capacity;

  /** The scope of a kill switch that cancels orders, and otherwise {@code NULL_VAL}. */
  KillScope cancelScope = KillScope.NULL_VAL;

  FeedEvent(FeedPosition position, EventType type, Reason reason, long originalSequence) {
    this.type = type;
    this.position = position;
    this.reason = reason;
    this.originalSequence = originalSequence;
  }

  /** Returns where to resume once this event is processed. */
  public FeedPosition getPosition() {
    return position;
  }

  /** Returns the partition that has logged this event, and which its sequence number refers to. */
  public int getPartition() {
    return position.partition();
  }

  public long getSequence() {
    return position.sequence();
  }

  /** Returns when the sequencer stamped the request, by its clock. */
  public Instant getTime() {
    return Instant.EPOCH.plus(timestampMicros, ChronoUnit.MICROS);
  }

  public EventType getType() {
    return type;
  }

  public Outcome getOutcome() {
    return reason.outcome();
  }

  public Reason getReason() {
    return reason;
  }

  /** Returns whether the request repeats an earlier one. It has that decision, and no effect. */
  public boolean isRetry() {
    return originalSequence != 0;
  }

  /** Returns the sequence number of the request that a retry repeats. */
  public long getOriginalSequence() {
    return originalSequence;
  }

  /** Returns whether the request took effect at this sequence number: accepted, and no retry. */
  public boolean isEffective() {
    return getOutcome() == Outcome.ACCEPTED && !isRetry();
  }

  /** Returns whether this event expires the earlier {@code order}, if that is still open. */
  public boolean expiresOrder(FeedEvent order) {
    return order.timeInForce != TimeInForce.GTC
        && coversAccount(order.account)
        && expiresDayOrders(order.tradingDay);
  }

  /**
   * Returns false if a split has moved {@code orderAccount} out of the partition of this end of day
   * or kill switch.
   */
  public boolean coversAccount(long orderAccount) {
    return range.containsAccount(orderAccount);
  }

  /**
   * Returns whether this event expires the open orders with {@code orderDay} that are not GTC, of
   * the accounts that it {@link #coversAccount covers}.
   */
  public boolean expiresDayOrders(int orderDay) {
    return type == EventType.END_OF_DAY && isEffective() && orderDay <= tradingDay;
  }

  /**
   * Returns whether this event is a mass cancel or a kill switch that cancels the open orders that
   * {@code orderClient} has sent for {@code orderAccount}.
   */
  public boolean cancelsOrders(long orderAccount, String orderClient) {
    return isEffective()
        && coversAccount(orderAccount)
        && switch (type == EventType.MASS_CANCEL ? KillScope.ACCOUNT : cancelScope) {
          case FIRM -> true;

          case ACCOUNT -> orderAccount == account;
          case CLIENT -> orderClient.equals(client);
          case GATEWAY, GROUP, NULL_VAL -> false;
        };
  }

  /** Returns 0 for an operator, and for a scheduled end of day. */
  public int getGatewayId() {
    return gatewayId;
  }

  /** Returns the date that the request names as yyyymmdd, or 0. It is part of its key. */
  public int getTradingDay() {
    return tradingDay;
  }

  /** {@link AccountIds#format} gives the number or the name. */
  public long getAccount() {
    return account;
  }

  public String getId() {
    return id;
  }

  /** Returns the name of the FIX or HTTP client that sent the request. */
  public String getClient() {
    return client;
  }

  public String getSymbol() {
    return symbol;
  }

  /** Returns {@link Side#NULL_VAL} if the request names no side. */
  public Side getSide() {
    return side;
  }

  /** Returns whole shares, or throws {@link IllegalStateException} for a fraction. */
  public long getQuantity() {
    return Quantities.toUnits(quantity);
  }

  public BigDecimal getDecimalQuantity() {
    return Quantities.toDecimal(quantity);
  }

  /** Returns a count of 0.0001, or throws {@link IllegalStateException} for more decimals. */
  public long getPrice() {
    return Prices.toUnits(price);
  }

  /** Returns 0 for a market order. */
  public BigDecimal getDecimalPrice() {
    return Prices.toDecimal(price);
  }

  public @Nullable OrderType getOrderType() {
    return orderType;
  }

  public @Nullable TimeInForce getTimeInForce() {
    return timeInForce;
  }

  public @Nullable AccountType getAccountType() {
    return accountType;
  }

  public @Nullable AccountStatus getAccountStatus() {
    return accountStatus;
  }

  /** Returns what a venue or a gateway has rejected, if the event says so. */
  public @Nullable RejectSubject getRejectSubject() {
    return rejectSubject;
  }

  /** Returns the sender's own time of the request, or null if it gave none. */
  public @Nullable Instant getTransactTime() {
    return transactTimeMicros == 0
        ? null
        : Instant.EPOCH.plus(transactTimeMicros, ChronoUnit.MICROS);
  }

  public String getTrader() {
    return trader;
  }

  public @Nullable OrderCapacity getCapacity() {
    return capacity;
  }

  public long getAmount() {
    return amount;
  }

  /** Returns the ID of the order that a cancel, a replace or a venue event names. */
  public String getOrderId() {
    return orderId;
  }

  /**
   * Returns the date of the order that {@link #getOrderId} names, or 0 if the request gave none.
   */
  public int getOrderDay() {
    return orderDay;
  }

  /**
   * Returns the day number, counted from 1, of an event from before version 0.4.0, and otherwise 0.
   * Such an event has no date.
   */
  public int getLegacyDayNumber() {
    return legacyDayNumber;
  }

  /** Returns the order day with which a venue event names this order or replace. */
  public int getDayForVenueEvents() {
    // The cluster takes an epoch day of 1970 for the day number of an earlier release.
    return legacyDayNumber == 0 || isLegacyDayAssumed
        ? tradingDay
        : TradingDays.fromEpochDay(legacyDayNumber);
  }

  /** Like {@link #getLegacyDayNumber}, for the order day that a fill named. */
  public int getLegacyOrderDayNumber() {
    return legacyOrderDayNumber;
  }

  public String getOperator() {
    return operator;
  }

  /** Returns why an operator sent a command, or why a gateway rejected an order. */
  public String getCause() {
    return cause;
  }

  /** Describes, for a reader, what an operator command sets. */
  public String getSetting() {
    return setting;
  }

  @Override
  public String toString() {
    return "%s %s of account %s at %s: %s"
        .formatted(type, id, AccountIds.format(account), position, reason);
  }
}
