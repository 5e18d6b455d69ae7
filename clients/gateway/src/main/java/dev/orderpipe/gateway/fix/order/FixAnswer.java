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

  /** Whether {@link #pendingText} is a refusal for overload. */
  boolean isOverloaded;

  Reason reason = Reason.OK;
  int partition;
  int tradingDay;
  long sequence;
  boolean isDuplicate;

  /** The order that the request is about, if a status query has found it. */
  @Nullable OrderState order;

  /** The fill totals of that order or of the cancelled one, or {@link Result#NOT_STORED}. */
  long filledQuantity;

  long filledValue;

  /** Whether the status query after a rejection got no answer. */
  boolean isStatusUnknown;

  /** Whether the order's day has expired, so that the order is certainly not open. */
  boolean isOrderExpired;

  /** Whether the request itself has left for the cluster, so that it cannot be called refused. */
  boolean wasTransmitted;

  void reset() {
    wasTransmitted = false;
    clearResult();
  }

  private void clearResult() {
    isInconclusive = false;
    isOverloaded = false;
    isOrderExpired = false;
    error = null;
    pendingText = null;
    reason = Reason.OK;
    isDuplicate = false;
    order = null;
    filledQuantity = 0;
    isStatusUnknown = false;
  }

  void setResult(Result result) {
    clearResult();
    if (result.getOutcome().isDecision()) {
      reason = result.getReason();
      partition = result.getPartition();
      tradingDay = result.getTradingDay();
      sequence = result.getSequence();
      isDuplicate = result.isDuplicate();
      filledQuantity = result.getFilledQuantity();
      filledValue = result.getFilledValue();
    } else {
      setUndecided(result.getReason());
    }
  }

  void setOrder(@Nullable OrderState order) {
    this.order = order;
    if (order != null) {
      filledQuantity = order.hasFillTotals() ? order.filledQuantity() : Result.NOT_STORED;
      filledValue = order.filledValue();
    }
  }

  /** A refusal is pending too, because an earlier attempt may have been accepted. */
  void setUndecided(Reason cause) {
    pendingText = (wasTransmitted ? Outcome.UNKNOWN : cause.outcome()) + ": " + cause;
    isOverloaded = cause == Reason.OVERLOADED;
  }

  void setExpiredOrder() {
    clearResult();
    reason = Reason.DAY_CLOSED;
    isOrderExpired = true;
  }

  /** Withdraws the rejection for {@link #error}, which another attempt need not have had. */
  void setInconclusive() {
    isInconclusive = true;
    pendingText =
        getRejectionText() + ". This is no decision: another attempt may have been accepted";
  }

  boolean isRejected() {
    return pendingText == null && (error != null || reason.outcome() == Outcome.REJECTED);
  }

  String getRejectionText() {
    return error == null ? reason.toString() : String.valueOf(error.getMessage());
  }
}
