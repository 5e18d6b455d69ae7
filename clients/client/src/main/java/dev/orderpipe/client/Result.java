package dev.orderpipe.client;

import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.CancelDecisions;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one attempt of a request. The instance passed to a {@link ResultHandler} is reused
 * after the call; a {@link #copy} never changes.
 */
public final class Result {
  /** The sequence number of a result that is not a decision. */
  public static final long NO_SEQUENCE = 0;

  /** The {@link #getFilledQuantity} of an order whose fill totals the cluster does not keep. */
  public static final long NOT_STORED = CancelDecisions.NOT_STORED;

  private Reason reason = Reason.CLOSED;
  private int partition;
  private int tradingDay;
  private int orderDay;
  private long sequence;
  private boolean duplicate;
  private long balance;
  private long exposure;
  private long openOrderCount;
  private long filledExposure;
  private long filledQuantity;
  private long filledValue;
  private @Nullable OrderState orderState;
  private @Nullable Control control;

  Result() {}

  /** Creates a result that no cluster has sent, for a test double or a warm-up. */
  public static Result create(
      Reason reason, int partition, int tradingDay, long sequence, boolean duplicate) {
    Result result = new Result().reset(reason, partition, tradingDay);
    result.setDecision(sequence, duplicate);
    return result;
  }

  public Outcome getOutcome() {
    return reason.outcome();
  }

  public Reason getReason() {
    return reason;
  }

  public int getPartition() {
    return partition;
  }

  /** Returns the request's trading day, or {@link Request#UNDATED}. */
  public int getTradingDay() {
    return tradingDay;
  }

  /** Returns the position of a decision in the partition's total order, or {@link #NO_SEQUENCE}. */
  public long getSequence() {
    return sequence;
  }

  /** Returns whether this is the decision of an earlier attempt, with that attempt's sequence. */
  public boolean isDuplicate() {
    return duplicate;
  }

  /** Returns the balance that an accepted account query found; otherwise 0. */
  public long getBalance() {
    return balance;
  }

  /** Returns the unsettled fills that an accepted account query found; otherwise 0. */
  public long getFilledExposure() {
    return filledExposure;
  }

  /** Returns the value of the open orders plus {@link #getFilledExposure}. */
  public long getExposure() {
    return exposure;
  }

  /** Returns the number of open orders that an accepted account query found; otherwise 0. */
  public long getOpenOrderCount() {
    return openOrderCount;
  }

  /**
   * Returns the filled quantity, or {@link #NOT_STORED}, of the order that this attempt cancelled;
   * otherwise 0, also for a duplicate.
   */
  public long getFilledQuantity() {
    return filledQuantity;
  }

  /** Returns the sum of quantity times price over the fills of {@link #getFilledQuantity}. */
  public long getFilledValue() {
    return filledValue;
  }

  /** Returns the trading day with which the order that this attempt cancelled was sent. */
  public int getOrderDay() {
    return orderDay;
  }

  /** Returns what an accepted order status query found; otherwise null. */
  public @Nullable OrderState getOrderState() {
    return orderState;
  }

  /** Returns what an accepted control query found; otherwise null. */
  public @Nullable Control getControl() {
    return control;
  }

  public Result copy() {
    Result copy = new Result().reset(reason, partition, tradingDay);
    copy.setDecision(sequence, duplicate);
    copy.setAccountState(balance, exposure, openOrderCount, filledExposure);
    copy.setFillTotals(filledQuantity, filledValue);
    copy.orderDay = orderDay;
    copy.orderState = orderState;
    copy.control = control;
    return copy;
  }

  @Override
  public String toString() {
    return "%s (reason=%s, partition=%d, tradingDay=%d, sequence=%d, duplicate=%b)"
        .formatted(getOutcome(), reason, partition, tradingDay, sequence, duplicate);
  }

  Result reset(Reason reason, int partition, int tradingDay) {
    this.reason = reason;
    this.partition = partition;
    this.tradingDay = tradingDay;
    orderDay = tradingDay;
    setDecision(NO_SEQUENCE, /* duplicate= */ false);
    setAccountState(0, 0, 0, 0);
    setFillTotals(0, 0);
    orderState = null;
    control = null;
    return this;
  }

  void setDecision(long sequence, boolean duplicate) {
    this.sequence = sequence;
    this.duplicate = duplicate;
  }

  void setOrderDay(int orderDay) {
    this.orderDay = orderDay;
  }

  void setFillTotals(long quantity, long value) {
    filledQuantity = quantity;
    filledValue = value;
  }

  void setOrderState(OrderState orderState) {
    this.orderState = orderState;
  }

  void setControl(Control control) {
    this.control = control;
  }

  void setAccountState(long balance, long exposure, long openOrderCount, long filledExposure) {
    this.filledExposure = filledExposure;
    this.balance = balance;
    this.exposure = exposure;
    this.openOrderCount = openOrderCount;
  }
}
