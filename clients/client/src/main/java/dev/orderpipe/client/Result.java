package dev.orderpipe.client;

import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.Prices;
import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.AccountStatus;
import dev.orderpipe.protocol.record.AccountType;
import dev.orderpipe.protocol.record.CancelDecisions;
import java.util.List;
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
  private long openQuantity;
  private long price;
  private boolean isNamedByReplace;
  private boolean wasOrderUnchanged;
  private @Nullable AccountType accountType;
  private @Nullable AccountStatus accountStatus;
  private @Nullable Page<OrderState> openOrders;
  private @Nullable Page<Position> positions;
  private @Nullable Instrument instrument;
  private @Nullable List<Result> partitionResults;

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

  /**
   * Returns the partition that made the decision, which {@link #getSequence} refers to. For a retry
   * after a split, that is still the original's.
   */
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

  /** Returns the type that an accepted account query found; otherwise null. */
  public @Nullable AccountType getAccountType() {
    return accountType;
  }

  public @Nullable AccountStatus getAccountStatus() {
    return accountStatus;
  }

  /**
   * Returns the filled quantity, or {@link #NOT_STORED}, of the order whose cancel or replace this
   * attempt got accepted; otherwise 0, also for a duplicate.
   *
   * @throws IllegalStateException if it has a fraction
   */
  public long getFilledQuantity() {
    return filledQuantity == NOT_STORED ? NOT_STORED : Quantities.toUnits(filledQuantity);
  }

  /** Like {@link #getFilledQuantity}, in the form of {@link Quantities}. */
  public long getPackedFilledQuantity() {
    return filledQuantity;
  }

  /**
   * Returns the sum of quantity times price over the same fills, without a multiplier.
   *
   * @throws IllegalStateException if it has more than 4 decimals
   */
  public long getFilledValue() {
    return Prices.toUnits(filledValue);
  }

  /** Like {@link #getFilledValue}, in the form of {@link Prices}. */
  public long getPackedFilledValue() {
    return filledValue;
  }

  /**
   * Returns the open quantity of that order's version that is now in effect; see {@link
   * Quantities}.
   */
  public long getPackedOpenQuantity() {
    return openQuantity;
  }

  /** Returns that version's limit, unless a cancel has closed it; see {@link Prices}. */
  public long getPackedPrice() {
    return price;
  }

  /** Returns whether the request named that order by the ID of a replace, and not by its own. */
  public boolean isNamedByReplace() {
    return isNamedByReplace;
  }

  /**
   * Returns whether no fill, replace, pending cancel or recall had affected that order before a
   * cancel. It has a meaning only for an accepted cancel that is no duplicate.
   */
  public boolean wasOrderUnchanged() {
    return wasOrderUnchanged;
  }

  /** Returns the trading day with which that order was sent. */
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

  /** Returns what an accepted query of open orders found; otherwise null. */
  public @Nullable Page<OrderState> getOpenOrders() {
    return openOrders;
  }

  /** Returns what an accepted query of positions found; otherwise null. */
  public @Nullable Page<Position> getPositions() {
    return positions;
  }

  /** Returns what an accepted instrument query found; otherwise null. */
  public @Nullable Instrument getInstrument() {
    return instrument;
  }

  public Result copy() {
    Result copy = copyTo(new Result());
    if (partitionResults != null) {
      copy.partitionResults = partitionResults.stream().map(Result::copy).toList();
    }
    return copy;
  }

  /** Overwrites {@code copy}, which the caller must own, and returns it. It allocates nothing. */
  public Result copyTo(Result copy) {
    copy.reset(reason, partition, tradingDay);
    copy.setDecision(sequence, duplicate);
    copy.setAccountState(balance, exposure, openOrderCount, filledExposure);
    copy.setFillTotals(filledQuantity, filledValue);
    copy.orderDay = orderDay;
    copy.orderState = orderState;
    copy.control = control;
    copy.setOrderVersion(openQuantity, price, isNamedByReplace);
    copy.wasOrderUnchanged = wasOrderUnchanged;
    copy.setAccountKind(accountType, accountStatus);
    copy.openOrders = openOrders;
    copy.positions = positions;
    copy.instrument = instrument;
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
    setOrderVersion(0, 0, /* isNamedByReplace= */ false);
    wasOrderUnchanged = true;
    setAccountKind(null, null);
    openOrders = null;
    positions = null;
    instrument = null;
    partitionResults = null;
    return this;
  }

  /** Returns null unless this summarizes a {@link Broadcast}. */
  public @Nullable List<Result> getPartitionResults() {
    return partitionResults;
  }

  void setPartitionResults(List<Result> results) {
    partitionResults = results;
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

  void setOrderVersion(long openQuantity, long price, boolean isNamedByReplace) {
    this.openQuantity = openQuantity;
    this.price = price;
    this.isNamedByReplace = isNamedByReplace;
  }

  void setOrderUnchanged(boolean wasOrderUnchanged) {
    this.wasOrderUnchanged = wasOrderUnchanged;
  }

  void setAccountKind(@Nullable AccountType type, @Nullable AccountStatus status) {
    accountType = type;
    accountStatus = status;
  }

  void setOpenOrders(Page<OrderState> openOrders) {
    this.openOrders = openOrders;
  }

  void setPositions(Page<Position> positions) {
    this.positions = positions;
  }

  void setInstrument(Instrument instrument) {
    this.instrument = instrument;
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
