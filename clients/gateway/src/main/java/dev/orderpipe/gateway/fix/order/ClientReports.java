package dev.orderpipe.gateway.fix.order;

import dev.orderpipe.gateway.auth.Client;
import dev.orderpipe.gateway.events.EventCursor;
import dev.orderpipe.gateway.events.OrderChange;
import dev.orderpipe.gateway.events.OrderEvent;
import dev.orderpipe.gateway.events.OrderEvents;
import dev.orderpipe.gateway.events.Subscription;
import dev.orderpipe.gateway.fix.codec.FieldValue;
import dev.orderpipe.gateway.fix.codec.ReplyRoute;
import dev.orderpipe.gateway.fix.session.SessionOutput;
import dev.orderpipe.gateway.fix.store.RequestJournal;
import dev.orderpipe.gateway.fix.store.SessionStore;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.TradingDays;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Merges the answers to one client's requests with the events of its orders. It outlives the
 * client's sessions. See journal/order-reports.md.
 *
 * <p>A decision comes twice, as an answer and as an event, and the first of them is reported. An
 * answer that depends on an order's earlier changes is <i>held</i> until the events have passed it.
 * An event waits for the result of a request with its key, which tells whether that has caused it.
 */
final class ClientReports {
  /** An answer is held for so long at most while the feed or the backfill is behind. */
  private static final long MAX_HOLD_NS = OrderEvents.SILENCE_TIMEOUT.toNanos();

  /** After a restart, the client has so long to resend what the Logon's reply has asked for. */
  private static final long RESEND_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(20);

  /** A backfill may still bring the events of so many of the latest answers. */
  private static final int REPORTS_KEPT_FOR_BACKFILL = 1 << 16;

  private static final int MAX_EVENTS_PER_STEP = 256;
  private static final int MAX_ROUTE_COUNT = 1 << 20;

  final ClientExchanges exchanges;

  /** The mass status requests that lack their last report, oldest first. */
  final Deque<MassStatus> massStatuses = new ArrayDeque<>(1);

  Client client;
  Subscription subscription;
  SessionOutput output;
  boolean isConnected;

  // Whether the router's two lists have this client.
  boolean isListedAsBusy;
  boolean isListedAsHolding;

  private final ReportRouter router;

  /** After it, answers no longer wait for the backfill. */
  private final long historyDeadlineNs;

  private final SentReports sentReports = new SentReports();
  private final Deque<RequestLifecycle> heldExchanges = new ArrayDeque<>(2);
  private final LongPredicate isPassed = this::hasPassedPosition;

  /** The route of the Logon, and by {@link KnownOrders#hashOrder} those that differ from it. */
  private ReplyRoute logonRoute = ReplyRoute.NONE;

  private final Long2ObjectHashMap<ReplyRoute> routesByOrder = new Long2ObjectHashMap<>();

  /** The next event to report, unless that is the router's. */
  private @Nullable EventCursor laggingCursor;

  /** Until then, a request with PossDupFlag(43) may be one that an earlier process has answered. */
  private long resendDeadlineNs = Long.MIN_VALUE;

  ClientReports(
      ReportRouter router,
      Client client,
      Subscription subscription,
      SessionOutput output,
      RequestJournal journal) {
    this.router = router;
    this.client = client;
    this.subscription = subscription;
    this.output = output;
    exchanges = new ClientExchanges(journal);
    historyDeadlineNs = router.getNowNs() + MAX_HOLD_NS;
  }

  /** Continues the events where the stored session of an earlier process has stopped. */
  void resumeSession() {
    SessionStore store = output.getStore();
    if (store.getEventOffset() != 0) {
      sentReports.loadReports(store, store.getFirstUnconfirmedNumber());
      laggingCursor = router.events.createCursor().resumeAt(store.getEventOffset(), subscription);
      router.addBusyClient(this);
      resendDeadlineNs = router.getNowNs() + RESEND_TIMEOUT_NS;
    }
  }

  /** Drops the unreported changes, as the client has dropped the stored messages. */
  void resetSession(SessionOutput newOutput) {
    output = newOutput;
    resendDeadlineNs = Long.MIN_VALUE;
    massStatuses.forEach(MassStatus::finish);
    massStatuses.clear();
    laggingCursor = null;
    storeProgress();
  }

  void setLogonRoute(ReplyRoute route) {
    logonRoute = route;
  }

  /** Returns whether an earlier process may have stored the report of {@code request}. */
  boolean mayHaveReported(FixRequest request) {
    if (!request.isPossibleDuplicate) {
      resendDeadlineNs = Long.MIN_VALUE;
    }
    return resendDeadlineNs != Long.MIN_VALUE;
  }

  /** Sends the final report of {@code exchange}, at once or after the events before it. */
  void offerAnswer(RequestLifecycle exchange) {
    if (laggingCursor != null) {
      router.addBusyClient(this);
    }
    FixRequest request = exchange.request;
    if (exchange.answer.wasOrderUnchanged) {
      router.knownOrders.copyTerms(
          hashOrder(request.account, exchange.answer.orderDay, request.getOrderClOrdId()),
          exchange.answer);
    }
    if (heldExchanges.isEmpty() && !mustWait(exchange)) {
      sendAnswer(exchange);
    } else {
      exchange.holdDeadlineNs = router.getRunningNs() + MAX_HOLD_NS;
      heldExchanges.add(exchange);
      router.addHoldingClient(this);
    }
  }

  /** Returns whether any answer remains held. */
  boolean releaseAnswers() {
    while (!heldExchanges.isEmpty() && !mustWait(heldExchanges.getFirst())) {
      sendAnswer(heldExchanges.removeFirst());
    }
    return !heldExchanges.isEmpty();
  }

  /** Takes the router's current event, which is at {@code offset}. */
  void offerEvent(OrderEvent event, long offset) {
    if (laggingCursor != null) {
      return;
    }
    // Most events were reported by their answers, so that test precedes those that miss the cache.
    if (sentReports.containsKey(computeKey(event))) {
      removeRouteIfClosed(event);
    } else if (subscription.receivesChange(event)
        && (output.hasBacklog() || !tryReportEvent(event, router.getOffset()))) {
      startLagging(offset);
    }
  }

  /** Returns whether {@link #offerEvent} would have to wait for the result of a request. */
  boolean awaitsResultFor(OrderEvent event) {
    RequestLifecycle cause = findCause(event);
    return cause != null && cause.awaitsFirstDecision();
  }

  boolean isBusy() {
    return laggingCursor != null || !massStatuses.isEmpty();
  }

  /** Reports a part of the missed events or of a mass status. Returns false if it must wait. */
  boolean runStep() {
    EventCursor cursor = laggingCursor;
    if (output.hasBacklog()) {
      return false;
    }
    if (cursor == null) {
      return continueMassStatus();
    }
    for (int count = 0; count < MAX_EVENTS_PER_STEP; count++) {
      OrderEvent event = cursor.nextChange(router.getOffset(), subscription);
      if (cursor.pollLoss()) {
        reportLoss();
      }
      if (event == null) {
        break;
      }
      if (!tryReportEvent(event, cursor.getOffset())) {
        cursor.seekOffset(cursor.getEventOffset());
        return false;
      }
    }
    if (cursor.getOffset() >= router.getOffset()) {
      laggingCursor = null;
      releaseAnswers();
    }
    return true;
  }

  void checkTimers() {
    if (router.getNowNs() >= resendDeadlineNs) {
      resendDeadlineNs = Long.MIN_VALUE;
    }
    if (!isRecovering()) {
      sentReports.removeReports(isPassed, hasHistory() ? 0 : REPORTS_KEPT_FOR_BACKFILL);
    }
    storeProgress();
  }

  /** The router has lost events. {@code isReset} tells that sequence numbers may repeat. */
  void onEventsLost(boolean isReset) {
    if (isReset) {
      sentReports.clear();
    }
    if (laggingCursor == null) {
      reportLoss();
    }
  }

  /** Returns whether the client has every change through {@code sequence} that the book has. */
  boolean hasPassed(int partition, long sequence) {
    return laggingCursor == null && sequence <= router.getPassedSequence(partition);
  }

  private boolean hasPassedPosition(long position) {
    return hasPassed(ExecIds.getPartition(position), ExecIds.getSequence(position));
  }

  boolean hasHistory() {
    return subscription.isCompleteAt(router.getOffset());
  }

  private boolean continueMassStatus() {
    MassStatus first = massStatuses.peekFirst();
    boolean hasProgressed = first != null && first.runStep(this, router);
    if (first != null && first.isFinished()) {
      massStatuses.removeFirst();
    }
    return hasProgressed;
  }

  private boolean isRecovering() {
    return resendDeadlineNs != Long.MIN_VALUE || exchanges.hasPossiblyReported();
  }

  private boolean mustWait(RequestLifecycle exchange) {
    FixAnswer answer = exchange.answer;
    if (answer.lastSequence == 0 || exchange.isReportedByEvent() || !dependsOnEvents(exchange)) {
      return false;
    }
    boolean isApplied =
        answer.lastSequence <= router.getPassedSequence(answer.lastPartition)
            && (hasHistory() || router.getNowNs() >= historyDeadlineNs);
    return isApplied
        ? laggingCursor != null
        : router.getRunningNs() < exchange.holdDeadlineNs
            && router.mayAwaitFeed(answer.lastPartition);
  }

  private boolean dependsOnEvents(RequestLifecycle exchange) {
    FixRequest request = exchange.request;
    FixAnswer answer = exchange.answer;
    return switch (request.type) {
      case ORDER -> answer.isDuplicate || answer.order != null;
      case CANCEL -> answer.cancelledQuantity == 0;
      case REPLACE, STATUS_QUERY -> true;
      case MASS_CANCEL -> false;
    };
  }

  private void sendAnswer(RequestLifecycle exchange) {
    FixRequest request = exchange.request;
    FixAnswer answer = exchange.answer;
    long position = ExecIds.packPosition(answer.partition, answer.sequence);
    long key = ExecIds.computeKey(position, answer.historyId, 0);
    boolean isDecision = answer.isDecision() && request.type != RequestType.STATUS_QUERY;
    if (exchange.mayBeReported
        && exchange.isPendingReported()
        && answer.isDuplicate
        && answer.reason == Reason.PENDING
        && !exchange.isReportedByEvent()) {
      // An earlier process has reported that the request awaits the venue, or has died before.
      exchange.isPollingVenue = true;
      exchange.mayBeReported = false;
    }
    boolean isReported =
        exchange.isReportedByEvent()
            || (isDecision && exchange.mayBeReported && sentReports.containsKey(key));
    if (exchange.isPollingVenue && answer.isPendingAtVenue(request.type)) {
      exchange.isWaiting = true;
      return;
    }
    // A request of a session that the client has reset gets a report only after a pending one.
    if (!isReported && (exchange.isPendingReported() || !exchange.getOutput().isClosed())) {
      if (isDecision) {
        sentReports.addReport(output.getStore().getNextNumber(), position, key);
      }
      router.addFillTotals(request, answer);
      router.answerWriter.sendReport(request, answer, exchange.route, output);
      if (request.type == RequestType.ORDER && answer.isAccepted()) {
        addOrder(
            hashOrder(request.account, request.tradingDay, request.id),
            request.parsedQuantity,
            request.parsedLimit,
            exchange.route);
      }
      if (awaitsVenueWithoutEvents(exchange) && router.venueWaiter.test(exchange)) {
        return;
      }
    }
    exchange.release();
  }

  /** The events have passed the request without reporting it, so the book lacks its order. */
  private boolean awaitsVenueWithoutEvents(RequestLifecycle exchange) {
    FixAnswer answer = exchange.answer;
    return exchange.request.type.changesOrder()
        && answer.isAccepted()
        && answer.reason == Reason.PENDING
        && (!answer.isDuplicate
            || (exchange.isPendingReported() && answer.isPendingAtVenue(exchange.request.type)))
        && dependsOnEvents(exchange)
        && hasHistory()
        && hasPassed(answer.partition, answer.sequence);
  }

  /** Returns false if {@code event} must wait for the result of a request. */
  private boolean tryReportEvent(OrderEvent event, long nextOffset) {
    long key = computeKey(event);
    if (!sentReports.containsKey(key) && client.permissions().accounts().contains(event.account)) {
      sendEarlierAnswers(event);
      RequestLifecycle cause = findCause(event);
      if (cause != null && cause.awaitsFirstDecision()) {
        return false;
      }
      if (isRecovering()) {
        long position = ExecIds.packPosition(event.partition, event.sequence);
        sentReports.addReport(output.getStore().getNextNumber(), position, key);
      }
      sendEvent(event, cause);
      output.getStore().setEventOffset(nextOffset);
    }
    removeRouteIfClosed(event);
    return true;
  }

  private long computeKey(OrderEvent event) {
    return ExecIds.computeKey(
        ExecIds.packPosition(event.partition, event.sequence),
        router.findHistoryId(event),
        event.isBulk() ? event.orderSequence : 0);
  }

  private void removeRouteIfClosed(OrderEvent event) {
    if (!event.isOpen() && !routesByOrder.isEmpty()) {
      routesByOrder.remove(hashOrder(event));
    }
  }

  private @Nullable RequestLifecycle findCause(OrderEvent event) {
    RequestLifecycle cause =
        event.gatewayId == router.gatewayId ? exchanges.findCause(event) : null;
    return cause != null && event.getRequesterHash() == subscription.getClientHash() ? cause : null;
  }

  private void sendEvent(OrderEvent event, @Nullable RequestLifecycle cause) {
    long orderHash = hashOrder(event);
    ReplyRoute route =
        cause == null ? routesByOrder.getOrDefault(orderHash, logonRoute) : cause.route;
    if (cause != null && cause.request.type == RequestType.ORDER) {
      // An order's report then has the same fields, whether its answer or its event comes first.
      router.answerWriter.sendReport(cause.request, router.convertToAnswer(event), route, output);
    } else {
      router.eventWriter.sendChange(
          event, subscription, cause == null ? null : cause.request, route, output);
    }
    if (event.change == OrderChange.NEW) {
      addOrder(orderHash, event.quantity, event.price, route);
    }
    if (cause != null) {
      cause.reportedSequence = event.sequence;
      releaseAnswers();
    }
  }

  /** Sends the held answers that precede {@code event} in its partition. */
  private void sendEarlierAnswers(OrderEvent event) {
    for (int count = heldExchanges.size(); count > 0; count--) {
      RequestLifecycle exchange = heldExchanges.getFirst();
      if (exchange.answer.lastPartition != event.partition) {

        releaseAnswersOfPartition(event);
        return;
      }
      if (exchange.answer.lastSequence >= event.sequence) {
        return;
      }
      sendAnswer(heldExchanges.removeFirst());
    }
  }

  private void releaseAnswersOfPartition(OrderEvent event) {
    for (int count = heldExchanges.size(); count > 0; count--) {
      RequestLifecycle exchange = heldExchanges.removeFirst();
      FixAnswer answer = exchange.answer;
      if (answer.lastPartition == event.partition && answer.lastSequence < event.sequence) {
        sendAnswer(exchange);
      } else {
        heldExchanges.addLast(exchange);
      }
    }
  }

  private void addOrder(long orderHash, long quantity, long price, ReplyRoute route) {
    router.knownOrders.addOrder(orderHash, quantity, price);
    if (!route.equals(logonRoute) && routesByOrder.size() < MAX_ROUTE_COUNT) {
      routesByOrder.put(orderHash, route);
    }
  }

  private long hashOrder(OrderEvent event) {
    return hashOrder(
        event.account,
        TradingDays.fromEpochDay(event.day),
        router.scratchText.clear().appendText(event.id));
  }

  private long hashOrder(long account, int day, FieldValue id) {
    return KnownOrders.hashOrder(subscription.getClientHash(), account, day, id);
  }

  private void startLagging(long offset) {
    laggingCursor = router.events.createCursor().seekOffset(offset);
    router.addBusyClient(this);
  }

  private void reportLoss() {
    output.sendNews(
        "Reports may be missing",
        "this gateway no longer has some changes of orders; send an OrderMassStatusRequest");
    router.log.logEvent(client.name(), "changes of orders were lost before their reports");
  }

  /** The offset is written first, so after a kill the number is at most too low. */
  private void storeProgress() {
    SessionStore store = output.getStore();
    store.setEventOffset(
        laggingCursor == null
            ? Math.max(router.getOffset(), subscription.getStartOffset())
            : laggingCursor.getOffset());
    store.setFirstUnconfirmedNumber(
        Math.min(sentReports.getFirstNumber(), output.getFirstUnansweredNumber()));
  }
}
