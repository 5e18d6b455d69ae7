package dev.orderpipe.gateway.fix.order;

import dev.orderpipe.client.OrderState;
import dev.orderpipe.client.Result;
import dev.orderpipe.gateway.dispatch.Pipeline;
import dev.orderpipe.gateway.events.EventCursor;
import dev.orderpipe.gateway.events.OrderEvent;
import dev.orderpipe.gateway.events.OrderEvents;
import dev.orderpipe.gateway.events.OrderViewer;
import dev.orderpipe.gateway.fix.codec.FieldValue;
import dev.orderpipe.gateway.monitoring.EventLog;
import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Clock;
import dev.orderpipe.protocol.OrderStatus;
import dev.orderpipe.protocol.TextField;
import dev.orderpipe.protocol.TradingDays;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.agrona.collections.Long2ObjectHashMap;

/** Passes the gateway's order events to the clients of one session thread, and runs their steps. */
final class ReportRouter implements Agent, OrderViewer {
  private static final int MAX_EVENTS_PER_CYCLE = 128;
  private static final long SLICE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

  /**
   * A round waits so long for the results that its events have overtaken, which is cheaper than a
   * cursor per client. Afterwards, only the clients of the missing results wait.
   */
  private static final long MAX_RESULT_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Each client's timers are checked in one of at least so many slices. */
  private static final int MIN_SLICE_COUNT = 10;

  /** A check misses the cache, and those of 10,000 clients took 6% of the gateway's time. */
  private static final int MAX_CLIENTS_PER_SLICE = 128;

  /** A longer time between two cycles is a pause of the process. */
  private static final long MAX_CYCLE_NS = TimeUnit.SECONDS.toNanos(1);

  final OrderEvents events;
  final int gatewayId;
  final EventLog log;
  final ReportWriter answerWriter = new ReportWriter();
  final EventWriter eventWriter;
  final KnownOrders knownOrders = new KnownOrders();
  final FieldValue scratchText = new FieldValue();

  /** Keeps a reported request until the venue has answered it, or returns false. */
  final Predicate<RequestLifecycle> venueWaiter;

  private final List<ClientReports> clients = new ArrayList<>();
  private final Long2ObjectHashMap<ClientReports> clientsByHash = new Long2ObjectHashMap<>();
  private final List<ClientReports> dropCopies = new ArrayList<>();
  private final Deque<ClientReports> holdingClients = new ArrayDeque<>();
  private final Deque<ClientReports> busyClients = new ArrayDeque<>();
  private final FixAnswer scratchAnswer = new FixAnswer();
  private final Pipeline pipeline;
  private final Clock clock;
  private final Consumer<ClientReports> timerListener;
  private final EventCursor cursor;

  /** Whether the events may have changed since {@link #startRound}. */
  private volatile boolean hasNews = true;

  // A round reads the events before endOffset, and has then passed the roundSequences.
  private boolean isInRound;
  private long endOffset;
  private long resultDeadlineNs;
  private long[] roundSequences = {};
  private long[] passedSequences = {};

  /** By partition whose feed is unavailable, the running time until which answers await it. */
  private final Map<Integer, Long> feedDeadlinesNs = new HashMap<>();

  private long runningNs;
  private long cycleNs;
  private long resetCount;
  private boolean hasRunnableClient;
  private long nextSliceNs = Long.MIN_VALUE;
  private int sliceIndex;

  /** {@code timerListener} gets each client up to ten times a second. */
  ReportRouter(
      OrderApplication.Context context,
      Consumer<ClientReports> timerListener,
      Predicate<RequestLifecycle> venueWaiter) {
    this.venueWaiter = venueWaiter;
    this.timerListener = timerListener;
    events = context.events();
    pipeline = context.pipeline();
    clock = context.clock();
    gatewayId = context.gatewayId();
    log = new EventLog(clock, "FIX clients missed reports");
    eventWriter = new EventWriter(pipeline);
    cursor = events.createCursor();
    resetCount = events.getResetCount();
    events.addListener(
        () -> {
          hasNews = true;
          context.wakeUpAction().run();
        });
  }

  long findHistoryId(OrderEvent event) {
    return pipeline.findHistoryId(event.partition, event.sequence);
  }

  long getNowNs() {
    return clock.getMonotonicNs();
  }

  /** Returns a time that omits the pauses of the process, in which no event can arrive. */
  long getRunningNs() {
    return runningNs;
  }

  /** After an outage, answers can return before the feed, so its timeout starts with the first. */
  boolean mayAwaitFeed(int partition) {
    return events.isFeedAvailable(partition, getNowNs())
        || (events.getAppliedSequence(partition) > 0
            && runningNs
                < feedDeadlinesNs.computeIfAbsent(
                    partition, _ -> runningNs + OrderEvents.SILENCE_TIMEOUT.toNanos()));
  }

  /** Returns the offset of the first event that no client has been offered. */
  long getOffset() {
    return cursor.getOffset();
  }

  long getPassedSequence(int partition) {
    return partition < passedSequences.length ? passedSequences[partition] : 0;
  }

  /** Returns the decision of a new order, which is valid until the next call. */
  FixAnswer convertToAnswer(OrderEvent order) {
    scratchAnswer.reason = order.reason;
    scratchAnswer.partition = order.partition;
    scratchAnswer.sequence = order.sequence;
    scratchAnswer.historyId = findHistoryId(order);
    scratchAnswer.orderDay = TradingDays.fromEpochDay(order.day);
    return scratchAnswer;
  }

  /**
   * The cluster keeps the totals of a limited number of closed orders, but the book may have them.
   */
  void addFillTotals(FixRequest request, FixAnswer answer) {
    OrderState state = answer.order;
    if (state == null
        || state.packedFilledQuantity() != Result.NOT_STORED
        || state.status() == OrderStatus.REJECTED) {
      return;
    }
    OrderEvent order = new OrderEvent();
    int day = TradingDays.toEpochDay(state.orderDay());
    if (events.tryFindClosedOrder(
            request.account, TextField.of(request.getOrderClOrdId()), day, order)
        && order.orderSequence == state.sequence()) {
      answer.setFillTotals(state, order.filledQuantity, order.filledValue);
    }
  }

  /** Adds {@code client}, or notes that its subscription has changed. */
  void putClient(ClientReports client) {
    if (clientsByHash.put(client.subscription.getClientHash(), client) == null) {
      clients.add(client);
    }
    dropCopies.remove(client);
    if (client.subscription.isDropCopy()) {
      dropCopies.add(client);
    }
  }

  void addHoldingClient(ClientReports client) {
    if (!client.isListedAsHolding) {
      client.isListedAsHolding = true;
      holdingClients.add(client);
    }
  }

  void addBusyClient(ClientReports client) {
    hasRunnableClient = true;
    if (!client.isListedAsBusy) {
      client.isListedAsBusy = true;
      busyClients.add(client);
    }
  }

  @Override
  public boolean coversOrder(long orderClientHash, long account) {
    return !dropCopies.isEmpty() || clientsByHash.containsKey(orderClientHash);
  }

  /** Each client's subscription decides. */
  @Override
  public boolean receivesChange(OrderEvent event) {
    return true;
  }

  @Override
  public int doWork(long nowNs) {
    runningNs += Math.clamp(nowNs - cycleNs, 0, MAX_CYCLE_NS);
    cycleNs = nowNs;
    int workCount = 0;
    if ((isInRound || hasNews) && tryContinueRound()) {
      workCount++;
    }
    if (nowNs >= nextSliceNs) {
      nextSliceNs = nowNs + SLICE_INTERVAL_NS;
      checkTimers();
    }
    if (hasRunnableClient) {
      runBusyClient();
      workCount++;
    }
    return workCount;
  }

  @Override
  public long getNextDeadlineNs() {
    return clients.isEmpty() ? Long.MAX_VALUE : nextSliceNs;
  }

  private void startRound() {
    hasNews = false;
    isInRound = true;
    resultDeadlineNs = runningNs + MAX_RESULT_WAIT_NS;
    if (roundSequences.length != pipeline.getPartitionCount()) {
      roundSequences = new long[pipeline.getPartitionCount()];
    }
    for (int partition = 0; partition < roundSequences.length; partition++) {
      roundSequences[partition] = events.getAppliedSequence(partition);
    }
    endOffset = events.getEndOffset();
  }

  /** Returns false if the next event awaits a result. */
  private boolean tryContinueRound() {
    if (!isInRound) {
      startRound();
    }
    for (int count = 0; count < MAX_EVENTS_PER_CYCLE && getOffset() < endOffset; count++) {
      OrderEvent event = cursor.nextChange(endOffset, this);
      if (event != null && runningNs < resultDeadlineNs && awaitsResultFor(event)) {
        cursor.seekOffset(cursor.getEventOffset());
        return false;
      } else if (event != null) {
        offerEvent(event);
      } else if (cursor.pollLoss()) {
        boolean isReset = resetCount != events.getResetCount();
        resetCount = events.getResetCount();
        clients.forEach(client -> client.onEventsLost(isReset));
      }
    }
    if (getOffset() >= endOffset) {
      isInRound = false;
      long[] unusedSequences = passedSequences;
      passedSequences = roundSequences;
      roundSequences = unusedSequences;
      releaseAnswers();
    }
    return true;
  }

  private boolean awaitsResultFor(OrderEvent event) {
    ClientReports requester = clientsByHash.get(event.getRequesterHash());
    return requester != null && requester.awaitsResultFor(event);
  }

  private void offerEvent(OrderEvent event) {
    offerToClient(event.clientHash, event);
    if (event.cancelClientHash != event.clientHash) {
      offerToClient(event.cancelClientHash, event);
    }
    if (event.replaceClientHash != event.clientHash
        && event.replaceClientHash != event.cancelClientHash) {
      offerToClient(event.replaceClientHash, event);
    }
    if (event.supersededClientHash != event.clientHash
        && event.supersededClientHash != event.cancelClientHash
        && event.supersededClientHash != event.replaceClientHash) {
      offerToClient(event.supersededClientHash, event);
    }
    for (int index = 0; index < dropCopies.size(); index++) {
      dropCopies.get(index).offerEvent(event, cursor.getEventOffset());
    }
  }

  private void offerToClient(long clientHash, OrderEvent event) {
    ClientReports client = clientHash == 0 ? null : clientsByHash.get(clientHash);
    if (client != null && !client.subscription.isDropCopy()) {
      client.offerEvent(event, cursor.getEventOffset());
    }
  }

  private void releaseAnswers() {
    for (int count = holdingClients.size(); count > 0; count--) {
      ClientReports client = holdingClients.removeFirst();
      client.isListedAsHolding = client.releaseAnswers();
      if (client.isListedAsHolding) {
        holdingClients.addLast(client);
      }
    }
  }

  /** Runs the first client that can progress. The others wait for the next slice. */
  private void runBusyClient() {
    hasRunnableClient = false;
    for (int count = busyClients.size(); count > 0 && !hasRunnableClient; count--) {
      ClientReports client = busyClients.removeFirst();
      hasRunnableClient = client.runStep();
      client.isListedAsBusy = client.isBusy();
      if (client.isListedAsBusy) {
        busyClients.addLast(client);
      }
    }
  }

  private void checkTimers() {
    if (!feedDeadlinesNs.isEmpty()) {
      feedDeadlinesNs.keySet().removeIf(partition -> events.isFeedAvailable(partition, cycleNs));
    }
    releaseAnswers();
    hasRunnableClient = !busyClients.isEmpty();
    int sliceCount = Math.max(MIN_SLICE_COUNT, Math.ceilDiv(clients.size(), MAX_CLIENTS_PER_SLICE));
    sliceIndex = (sliceIndex + 1) % sliceCount;
    for (int index = sliceIndex; index < clients.size(); index += sliceCount) {
      clients.get(index).checkTimers();
      timerListener.accept(clients.get(index));
    }
  }
}
