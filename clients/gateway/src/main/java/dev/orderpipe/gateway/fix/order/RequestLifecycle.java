package dev.orderpipe.gateway.fix.order;

import dev.orderpipe.client.OrderState;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.client.TradingCalendar;
import dev.orderpipe.gateway.dispatch.Pipeline;
import dev.orderpipe.gateway.fix.codec.FieldValue;
import dev.orderpipe.gateway.fix.codec.ReplyRoute;
import dev.orderpipe.gateway.fix.session.PendingRequest;
import dev.orderpipe.gateway.fix.session.SessionOutput;
import dev.orderpipe.protocol.FieldRules;
import dev.orderpipe.protocol.OrderStatus;
import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.TradingDays;
import java.time.Instant;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One request from its arrival to its report. Reusable.
 *
 * <p>Its trading day depends only on TransactTime(60) and on boundaries that never change, so every
 * gateway computes the same key for a resend. Only {@link #start} can execute the request.
 */
final class RequestLifecycle {
  /** Which order a status query asks for. */
  private enum StatusKey {
    /** The one that OrderID(37) names. */
    ORDER_ID,
    /** The open one with the ClOrdID that the request is about, or else the latest kept one. */
    ANY_DATE,
    /** The one that has the request's own ClOrdID and date as a name. */
    OWN_KEY,
    /** The one with the request's own ClOrdID in the kept date before the request's. */
    PREVIOUS_DATE
  }

  private static final int MAX_ORDINARY_BODY_BYTES = 768;

  final FixRequest request = new FixRequest();
  final FixAnswer answer = new FixAnswer();

  /** The message's fields, for a retry. */
  final FieldValue savedBody = new FieldValue();

  ReplyRoute route = ReplyRoute.NONE;

  // The neighbours in ClientExchanges.
  @Nullable RequestLifecycle previous;
  @Nullable RequestLifecycle next;

  /** The sequence number of the event that was reported instead of the answer, or 0. */
  long reportedSequence;

  /** Whether an earlier process may have stored the final report. */
  boolean mayBeReported;

  long holdDeadlineNs;

  // These are set with the pending report.
  long journalHandle;
  long pendingSinceMicros;

  /** Whether it has a pending report, and no attempt is in progress. */
  boolean isWaiting;

  /**
   * Whether its decision is {@code pending}, and only a status query can tell the venue's answer.
   */
  boolean isPollingVenue;

  long nextPollNs;

  /** Whether a further attempt may only repeat the decision of an order or a replace. */
  boolean isExpired;

  private final Pipeline.Listener decisionListener = this::onDecision;
  private final Pipeline.Listener statusListener = this::onStatus;
  private final Pipeline pipeline;

  /** Shared by all exchanges, so it is set before each submission. */
  private final Request query;

  private final Consumer<RequestLifecycle> completionListener;
  private final Consumer<RequestLifecycle> releaseListener;
  private @Nullable ClientReports owner;
  private @Nullable PendingRequest pending;
  private @Nullable SessionOutput output;

  /** The submissions that have no result yet. */
  private int outstandingCount;

  /** Whether the request itself is among those. */
  private boolean isDecisionOutstanding;

  /** The reason of the last status query's result, or null before it. */
  private @Nullable Reason statusReason;

  private @Nullable OrderState status;
  private StatusKey statusKey = StatusKey.ANY_DATE;

  /**
   * {@code completionListener} follows each attempt, and {@code releaseListener} the last report.
   */
  RequestLifecycle(
      Pipeline pipeline,
      Request query,
      Consumer<RequestLifecycle> completionListener,
      Consumer<RequestLifecycle> releaseListener) {
    this.releaseListener = releaseListener;
    this.pipeline = pipeline;
    this.query = query;
    this.completionListener = completionListener;
  }

  /** {@code pending} is null for a request that an earlier process has received. */
  void reset(ClientReports owner, @Nullable PendingRequest pending, ReplyRoute route) {
    this.owner = owner;
    this.pending = pending;
    this.route = route;
    output = owner.output;
    reportedSequence = 0;
    pendingSinceMicros = 0;
    isExpired = false;
    isPollingVenue = false;

    answer.reset();
    beginAttempt();
  }

  void beginAttempt() {
    statusReason = null;
    isWaiting = false;
    holdDeadlineNs = Long.MAX_VALUE;
    answer.beginAttempt();
  }

  boolean isPendingReported() {
    return pendingSinceMicros != 0;
  }

  /** Returns whether only the outstanding result can tell if an event is this request's own. */
  boolean awaitsFirstDecision() {
    return isDecisionOutstanding && !hasEarlierAttempt();
  }

  /**
   * Returns whether this request may be the record at {@code sequence}, which has its key. An equal
   * request, as over HTTP, may have preceded it, and then its own answer is a repeated decision.
   */
  boolean mayHaveCaused(long sequence) {
    return hasEarlierAttempt()
        || isDecisionOutstanding
        || (answer.sequence == sequence && !answer.isDuplicate);
  }

  private boolean hasEarlierAttempt() {
    return isPendingReported() || mayBeReported;
  }

  /** An event with the request's key belongs to another request if the answer is a conflict. */
  boolean isReportedByEvent() {
    return reportedSequence != 0 && (!answer.isDecision() || answer.sequence == reportedSequence);
  }

  /** Tells the session that the message has a stored report. */
  void finishMessage() {
    if (pending != null) {
      pending.finish();
      pending = null;
    }
  }

  /** Follows the final report. */
  void release() {
    isWaiting = false;
    releaseListener.accept(this);
  }

  boolean hasOrdinaryLength() {
    return request.hasOrdinaryLength() && savedBody.getCapacity() <= MAX_ORDINARY_BODY_BYTES;
  }

  /** Keeps an idle exchange from retaining a closed session's buffers. */
  void clearSession() {
    owner = null;
    output = null;
  }

  ClientReports getOwner() {
    return Objects.requireNonNull(owner);
  }

  SessionOutput getOutput() {
    return Objects.requireNonNull(output);
  }

  /**
   * {@code content} is set if the request {@link FixRequest#hasContent}. {@code isAvailable} is the
   * caller's view of its partition.
   */
  void start(Request content, boolean isAvailable) {
    TradingCalendar calendar = pipeline.getCalendar(pipeline.getPartition(request.account));
    request.tradingDay =
        calendar == null ? 0 : calendar.findDayOfSecond(request.getTransactSeconds());
    answer.orderDay = request.tradingDay;
    if (!request.hasContent || request.type == RequestType.STATUS_QUERY) {
      continueAfterResults();
    } else if (calendar == null) {
      finishUndecided(Reason.UNAVAILABLE);
    } else if (request.tradingDay == 0) {
      boolean isAhead =
          calendar.isAfterCurrentDay(Instant.ofEpochSecond(request.getTransactSeconds()));
      finishUndecided(isAhead ? Reason.DAY_NOT_STARTED : Reason.DAY_EXPIRED);
    } else if (answer.error != null) {
      queryDecision(this::onLookupAfterError);

    } else if (request.isResendWithoutAccount()) {
      queryDecision(this::onLookupWithoutAccount);
    } else if (!isAvailable) {
      // The partition may return before the polling thread has this request, which would then
      // overtake the pending ones.
      finishUndecided(Reason.UNAVAILABLE);
    } else {
      submitContent(content);
    }
  }

  /** Continues as after a repeated decision, which needs no further row in the audit. */
  void pollVenue() {
    statusReason = null;
    isWaiting = false;
    answer.pendingText = null;
    answer.undecidedReason = null;
    answer.order = null;
    answer.isStatusUnknown = false;
    answer.isDuplicate = true;
    continueAfterResults();
  }

  void finishUndecided(Reason cause) {
    answer.setUndecided(cause);
    completionListener.accept(this);
  }

  private void submitContent(Request content) {
    content.setTradingDay(request.tradingDay).setPossibleResend(request.isMarkedAsResend);
    if (isExpired && request.type.setsTerms()) {
      content.setExpired();
    }
    if (!trySubmit(content, decisionListener)) {
      return;
    }
    isDecisionOutstanding = true;
    if (request.isMarkedAsResend && request.type != RequestType.MASS_CANCEL) {
      // A repeated decision needs the order's state. Querying it now keeps the reports in order.
      submitStatusQuery();
    }
  }

  private void queryDecision(Pipeline.Listener listener) {
    query.setDecisionQuery(request.account, request.id).setTradingDay(request.tradingDay);
    trySubmit(query, listener);
  }

  /** Finishes the exchange after a refusal. */
  private boolean trySubmit(Request submission, Pipeline.Listener listener) {
    Reason refusal = pipeline.submitRequest(submission, listener);
    if (refusal != null) {
      finishUndecided(refusal);
      return false;
    }
    outstandingCount++;
    return true;
  }

  private void onDecision(Result result) {
    outstandingCount--;
    isDecisionOutstanding = false;
    answer.recordPosition(result);
    answer.wasTransmitted |= result.getOutcome() != Outcome.REFUSED;
    answer.mayBeLogged |= Pipeline.mayBeLogged(result.getReason());
    answer.setResult(result);
    answer.historyId = pipeline.getHistoryId(result);
    if (request.type.changesOrder() && answer.isAccepted() && !answer.isDuplicate) {
      answer.setChangedOrder(result);
    }
    continueAfterResults();
  }

  /** Another gateway may ignore the unsupported field, and so may have accepted an attempt. */
  private void onLookupAfterError(Result result) {
    outstandingCount--;
    if (!result.getOutcome().isDecision()) {
      answer.setUndecided(result.getReason());
    } else if (result.isDuplicate() || request.isMarkedAsResend) {
      answer.setInconclusive();
    }
    continueAfterResults();
  }

  /** The first attempt may have applied to the client's former account. */
  private void onLookupWithoutAccount(Result result) {
    outstandingCount--;
    if (!result.getOutcome().isDecision()) {
      finishUndecided(result.getReason());
    } else if (result.isDuplicate()) {
      submitContent(query.setMassCancel(request.account, request.id).setClient(request.clientName));
    } else {
      answer.error =
          new IllegalArgumentException(
              "a resend without Account(1) is not executed; add it, or send a new request");
      answer.setInconclusive();
      completionListener.accept(this);
    }
  }

  private void onStatus(Result result) {
    outstandingCount--;
    answer.recordPosition(result);
    OrderState order = result.getOrderState();
    // An earlier release's orders are undated, and the cluster does not know which days had any.
    boolean hasDayNumber = request.orderId.hasDayNumber();
    boolean namesUndatedOrder = hasDayNumber || request.orderId.day == TradingDays.UNDATED_ORDER;
    boolean isForgotten =
        order == null
            ? hasDayNumber && result.getReason() == Reason.NOT_FOUND
            : namesUndatedOrder && order.orderDay() != Request.UNDATED;
    statusReason = isForgotten ? Reason.DAY_EXPIRED : result.getReason();
    status = isForgotten ? null : order;
    continueAfterResults();
  }

  private void continueAfterResults() {
    if (outstandingCount > 0) {
      return;
    }
    if (needsOrderStatus()) {
      if (statusReason == null || statusKey != selectStatusKey()) {
        submitStatusQuery();
      }
      if (outstandingCount > 0) {
        return;
      }
      applyStatus(Objects.requireNonNull(statusReason));
    }
    completionListener.accept(this);
  }

  /** Returns whether the report states an order's status that the decision does not imply. */
  private boolean needsOrderStatus() {
    if (request.account == 0 || answer.pendingText != null) {
      return false;
    }
    boolean isImplied =
        switch (request.type) {
          case ORDER ->
              answer.isRejected()
                  ? answer.error == null && !answer.isDuplicateId()
                  : !answer.isDuplicate;
          case CANCEL, REPLACE -> answer.isAccepted() && !answer.isDuplicate;
          case MASS_CANCEL -> true;
          case STATUS_QUERY -> answer.error != null;
        };
    return !isImplied && FieldRules.isValidId(request.getOrderClOrdId());
  }

  /** Before the decision, it assumes a repeated acceptance. */
  private StatusKey selectStatusKey() {
    if (request.orderId.isParsed()) {
      return StatusKey.ORDER_ID;
    }
    return switch (request.type) {
      case ORDER ->
          switch (answer.reason) {
            case ID_IN_USE -> StatusKey.ANY_DATE;
            case POSSIBLE_DUPLICATE -> StatusKey.PREVIOUS_DATE;
            default -> StatusKey.OWN_KEY;
          };
      // A replace that has taken effect may have displaced its OrigClOrdID as a name.
      case REPLACE -> answer.isAccepted() ? StatusKey.OWN_KEY : StatusKey.ANY_DATE;
      case CANCEL, MASS_CANCEL, STATUS_QUERY -> StatusKey.ANY_DATE;
    };
  }

  private void submitStatusQuery() {
    statusKey = selectStatusKey();
    status = null;
    int day =
        switch (statusKey) {
          case ORDER_ID ->
              request.orderId.day == TradingDays.UNDATED_ORDER
                  ? Request.UNDATED
                  : request.orderId.day;
          case ANY_DATE -> Request.UNDATED;
          case OWN_KEY, PREVIOUS_DATE -> request.tradingDay;
        };
    query
        .setOrderStatusQuery(
            request.account,
            statusKey == StatusKey.OWN_KEY ? request.id : request.getOrderClOrdId())
        .setTradingDay(day)
        .setPossibleResend(statusKey == StatusKey.PREVIOUS_DATE);
    statusReason = pipeline.submitRequest(query, statusListener);
    outstandingCount += statusReason == null ? 1 : 0;
  }

  private void applyStatus(Reason reason) {
    boolean isRepeatedAcceptance = answer.isAccepted() && request.type != RequestType.STATUS_QUERY;
    // An open order answers a query of any age, so an expired date proves that it is closed.
    boolean isExpired = reason == Reason.DAY_EXPIRED && request.type != RequestType.STATUS_QUERY;
    // Once its date is dropped, a possible duplicate's original may be closed, or an open GTC
    // order.
    if (statusKey == StatusKey.PREVIOUS_DATE
        ? status == null
        : !reason.outcome().isDecision() && !isExpired) {
      answer.isStatusUnknown = true;
      if (!answer.isRejected()) {
        answer.setUndecided(reason);
      }
    } else if (status == null
        && request.type == RequestType.REPLACE
        && statusKey == StatusKey.OWN_KEY) {
      // The venue has rejected the replace, or another has followed. The order may still be open.
      answer.setUnnamedOrder();
    } else if (isExpired || (isRepeatedAcceptance && !mayBeDecidedOrder(status))) {
      answer.setExpiredOrder();
    } else if (status != null) {
      answer.setOrder(status);
      answer.isNamedByReplace |=
          request.type == RequestType.REPLACE && statusKey == StatusKey.OWN_KEY;
    }
  }

  /**
   * An order of another date can have the ClOrdID that a repeated acceptance names. A query of any
   * date prefers a closed undated order to every closed dated one, so finding that proves nothing.
   */
  private boolean mayBeDecidedOrder(@Nullable OrderState order) {
    if (order == null
        || order.sequence() > answer.sequence
        || order.status() == OrderStatus.REJECTED) {
      return false;
    }
    return statusKey != StatusKey.ANY_DATE
        || (order.orderDay() <= request.tradingDay
            && (order.orderDay() != Request.UNDATED || order.status().isOpen()));
  }
}
