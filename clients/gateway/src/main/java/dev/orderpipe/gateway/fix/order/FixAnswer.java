package dev.orderpipe.gateway.fix.order;

import dev.orderpipe.client.OrderState;
import dev.orderpipe.client.Result;
import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.Reason;
import org.jspecify.annotations.Nullable;

/** What is known so far about one request, and finally its report's content. Reusable. */
final class FixAnswer {
  /** Why the gateway rejects the request by itself. The decision's fields are then unused. */
  @Nullable RuntimeException error;

  /** Why the request has no decision. It takes precedence over all other fields. */
  @Nullable String pendingText;

  /** Whether {@link #pendingText} explains an {@link #error}, which a resend would get too. */
  boolean isInconclusive;

  Reason reason = Reason.OK;
  int partition;
  long sequence;
  boolean isDuplicate;

  /** The order that the request is about, if a status query has found it. */
  @Nullable OrderState order;

  /** The trading day with which that order was sent, for its OrderID(37). */
  int orderDay;

  /** The fill totals of that order or of the cancelled one, or {@link Result#NOT_STORED}. */
  long filledQuantity;

  long filledValue;

  /** Whether the status query got no answer. */
  boolean isStatusUnknown;

  /** Whether the order is not open, and the cluster no longer keeps its state. */
  boolean isOrderExpired;

  /** Whether the request itself has left for the cluster, so that it cannot be called refused. */
  boolean wasTransmitted;

  void reset() {
    error = null;
    pendingText = null;
    isInconclusive = false;
    reason = Reason.OK;
    isDuplicate = false;
    order = null;
    filledQuantity = 0;
    isStatusUnknown = false;
    isOrderExpired = false;
    wasTransmitted = false;
  }

  void setResult(Result result) {
    if (result.getOutcome().isDecision()) {
      reason = result.getReason();
      partition = result.getPartition();
      sequence = result.getSequence();
      isDuplicate = result.isDuplicate();
      filledQuantity = result.getFilledQuantity();
      filledValue = result.getFilledValue();
    } else {
      setUndecided(result.getReason());
    }
  }

  void setOrder(OrderState order) {
    this.order = order;
    orderDay = order.orderDay();
    filledQuantity = order.hasFillTotals() ? order.filledQuantity() : Result.NOT_STORED;
    filledValue = order.filledValue();
  }

  void setExpiredOrder() {
    isOrderExpired = true;
    filledQuantity = Result.NOT_STORED;
  }

  /** A refusal is pending too, because an earlier attempt may have been accepted. */
  void setUndecided(Reason cause) {
    pendingText = (wasTransmitted ? Outcome.UNKNOWN : cause.outcome()) + ": " + cause;
    isInconclusive = false;
    error = null;
  }

  /** Withdraws the rejection for {@link #error}, which another attempt need not have had. */
  void setInconclusive() {
    isInconclusive = true;
    pendingText =
        getRejectionText() + ". This is no decision: another attempt may have been accepted";
  }

  boolean isAccepted() {
    return pendingText == null && !isRejected();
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
