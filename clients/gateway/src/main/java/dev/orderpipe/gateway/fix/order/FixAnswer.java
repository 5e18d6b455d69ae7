package dev.orderpipe.gateway.fix.order;

import dev.orderpipe.client.OrderState;
import dev.orderpipe.client.Result;
import dev.orderpipe.protocol.OrderStatus;
import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.Prices;
import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.protocol.Reason;
import java.math.BigDecimal;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/** What is known so far about one request, and finally its report's content. Reusable. */
final class FixAnswer {
  private static final int PRICE_DECIMALS = 6;

  /** Why the gateway rejects the request by itself. The decision's fields are then unused. */
  @Nullable RuntimeException error;

  /** Why the request has no decision. It takes precedence over all other fields. */
  @Nullable String pendingText;

  /** The cause of {@link #pendingText}, unless that {@link #isInconclusive}. */
  @Nullable Reason undecidedReason;

  /** Whether {@link #pendingText} explains an {@link #error}, which a resend would get too. */
  boolean isInconclusive;

  Reason reason = Reason.OK;
  int partition;
  long sequence;
  boolean isDuplicate;

  /** The position of the last result, which may be that of a query. The number is 0 without one. */
  int lastPartition;

  long lastSequence;

  /** See {@link Result#wasOrderUnchanged}. */
  boolean wasOrderUnchanged;

  /** The packed quantity of such an order, or 0 if it is not among the {@link KnownOrders}. */
  long cancelledQuantity;

  /** Its packed price, which is 0 for a market order. */
  long cancelledPrice;

  /** A restore or a promotion reuses sequence numbers, but with another history ID. */
  long historyId;

  /** The order that the request is about, if a status query has found it. */
  @Nullable OrderState order;

  /** The trading day with which that order was sent, for its OrderID(37). */
  int orderDay;

  // The packed values of that order, from the status query or the first acceptance of its change.
  long openQuantity;
  long price;
  long filledValue;

  /** May be {@link Result#NOT_STORED}. */
  long filledQuantity;

  /** Whether the request has named that order by a replace's ClOrdID, so its own is not known. */
  boolean isNamedByReplace;

  /** Whether the status query got no answer, or has failed to find an order that may be open. */
  boolean isStatusUnknown;

  /** Whether the order is not open, and the cluster no longer keeps its state. */
  boolean isOrderExpired;

  /** Whether the request itself has left for the cluster, so that it cannot be called refused. */
  boolean wasTransmitted;

  /** Whether the audit has, or may have, the request's own row. */
  boolean mayBeLogged;

  /** Keeps what tells of earlier attempts: {@link #wasTransmitted} and {@link #mayBeLogged}. */
  void beginAttempt() {
    undecidedReason = null;
    sequence = 0;
    lastSequence = 0;
    wasOrderUnchanged = false;
    cancelledQuantity = 0;
    error = null;
    pendingText = null;
    isInconclusive = false;
    reason = Reason.OK;
    isDuplicate = false;
    order = null;
    openQuantity = 0;
    price = 0;
    filledQuantity = 0;
    isStatusUnknown = false;
    isNamedByReplace = false;
    isOrderExpired = false;
  }

  void reset() {
    beginAttempt();
    wasTransmitted = false;
    mayBeLogged = false;
  }

  void recordPosition(Result result) {
    if (result.getOutcome().isDecision()) {
      lastPartition = result.getPartition();
      lastSequence = result.getSequence();
    }
  }

  void setResult(Result result) {
    if (result.getOutcome().isDecision()) {
      reason = result.getReason();
      partition = result.getPartition();
      sequence = result.getSequence();
      isDuplicate = result.isDuplicate();

    } else {
      setUndecided(result.getReason());
    }
  }

  /** {@code result} is the first acceptance of a cancel or a replace. */
  void setChangedOrder(Result result) {
    orderDay = result.getOrderDay();
    wasOrderUnchanged = result.wasOrderUnchanged();
    isNamedByReplace = result.isNamedByReplace();
    openQuantity = result.getPackedOpenQuantity();
    price = result.getPackedPrice();
    filledQuantity = result.getPackedFilledQuantity();
    filledValue = result.getPackedFilledValue();
  }

  void setOrder(OrderState order) {
    this.order = order;
    orderDay = order.orderDay();
    isNamedByReplace = order.isNamedByReplace();
    filledQuantity = order.hasFillTotals() ? order.packedFilledQuantity() : Result.NOT_STORED;
    filledValue = order.packedFilledValue();
    openQuantity = order.packedOpenQuantity();
    price = order.packedPrice();
  }

  /**
   * Sets {@link #order} to {@code closedOrder} with these totals, unless they have no packed form.
   */
  void setFillTotals(OrderState closedOrder, BigDecimal quantity, BigDecimal value) {
    try {
      long packedValue = Prices.fromDecimal(value.setScale(PRICE_DECIMALS, RoundingMode.UP));
      setOrder(
          new OrderState(
              closedOrder.status(),
              closedOrder.sequence(),
              closedOrder.orderDay(),
              closedOrder.decision(),
              null,
              null,
              0,
              0,
              Quantities.fromDecimal(quantity),
              packedValue));
    } catch (IllegalArgumentException _) {
      // The report says that the totals are not stored.
    }
  }

  void setUnnamedOrder() {
    isStatusUnknown = true;
    filledQuantity = Result.NOT_STORED;
  }

  void setExpiredOrder() {
    isOrderExpired = true;
    filledQuantity = Result.NOT_STORED;
  }

  /** A refusal is no decision either, because an earlier attempt may have been accepted. */
  void setUndecided(Reason cause) {
    pendingText = (wasTransmitted ? Outcome.UNKNOWN : cause.outcome()) + ": " + cause;
    undecidedReason = cause;
    isInconclusive = false;
    error = null;
  }

  /** Withdraws the rejection for {@link #error}, which another attempt need not have had. */
  void setInconclusive() {
    isInconclusive = true;
    undecidedReason = null;
    pendingText =
        getRejectionText() + ". This is no decision: another attempt may have been accepted";
  }

  /** Returns whether the report is that of the cluster's decision. */
  boolean isDecision() {
    return error == null && pendingText == null;
  }

  boolean isAccepted() {
    return pendingText == null && !isRejected();
  }

  /** Returns whether a status query has found the cancel or the replace still pending. */
  boolean isPendingAtVenue(RequestType type) {
    return order != null
        && order.status().isOpen()
        && (type == RequestType.CANCEL
            ? order.status() == OrderStatus.PENDING_CANCEL
            : order.packedPendingPrice() != 0);
  }

  boolean isRejected() {
    return pendingText == null && (error != null || reason.outcome() == Outcome.REJECTED);
  }

  /** Returns whether the request was rejected because another one has its ClOrdID. */
  boolean isDuplicateId() {
    return reason == Reason.ID_CONFLICT
        || reason == Reason.ID_IN_USE
        || reason == Reason.POSSIBLE_DUPLICATE;
  }

  String getRejectionText() {
    return error == null ? reason.toString() : String.valueOf(error.getMessage());
  }
}
