package dev.orderpipe.gateway.fix.order;

import dev.orderpipe.client.TradingCalendar;
import dev.orderpipe.gateway.auth.Client;
import dev.orderpipe.gateway.auth.PermissionException;
import dev.orderpipe.gateway.dispatch.Pipeline;
import dev.orderpipe.gateway.fix.codec.InboundMessage;
import dev.orderpipe.gateway.fix.session.Application;
import dev.orderpipe.gateway.fix.session.ClientClock;
import dev.orderpipe.gateway.fix.session.PendingRequest;
import dev.orderpipe.gateway.fix.session.SessionOutput;
import dev.orderpipe.io.Clock;
import dev.orderpipe.protocol.Reason;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;

/** Submits one session's requests, and reports their decisions in order within each partition. */
public final class OrderApplication implements Application {
  private static final int MAX_IDLE_EXCHANGES = 16;

  private final Queue<Exchange> idleExchanges = new ArrayDeque<>();
  private final List<Deque<Exchange>> searchesByPartition;

  /** The requests that wait for {@link #tryBoundAge} or {@link DecisionSearch#isBlocking}. */
  private final List<Deque<Exchange>> deferredByPartition;

  private final Pipeline pipeline;
  private final FieldPolicy policy;
  private final Clock clock;
  private final SessionOutput output;
  private final ClientClock clientClock;
  private final SendDayTracker sendDays;
  private final ReportWriter reports;

  public OrderApplication(
      Pipeline pipeline,
      FieldPolicy policy,
      Clock clock,
      SessionOutput output,
      ClientClock clientClock) {
    this.pipeline = pipeline;
    this.policy = policy;
    this.clock = clock;
    this.output = output;
    this.clientClock = clientClock;
    sendDays = new SendDayTracker(pipeline, clientClock);
    reports = new ReportWriter(output, pipeline.getClusterId());
    searchesByPartition = createQueues(pipeline.getPartitionCount());
    deferredByPartition = createQueues(pipeline.getPartitionCount());
  }

  @Override
  public void startDeferredRequests() {
    for (int partition = 0; partition < pipeline.getPartitionCount(); partition++) {
      if (!pipeline.isAvailable(partition)) {
        reportOverloads(searchesByPartition.get(partition));
      }
      reportCompleteSearches(searchesByPartition.get(partition));
      startDeferredExchanges(partition);
    }
  }

  @Override
  public void probeAfterClose(Client client) {
    if (client.reusesIds()) {
      for (int partition = 0; partition < pipeline.getPartitionCount(); partition++) {
        sendDays.pollSendDay(partition);
      }
    }
  }

  @Override
  public void onMessage(InboundMessage message, Client client, PendingRequest pending) {
    RequestType type = RequestType.findType(message.getType());
    if (type == null) {
      reports.sendUnsupportedType(message, pending);
      pending.finish();
      return;
    }
    Exchange exchange =
        idleExchanges.isEmpty()
            ? new Exchange(
                pipeline,
                this::onSearchComplete,
                cause -> startDeferredExchanges(cause.partition),
                output::isClosed)
            : idleExchanges.remove();
    exchange.pending = pending;
    exchange.answer.reset();
    exchange.request.copyFields(type, message);
    try {
      exchange.request.parseContent(message, client, policy);
    } catch (IllegalArgumentException e) {
      exchange.answer.error = e;
      // A rejection has an OrdStatus, which cannot be queried without the account.
      if (exchange.request.account == 0
          && (type == RequestType.CANCEL || exchange.request.isMarkedAsResend)) {
        exchange.answer.setInconclusive();
      }
    } catch (PermissionException e) {
      exchange.answer.error = e;
      // The permissions may have changed since an earlier attempt, whose decision is now secret.
      if (type != RequestType.STATUS_QUERY) {
        exchange.answer.setInconclusive();
      }
    }
    exchange.receivedMillis = clock.getEpochMicros() / 1000;
    admitExchange(exchange);
  }

  private static List<Deque<Exchange>> createQueues(int count) {
    return Stream.<Deque<Exchange>>generate(ArrayDeque::new).limit(count).toList();
  }

  private void admitExchange(Exchange exchange) {
    exchange.partition = pipeline.getPartition(exchange.request.account);
    exchange.request.earliestSendDay =
        exchange.request.reusesIds ? sendDays.pollSendDay(exchange.partition) : 0;
    boolean isAvailable = pipeline.isAvailable(exchange.partition);
    if (!exchange.getPending().tryAdmit(exchange.partition)
        || (isBlocked(exchange.partition) && !isAvailable)) {
      exchange.answer.reset();
      exchange.answer.setUndecided(isAvailable ? Reason.OVERLOADED : Reason.UNAVAILABLE);
      finishExchange(exchange);
    } else {
      deferredByPartition.get(exchange.partition).add(exchange);
      startDeferredExchanges(exchange.partition);
    }
  }

  /** Starts those of {@code partition}, up to the next one that must wait. */
  private void startDeferredExchanges(int partition) {
    Deque<Exchange> deferred = deferredByPartition.get(partition);
    if (output.isClosed()) {
      deferred.forEach(exchange -> exchange.getPending().finish());
      deferred.clear();
    }
    while (!deferred.isEmpty() && !isBlocked(partition) && tryBoundAge(deferred.element())) {
      startExchange(deferred.remove());
    }
    if (deferred.size() > 1 && isBlocked(partition)) {
      deferred.reversed().stream()
          .takeWhile(exchange -> exchange.request.prefetchedLookup == null)
          .forEach(exchange -> exchange.search.prefetchPreviousDay());
    }
  }

  /** Returns false while the day's exact start or a measurement of the client's clock is due. */
  private boolean tryBoundAge(Exchange exchange) {
    FixRequest request = exchange.request;
    // The lower bounds come first, so that a pause of this thread cannot make the request younger.
    request.calendarAgeMillis = pipeline.getCalendarAgeMillis(exchange.partition);
    request.minDayAgeMillis = pipeline.getMinDayAgeMillis(exchange.partition);
    request.maxAgeMillis =
        clientClock.computeMaxAgeMillis(Math.min(request.transactMillis, request.sendingMillis));
    request.searchMillis = clock.getEpochMicros() / 1000;
    request.calendarSequence = pipeline.getCalendarSequence(exchange.partition);
    TradingCalendar calendar = pipeline.getCalendar(exchange.partition);
    return calendar == null
        || !request.needsDecision()
        || !pipeline.isAvailable(exchange.partition)
        || (!DayRules.awaitsConfirmation(request, calendar)
            && (!DayRules.dependsOnClientClock(request, calendar, exchange.receivedMillis)
                || clientClock.pollMeasurement(request.minDayAgeMillis)));
  }

  private boolean isBlocked(int partition) {
    Deque<Exchange> searches = searchesByPartition.get(partition);
    return !searches.isEmpty() && searches.getLast().search.isBlocking();
  }

  private void startExchange(Exchange exchange) {
    if (exchange.request.type == RequestType.STATUS_QUERY && exchange.answer.error == null) {
      queryOrderStatus(exchange);
    } else if (exchange.request.needsDecision()) {
      exchange.isSearchComplete = false;
      searchesByPartition.get(exchange.partition).add(exchange);
      exchange.search.startSearch(exchange.receivedMillis);
    } else {
      reportAnswer(exchange);
    }
  }

  private void onSearchComplete(Exchange exchange) {
    exchange.isSearchComplete = true;
    Deque<Exchange> searches = searchesByPartition.get(exchange.partition);
    // In an outage the earlier requests wait for their timeout, but in an overload they progress.
    if (exchange.answer.pendingText != null
        && !exchange.answer.isOverloaded
        && searches.getFirst() != exchange) {
      searches.removeLastOccurrence(exchange);
      reportAnswer(exchange);
    }
    reportCompleteSearches(searches);
  }

  private void reportOverloads(Deque<Exchange> searches) {
    List<Exchange> refused = searches.stream().filter(OrderApplication::isOverloaded).toList();
    searches.removeIf(OrderApplication::isOverloaded);
    refused.forEach(this::reportAnswer);
  }

  private static boolean isOverloaded(Exchange exchange) {
    return exchange.answer.isOverloaded;
  }

  private void reportCompleteSearches(Deque<Exchange> searches) {
    while (!searches.isEmpty()
        && searches.element().isSearchComplete
        && searches.element().search.tryConfirmAnswer()) {
      reportAnswer(searches.remove());
    }
  }

  /** Later reports overtake one that needs a status query, so that a rejection delays no other. */
  private void reportAnswer(Exchange exchange) {
    if (exchange.needsOrderStatus() && !output.isClosed()) {
      queryOrderStatus(exchange);
    } else {
      finishExchange(exchange);
    }
  }

  private void queryOrderStatus(Exchange exchange) {
    Reason refusal =
        pipeline.submitRequest(
            exchange.createStatusQuery(pipeline.getCalendar(exchange.partition)),
            result -> {
              exchange.applyStatus(result);
              finishExchange(exchange);
            });
    if (refusal != null) {
      exchange.applyStatusFailure(refusal);
      finishExchange(exchange);
    }
  }

  private void finishExchange(Exchange exchange) {
    reports.sendReport(exchange.request, exchange.answer, exchange.getPending());
    exchange.getPending().finish();
    if (idleExchanges.size() < MAX_IDLE_EXCHANGES) {
      idleExchanges.add(exchange);
    }
  }
}
