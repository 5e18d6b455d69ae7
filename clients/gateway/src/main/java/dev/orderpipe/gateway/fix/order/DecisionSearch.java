package dev.orderpipe.gateway.fix.order;

import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.client.TradingCalendar;
import dev.orderpipe.gateway.dispatch.Pipeline;
import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.Reason;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Obtains the decision of one request at a time. A resend must get the trading day of its first
 * attempt, or it would be a new request. Gateways share no state, so the day follows only from the
 * message and from what the cluster has recorded.
 *
 * <p>Only {@link #submitToOpenDay} can execute the request. Every other submission is a query, is
 * dated on a closed day, or repeats a recorded ID. Later requests wait while a search {@link
 * #isBlocking}, so requests execute in their order of arrival.
 */
final class DecisionSearch {
  private static final String DAY_CHANGED = "unknown: day_changed";
  private static final String AMBIGUOUS_DAY =
      "unknown: ambiguous_day: the previous day has an equal request. For its decision, resend with"
          + " its TransactTime(60) and PossResend(97)=Y; to execute this one, ";
  private static final String EXPIRED_REPETITION =
      "unknown: day_expired: an earlier day has an equal request. To execute this one, ";
  private static final String AMBIGUOUS_CONFLICT =
      "unknown: ambiguous_day: the request may belong to the previous day, which has its ID with"
          + " other values. To execute it, ";
  private static final String POSSIBLY_EXPIRED =
      "unknown: day_expired: the client's clock does not rule out a day that is no longer kept";
  private static final String UNCERTAIN_START =
      "unknown: ambiguous_day: the start of the current day is uncertain, so a delayed attempt may"
          + " still be executed. No attempt has been so far";
  private static final String OTHER_ID_ADVICE = "use another ClOrdID(11)";

  private final Pipeline.Listener firstResultListener =
      addTransmissionTracking(this::onFirstResult);
  private final Pipeline pipeline;
  private final FixRequest request;
  private final FixAnswer answer;
  private final Runnable completionListener;
  private final Runnable unblockListener;
  private final BooleanSupplier isSessionClosed;
  private int submittedDay;
  private long arrivalMillis;
  private long earliestMillis;
  private boolean isBlocking;
  private boolean isOfClosedDay;

  /** That of the last result of the search before a clock error, or 0. */
  private long clockErrorSequence;

  DecisionSearch(
      Pipeline pipeline,
      FixRequest request,
      FixAnswer answer,
      Runnable completionListener,
      Runnable unblockListener,
      BooleanSupplier isSessionClosed) {
    this.isSessionClosed = isSessionClosed;
    this.pipeline = pipeline;
    this.request = request;
    this.answer = answer;
    this.completionListener = completionListener;
    this.unblockListener = unblockListener;
  }

  /** Returns whether the submission that can execute the request may be yet to come. */
  boolean isBlocking() {
    return isBlocking;
  }

  /**
   * Returns false while a completed search waits for a newer calendar. A closed day's rejection is
   * final only if no gateway can assign the request to the current day.
   */
  boolean tryConfirmAnswer() {
    boolean isUnexecuted =
        answer.reason == Reason.DAY_CLOSED || answer.reason == Reason.ID_CONFLICT;
    if (answer.isRejected() && answer.error != null && clockErrorSequence != 0) {
      return tryConfirmClockError();
    }
    if (!isUnexecuted || !answer.isRejected() || !isOfClosedDay || request.orderDay != 0) {
      return true;
    }
    TradingCalendar calendar = getCalendar();
    if (calendar.currentDay() > answer.tradingDay + 1) {
      answer.pendingText = DAY_CHANGED;
    } else if (calendar.isStartUncertain()) {
      answer.pendingText = UNCERTAIN_START;
    }
    return !awaitsCalendar(answer.sequence);
  }

  /** The cluster's time may be from a status that was delayed, for example by a pause. */
  private boolean tryConfirmClockError() {
    request.calendarAgeMillis =
        pipeline.getCalendarAgeMillis(pipeline.getPartition(request.account));
    if (DayRules.findClockError(request, getCalendar()) == null) {
      answer.setUndecided(Reason.UNAVAILABLE);
    }
    return !awaitsCalendar(clockErrorSequence);
  }

  /** In an outage, it withdraws the rejection instead. */
  private boolean awaitsCalendar(long sequence) {
    int partition = pipeline.getPartition(request.account);
    boolean isStale = answer.isRejected() && pipeline.getCalendarSequence(partition) < sequence;
    if (isStale && !pipeline.isAvailable(partition)) {
      answer.setUndecided(Reason.UNAVAILABLE);
      return false;
    }
    return isStale;
  }

  /** Queries before {@link #startSearch}, so that a search for an unused ID need not block. */
  void prefetchPreviousDay() {
    request.prefetchedLookup = new ClosedDayLookup();
    if (request.needsDecision()) {
      // After a refusal, the search sends its own query.
      pipeline.submitRequest(createDecisionQuery(getCurrentDay() - 1), request.prefetchedLookup);
    }
  }

  /** Executes nothing if the answer already has an error. */
  void startSearch(long nowMillis) {
    isOfClosedDay = false;
    clockErrorSequence = 0;
    TradingCalendar calendar = findCalendar();
    if (calendar == null) {
      finishUndecided(Reason.UNAVAILABLE);
      return;
    }
    arrivalMillis = DayRules.computeArrivalMillis(calendar, nowMillis);
    earliestMillis = DayRules.computeEarliestMillis(request, calendar);
    submittedDay = DayRules.selectDay(request, calendar, earliestMillis);
    if (answer.error != null) {
      searchBeforeFieldError(
          submittedDay == calendar.currentDay() ? submittedDay : Request.CURRENT_TRADING_DAY);
      return;
    }
    answer.error = DayRules.findClockError(request, calendar);
    if (answer.error != null) {
      searchBeforeClockError(Request.CURRENT_TRADING_DAY);
    } else if (submittedDay > 0 && submittedDay < calendar.currentDay()) {
      boolean searchesEarlierDays =
          request.orderDay == 0 && DayRules.isNearExpiredDay(request, calendar);
      submitContent(searchesEarlierDays ? -submittedDay : submittedDay, this::onClosedDayResult);
    } else if (submittedDay < 0 && DayRules.mayPrecedeToday(request, calendar, earliestMillis)) {
      searchPreviousDayFirst(calendar);
    } else {
      submitToOpenDay(calendar);
    }
  }

  /**
   * The client's clock may be ahead, so an attempt may have reached either day. A rejection as
   * {@code day_closed} would be wrong, because a delayed attempt can still be executed today.
   */
  private void searchPreviousDayFirst(TradingCalendar calendar) {
    int previousDay = calendar.currentDay() - 1;
    if (request.prefetchedLookup != null && request.prefetchedLookup.provesAbsence(previousDay)) {
      onAbsenceFromPreviousDay(calendar);
      return;
    }
    isBlocking = true;
    findEqualRequest(
        previousDay,
        result -> {
          isBlocking = false;
          boolean isConflict = result.getReason() == Reason.ID_CONFLICT;
          if (isConflict && !DayRules.precedesToday(request, calendar, arrivalMillis)) {
            searchBeforePending(AMBIGUOUS_CONFLICT + getAdvice());
          } else if (isConflict || !isAbsent(result)) {
            submittedDay = previousDay;
            onClosedDayResult(result);
          } else if (result.getReason() == Reason.DAY_CLOSED
              && calendar.isStartUncertain()
              && calendar.isStartConfirmed()) {
            // A gateway may have reported this rejection before the start was corrected.
            searchBeforePending(UNCERTAIN_START);
          } else {
            onAbsenceFromPreviousDay(calendar);
          }
        });
  }

  private void onAbsenceFromPreviousDay(TradingCalendar calendar) {
    if (DayRules.mayPrecedeKeptDays(request, calendar, earliestMillis)) {
      searchBeforePending(POSSIBLY_EXPIRED);
    } else {
      submitToOpenDay(calendar);
    }
  }

  private void submitToOpenDay(TradingCalendar calendar) {
    if (isSessionClosed.getAsBoolean()) {
      // The request would follow those of the client's next session, such as a mass cancel.
      finishUndecided(Reason.CLOSED);
    } else if (request.isResendWithoutAccount()) {
      searchBeforeAccountError();
    } else if (submittedDay < 0 && DayRules.mayPrecedeConfirmedStart(request, calendar)) {
      searchBeforePending(DAY_CHANGED);
    } else {
      submitRequest(request.content.setTradingDay(submittedDay), firstResultListener);
    }
  }

  private void onFirstResult(Result result) {
    if (result.isDuplicate() && result.getReason() != Reason.DAY_CLOSED) {
      // The calendar may be stale, and this the decision of a day that has just closed.
      submitContent(Request.CURRENT_TRADING_DAY, this::onCurrentDayResult);
    } else {
      onCurrentDayResult(result);
    }
  }

  private void onCurrentDayResult(Result result) {
    switch (result.getReason()) {
      case DAY_CLOSED -> finishPending(DAY_CHANGED);
      case DAY_EXPIRED ->
          finishPending(
              hasSubmittedDayExpired(result) ? DAY_CHANGED : EXPIRED_REPETITION + getAdvice());
      case ID_CONFLICT -> confirmConflict(result);
      case AMBIGUOUS_DAY -> {
        if (isResendOf(result.getTradingDay())) {
          submitContent(result.getTradingDay(), this::finishWithResult);
        } else {
          finishPending(AMBIGUOUS_DAY + getAdvice());
        }
      }
      default -> finishWithResult(result);
    }
  }

  /** Otherwise the result names the earlier day that has an equal request. */
  private boolean hasSubmittedDayExpired(Result result) {
    return result.getTradingDay() >= Math.abs(submittedDay);
  }

  /** If the conflict's day is closed, a resend could be executed on the next one. */
  private void confirmConflict(Result conflict) {
    answer.setResult(conflict);
    int day = conflict.getTradingDay();
    submitRequest(
        createDecisionQuery(day + 1),
        result -> {
          if (result.getReason() == Reason.MALFORMED) {
            searchBeforeConflict(day - 1);
          } else if (result.getOutcome().isDecision()) {
            finishPending(DAY_CHANGED);
          } else {
            finishWithResult(result);
          }
        });
  }

  /** A later request may have reused the ID that this one had on {@code previousDay}. */
  private void searchBeforeConflict(int previousDay) {
    if (previousDay < 1 || submittedDay > 0) {
      finishSearch();
      return;
    }
    findEqualRequest(
        previousDay,
        result -> {
          if (isAbsent(result)) {
            finishSearch();
          } else if (!result.getOutcome().isDecision() || isResendOf(previousDay)) {
            finishWithResult(result);
          } else {
            finishPending(AMBIGUOUS_DAY + OTHER_ID_ADVICE);
          }
        });
  }

  private void onClosedDayResult(Result result) {
    isOfClosedDay = true;
    Reason reason = result.getReason();
    boolean isUnexecuted = reason == Reason.DAY_CLOSED || reason == Reason.ID_CONFLICT;
    answer.setResult(result);
    if (reason == Reason.DAY_EXPIRED && isNewCancelOfExpiredOrder()) {
      answer.setExpiredOrder();
      searchCurrentDay();
    } else if (isUnexecuted && request.isResendWithoutAccount()) {
      searchBeforeAccountError();
    } else if (isUnexecuted && request.orderDay == 0 && mayPrecedeKeptDays()) {
      searchBeforePending(POSSIBLY_EXPIRED);
    } else if (isUnexecuted || reason == Reason.DAY_EXPIRED) {
      searchCurrentDay();
    } else if (result.getOutcome().isDecision() && !isResendOf(submittedDay)) {
      searchBeforePending(AMBIGUOUS_DAY + getAdvice());
    } else {
      finishSearch();
    }
  }

  private boolean isNewCancelOfExpiredOrder() {
    return request.orderDay != 0
        && DayRules.isNewAfter(request.orderDay, request, getCalendar(), earliestMillis);
  }

  private boolean mayPrecedeKeptDays() {
    return DayRules.mayPrecedeKeptDays(request, getCalendar(), earliestMillis);
  }

  private void searchBeforeAccountError() {
    answer.error =
        new IllegalArgumentException(
            "a resend without Account(1) is not executed; add it, or send a new request");
    answer.setInconclusive();
    searchCurrentDay();
  }

  private void searchBeforePending(String pendingText) {
    answer.pendingText = pendingText;
    searchCurrentDay();
  }

  /** Keeps the answer so far, unless the current day has an equal request. */
  private void searchCurrentDay() {
    findEqualRequest(
        getCurrentDay(),
        result -> {
          if (isAbsent(result)) {
            finishSearch();
          } else {
            finishWithResult(result);
          }
        });
  }

  /** Another gateway may have ignored the field, or the field makes this another request. */
  private void searchBeforeFieldError(int day) {
    submitRequest(
        createDecisionQuery(day),
        result -> {
          if (!result.getOutcome().isDecision()) {
            finishWithResult(result);
          } else {
            finishWithError(/* isIdInUse= */ result.isDuplicate());
          }
        });
  }

  private void searchBeforeClockError(int day) {
    findEqualRequest(
        day,
        result -> {
          int previousDay = getCurrentDay() - 1;
          if (!result.getOutcome().isDecision()) {
            finishWithResult(result);
          } else if (!isAbsent(result)) {
            onDecisionDespiteError(result);
          } else if (result.getReason() == Reason.ID_CONFLICT
              && day == Request.CURRENT_TRADING_DAY
              && previousDay >= 1
              && result.getTradingDay() > previousDay) {
            searchBeforeClockError(previousDay);
          } else {
            clockErrorSequence = result.getSequence();
            finishWithError(/* isIdInUse= */ false);
          }
        });
  }

  private void onDecisionDespiteError(Result result) {
    if (result.getTradingDay() >= getCurrentDay()) {
      finishWithResult(result);
    } else {
      // A rejection would contradict the previous day's decision if this is its resend.
      finishPending(AMBIGUOUS_DAY + getAdvice() + ". " + answer.getRejectionText());
    }
  }

  /** The first attempt of a resend may still be on its way through another gateway. */
  private void finishWithError(boolean isIdInUse) {
    if (isIdInUse || request.isMarkedAsResend) {
      answer.setInconclusive();
    } else if (mayPrecedeKeptDays()) {
      answer.pendingText = "unknown: day_expired. " + answer.getRejectionText();
    }
    finishSearch();
  }

  /** Passes on what a retry gets if {@code day} has the ID, and otherwise the query's result. */
  private void findEqualRequest(int day, Pipeline.Listener listener) {
    Pipeline.Listener keptDayListener =
        result -> {
          if (result.getReason() == Reason.DAY_EXPIRED) {
            // A close dropped the searched day, which need not be the day of the request.
            isBlocking = false;
            finishPending(DAY_CHANGED);
          } else {
            listener.onResult(result);
          }
        };
    submitRequest(
        createDecisionQuery(day),
        result -> {
          if (result.isDuplicate()) {
            submitContent(result.getTradingDay(), keptDayListener);
          } else {
            keptDayListener.onResult(result);
          }
        });
  }

  /** Returns whether a result of {@link #findEqualRequest} proves that no attempt was executed. */
  private static boolean isAbsent(Result result) {
    Reason reason = result.getReason();
    return result.getOutcome().isDecision()
        && (!result.isDuplicate() || reason == Reason.ID_CONFLICT || reason == Reason.DAY_CLOSED);
  }

  private Request createDecisionQuery(int day) {
    return new Request().setDecisionQuery(request.account, request.id).setTradingDay(day);
  }

  private String getAdvice() {
    return request.reusesIds ? "use the current time and no flag" : OTHER_ID_ADVICE;
  }

  private TradingCalendar getCalendar() {
    return Objects.requireNonNull(findCalendar());
  }

  private int getCurrentDay() {
    return getCalendar().currentDay();
  }

  private boolean isResendOf(int closedDay) {
    return DayRules.isResendOf(closedDay, request, getCalendar(), arrivalMillis);
  }

  private @Nullable TradingCalendar findCalendar() {
    return pipeline.getCalendar(pipeline.getPartition(request.account));
  }

  private void submitContent(int day, Pipeline.Listener listener) {
    submitRequest(request.content.setTradingDay(day), addTransmissionTracking(listener));
  }

  private Pipeline.Listener addTransmissionTracking(Pipeline.Listener listener) {
    return result -> {
      answer.wasTransmitted |= result.getOutcome() != Outcome.REFUSED;
      listener.onResult(result);
    };
  }

  private void submitRequest(Request content, Pipeline.Listener listener) {
    Reason refusal =
        pipeline.submitRequest(content, isBlocking ? addUnblocking(listener) : listener);
    if (refusal != null) {
      isBlocking = false;
      finishUndecided(refusal);
    }
  }

  private Pipeline.Listener addUnblocking(Pipeline.Listener listener) {
    return result -> {
      listener.onResult(result);
      unblockListener.run();
    };
  }

  private void finishWithResult(Result result) {
    answer.setResult(result);
    finishSearch();
  }

  /** The order may have changed since a repeated acceptance, so its report needs the state. */
  private void finishSearch() {
    if (request.type != RequestType.MASS_CANCEL
        && answer.isDuplicate
        && answer.pendingText == null
        && !answer.isRejected()) {
      submitRequest(
          new Request()
              .setOrderStatusQuery(request.account, request.getOrderClOrdId())
              .setTradingDay(answer.tradingDay),
          this::onOrderStatus);
    } else {
      completionListener.run();
    }
  }

  private void onOrderStatus(Result result) {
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
