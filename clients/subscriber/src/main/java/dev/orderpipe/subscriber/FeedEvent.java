package dev.orderpipe.subscriber;

import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.Side;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/**
 * A request or command with its confirmed decision. It never changes. A field that its type lacks
 * is 0 or empty. Money is a count of 0.0001.
 */
public final class FeedEvent {
  private final FeedPosition position;
  private final EventType type;
  private final Reason reason;
  private final long originalSequence;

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
  String operator = "";
  String cause = "";
  String setting = "";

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
    return type == EventType.END_OF_DAY && isEffective() && order.tradingDay <= tradingDay;
  }

  /** Returns 0 for an operator, and for a scheduled end of day. */
  public int getGatewayId() {
    return gatewayId;
  }

  /** Returns the date that the request names as yyyymmdd, or 0. It is part of its key. */
  public int getTradingDay() {
    return tradingDay;
  }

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

  public long getQuantity() {
    return quantity;
  }

  public long getPrice() {
    return price;
  }

  public long getAmount() {
    return amount;
  }

  /** Returns the ID of the order that a cancel or a fill names. */
  public String getOrderId() {
    return orderId;
  }

  /** Returns the date of the order that a fill or a cancel names, or 0 if it names none. */
  public int getOrderDay() {
    return orderDay;
  }

  /**
   * Returns the day number, counted from 1, of an event from before version 0.4.0, and otherwise 0.
   * Such an event has no date, so a fill names its order without an order day.
   */
  public int getLegacyDayNumber() {
    return legacyDayNumber;
  }

  /** Like {@link #getLegacyDayNumber}, for the order day that a fill named. */
  public int getLegacyOrderDayNumber() {
    return legacyOrderDayNumber;
  }

  public String getOperator() {
    return operator;
  }

  public String getCause() {
    return cause;
  }

  /** Describes, for a reader, what an operator command sets. */
  public String getSetting() {
    return setting;
  }

  @Override
  public String toString() {
    return "%s %s of account %d at %s: %s".formatted(type, id, account, position, reason);
  }
}
