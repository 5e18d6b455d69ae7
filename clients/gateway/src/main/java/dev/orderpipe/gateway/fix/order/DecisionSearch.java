package dev.orderpipe.gateway.fix.order;

import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.client.TradingCalendar;
import dev.orderpipe.gateway.dispatch.Pipeline;
import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.Reason;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Obtains the decision of one request at a time. A resend must get the trading day of its first
 * attempt, or it would be a new request. Gateways share no state, so the day follows only from the
 * message and from what the cluster has recorded.
 *
 * <p>Only the submission in {@link #startSearch} can execute the request. Every later one is a
 * query, is dated on a closed day, or repeats a recorded ID. So requests execute in their order of
 * arrival.
 */
final class DecisionSearch {
  private static final String DAY_CHANGED = "unknown: day_changed";
  private static final String AMBIGUOUS_DAY =
      "unknown: ambiguous_day: the previous day has an equal request. For its decision, resend with"
          + " its TransactTime(60) and PossResend(97)=Y; to execute this one, with the current time"
          + " and without that flag";

  private final Pipeline.Listener firstResultListener = this::onFirstResult;
  private final Pipeline pipeline;
  private final FixRequest request;
  private final FixAnswer answer;
  private final Runnable completionListener;
  private int submittedDay;
  private long arrivalMillis;

  DecisionSearch(
      Pipeline pipeline, FixRequest request, FixAnswer answer, Runnable completionListener) {
    this.pipeline = pipeline;
    this.request = request;
    this.answer = answer;
    this.completionListener = completionListener;
  }

  void startSearch(long nowMillis) {
    TradingCalendar calendar = findCalendar();
    if (calendar == null) {
      finishUndecided(Reason.UNAVAILABLE);
      return;
    }
    arrivalMillis = DayRules.computeArrivalMillis(calendar, nowMillis);
    answer.error = DayRules.findClockError(request, calendar);
    if (answer.error != null) {
      searchEarlierAttempt(Request.CURRENT_TRADING_DAY);
      return;
    }
    submittedDay = DayRules.selectDay(request, calendar, nowMillis);
    boolean isClosedDay =
        submittedDay != Request.CURRENT_TRADING_DAY && submittedDay < calendar.currentDay();
    submitContent(submittedDay, isClosedDay ? this::onClosedDayResult : firstResultListener);
  }

  private void onFirstResult(Result result) {
    if (submittedDay != Request.CURRENT_TRADING_DAY
        && result.isDuplicate()
        && result.getOutcome() == Outcome.ACCEPTED) {
      // The calendar may be stale, and this the acceptance of a day that has just closed.
      submitContent(Request.CURRENT_TRADING_DAY, this::onCurrentDayResult);
    } else {
      onCurrentDayResult(result);
    }
  }

  private void onCurrentDayResult(Result result) {
    if (result.getReason() == Reason.DAY_CLOSED) {
      finishPending(DAY_CHANGED);
    } else if (result.getReason() != Reason.AMBIGUOUS_DAY) {
      finishWithResult(result);
    } else if (isResendOf(result.getTradingDay())) {
      submitContent(result.getTradingDay(), this::finishWithResult);
    } else {
      finishPending(AMBIGUOUS_DAY);
    }
  }

  private void onClosedDayResult(Result result) {
    Reason reason = result.getReason();
    answer.setResult(result);
    if (reason == Reason.DAY_CLOSED
        || reason == Reason.ID_CONFLICT
        || reason == Reason.DAY_EXPIRED) {
      searchCurrentDay();
    } else if (result.getOutcome().isDecision() && !isResendOf(submittedDay)) {
      answer.pendingText = AMBIGUOUS_DAY;
      searchCurrentDay();
    } else {
      finishSearch();
    }
  }

  private void searchCurrentDay() {
    searchEarlierAttempt(getCurrentDay());
  }

  /** Keeps the answer so far, unless a query dated {@code day} finds an earlier attempt. */
  private void searchEarlierAttempt(int day) {
    submitRequest(
        new Request().setDecisionQuery(request.account, request.id).setTradingDay(day),
        result -> {
          if (!result.getOutcome().isDecision()) {
            finishWithResult(result);
          } else if (result.isDuplicate()) {
            submitContent(result.getTradingDay(), this::onComparisonResult);
          } else {
            finishSearch();
          }
        });
  }

  private void onComparisonResult(Result result) {
    if (result.getReason() == Reason.ID_CONFLICT || result.getReason() == Reason.DAY_CLOSED) {
      finishSearch();
    } else if (answer.error != null
        && result.isDuplicate()
        && result.getTradingDay() < getCurrentDay()) {
      // A rejection would contradict the previous day's decision if this is its resend.
      finishPending(AMBIGUOUS_DAY + ". " + answer.getRejectionText());
    } else {
      finishWithResult(result);
    }
  }

  private int getCurrentDay() {
    return Objects.requireNonNull(findCalendar()).currentDay();
  }

  private boolean isResendOf(int closedDay) {
    return DayRules.isResendOf(
        closedDay, request, Objects.requireNonNull(findCalendar()), arrivalMillis);
  }

  private @Nullable TradingCalendar findCalendar() {
    return pipeline.getCalendar(pipeline.getPartition(request.account));
  }

  private void submitContent(int day, Pipeline.Listener listener) {
    submitRequest(request.content.setTradingDay(day), listener);
  }

  private void submitRequest(Request content, Pipeline.Listener listener) {
    Reason refusal = pipeline.submitRequest(content, listener);
    if (refusal != null) {
      finishUndecided(refusal);
    }
  }

  private void finishWithResult(Result result) {
    answer.setResult(result);
    finishSearch();
  }

  /** Only the first acceptance of a cancel carries its order's fill totals. */
  private void finishSearch() {
    if (request.type == RequestType.CANCEL
        && answer.isDuplicate
        && answer.pendingText == null
        && !answer.isRejected()) {
      submitRequest(
          new Request()
              .setOrderStatusQuery(request.account, request.originalId)
              .setTradingDay(answer.tradingDay),
          this::onCancelledOrderStatus);
    } else {
      completionListener.run();
    }
  }

  private void onCancelledOrderStatus(Result result) {
    if (result.getOutcome().isDecision()) {
      answer.setOrder(result.getOrderState());
      completionListener.run();
    } else {
      finishUndecided(result.getReason());
    }
  }

  private void finishUndecided(Reason cause) {
    answer.setUndecided(cause);
    completionListener.run();
  }

  private void finishPending(String text) {
    answer.pendingText = text;
    completionListener.run();
  }
}
