package dev.orderpipe.workload.load;

import dev.orderpipe.client.Gateway;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.workload.generator.GeneratedRequest;
import dev.orderpipe.workload.history.Answer;
import dev.orderpipe.workload.send.GatewayGroup;
import dev.orderpipe.workload.send.RequestSource;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Sends the generated requests of one {@link GatewayGroup} on schedule, and records their answers.
 * It does not resubmit a refused request. It resubmits one with an unknown outcome until the
 * cluster answers, because the checker needs every decision that may have been made.
 *
 * <p>An unrecorded answer does not exclude that a lost attempt is still executed. Each gateway
 * therefore confirms it in turn, because a gateway's requests are applied in order.
 */
final class LoadSender implements RequestSource {
  // A tag holds the request number, a count of confirmations, and a flag for a resubmission.
  private static final int CONFIRMATION_SHIFT = 48;
  private static final long NUMBER_MASK = (1L << CONFIRMATION_SHIFT) - 1;
  private static final long RESUBMITTED_BIT = 1L << 62;

  private static final int MAX_RESUBMISSIONS_PER_INTERVAL = 1024;

  /** A sender that is behind must fill its datagrams, or their cost keeps it behind. */
  private static final int BACKLOG_REQUESTS_PER_GATEWAY = 48;

  private final LoadState state;
  private final GatewayGroup gateways;
  private final SenderRouting.Cursor routing;
  private final int maxNumbersPerCall;
  private final long startNs;
  private final GeneratedRequest generated;
  private final RequestFactory factory;
  private final Answer answer = new Answer();
  private final AtomicLong decidedCount = new AtomicLong();
  private final AtomicLong refusedCount = new AtomicLong();

  /** The tags of the next resubmissions. The history's window bounds their count. */
  private final LongArrayQueue unknownRequests = new LongArrayQueue();

  /** The latest date that a gateway knew. A new session has none until its first status. */
  private int currentDay;

  private @Nullable RefusedOrders refusedOrders;

  private long nextNumber;
  private long reconnectNumber;
  private boolean isReconnecting;
  private long unresolvedCount;
  private long resubmitTimeNs;

  LoadSender(LoadState state, GatewayGroup gateways, SenderRouting.Cursor routing, long startNs) {
    this.routing = routing;
    maxNumbersPerCall =
        routing.getSenderCount()
            * Math.max(
                MAX_REQUESTS_PER_CALL, BACKLOG_REQUESTS_PER_GATEWAY * gateways.getAll().size());
    this.state = state;
    this.gateways = gateways;
    this.startNs = startNs;
    generated = new GeneratedRequest(state.workload());
    factory = new RequestFactory(state.workload(), state.days());
    currentDay = state.days().getFirstDay();
    reconnectNumber = state.workload().getTraffic().storms().findNextReconnect(0);
  }

  /** Counts the cancel of an order that was refused as overloaded as refused too, unsent. */
  void skipCancelsOfRefusedOrders() {
    refusedOrders = new RefusedOrders();
  }

  @Override
  public boolean submitDueRequests(long nowNs) {
    if (nextNumber >= reconnectNumber) {
      reconnectGateways();
    }
    if (nowNs >= getResubmitDeadlineNs()) {
      resubmitUnknownRequests(nowNs);
    }
    if (getSendDeadlineNs(nextNumber) > nowNs) {
      return false;
    }
    long dueCount = state.schedule().countDueRequests(nowNs - startNs);
    long limit = nextNumber + maxNumbersPerCall;
    nextNumber = Math.max(nextNumber, state.history().reserveNumbers(Math.min(dueCount, limit)));
    for (long number = routing.pollNumber(nextNumber);
        number >= 0;
        number = routing.pollNumber(nextNumber)) {
      submitFirstAttempt(number, nowNs);
    }
    return nextNumber == limit;
  }

  @Override
  public void onResult(long tag, Result result, long nowNs) {
    boolean isResubmitted = (tag & RESUBMITTED_BIT) != 0;
    answer.setResult(result.getReason(), result.getSequence(), result.isDuplicate(), isResubmitted);
    answer.setPartition(result.getPartition());
    if (!result.getReason().isFromCluster()
        && (result.getOutcome() == Outcome.UNKNOWN || isResubmitted || isReconnecting)) {
      unknownRequests.addLong(tag | RESUBMITTED_BIT);
    } else if (isResubmitted
        && !answer.isRecorded()
        && result.getReason() != Reason.ID_CONFLICT
        && getConfirmationCount(tag) < gateways.getAll().size()) {
      unknownRequests.addLong(tag + (1L << CONFIRMATION_SHIFT));
    } else {
      recordAnswer(tag & NUMBER_MASK, nowNs);
    }
  }

  @Override
  public long getNextDeadlineNs() {
    return Math.min(getSendDeadlineNs(nextNumber), getResubmitDeadlineNs());
  }

  @Override
  public boolean isFinished() {
    return unresolvedCount == 0 && nextNumber == state.history().getRequestCount();
  }

  /** Thread-safe. */
  long getDecidedCount() {
    return decidedCount.get();
  }

  /** Thread-safe. */
  long getRefusedCount() {
    return refusedCount.get();
  }

  /** The requests that the old sessions leave unanswered are resubmitted. */
  private void reconnectGateways() {
    reconnectNumber = state.workload().getTraffic().storms().findNextReconnect(nextNumber);
    isReconnecting = true;
    try {
      gateways.restartAll();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      isReconnecting = false;
    }
  }

  private void submitFirstAttempt(long number, long nowNs) {
    Gateway gateway = gateways.getGateway(generated.moveTo(number).getGatewayId());
    if (!state.days().hasDays(generated)) {
      int day = gateway.getCurrentDay(generated.getAccount());
      currentDay = day == Request.UNDATED ? currentDay : day;
      state.days().assignDays(generated, currentDay);
    }
    unresolvedCount++;
    Reason refusal =
        refusedOrders != null && refusedOrders.isCancelOfRefusedOrder(generated)
            ? Reason.OVERLOADED
            : submitGenerated(gateway, number);
    if (refusal != null) {
      answer.setRefusal(refusal);
      recordAnswer(number, nowNs);
    }
  }

  private void resubmitUnknownRequests(long nowNs) {
    resubmitTimeNs = nowNs + BulkRequests.RETRY_INTERVAL_NS;
    Gateway availableGateway = gateways.selectGateway();
    List<Gateway> allGateways = gateways.getAll();
    for (int count = 0;
        count < MAX_RESUBMISSIONS_PER_INTERVAL && !unknownRequests.isEmpty();
        count++) {
      long tag = unknownRequests.removeLong();
      if (generated.moveTo(tag & NUMBER_MASK).getType() == RecordType.REFERENCE_PRICE) {
        throw new UncheckedIOException(
            new IOException(generated + " has no answer and no ID, so the run cannot be checked"));
      }
      int index = getConfirmationCount(tag) - 1;
      // A fenced session executes nothing more, so any gateway may confirm for it.
      Gateway gateway =
          index < 0 || allGateways.get(index).isFenced()
              ? availableGateway
              : allGateways.get(index);
      if (submitGenerated(gateway, tag) != null) {
        unknownRequests.addLong(tag);
        return;
      }
    }
  }

  private @Nullable Reason submitGenerated(Gateway gateway, long tag) {
    Request request = factory.createRequest(generated);
    if (generated.getType() == RecordType.REFERENCE_PRICE) {
      request.setPartition(gateway.getPartition(generated.getAccount()));
    }
    return gateway.submit(request, tag);
  }

  private static int getConfirmationCount(long tag) {
    return (int) ((tag & ~RESUBMITTED_BIT) >>> CONFIRMATION_SHIFT);
  }

  private void recordAnswer(long number, long nowNs) {
    unresolvedCount--;
    state.history().recordAnswer(number, answer.setTimeNs(nowNs - startNs));
    Reason reason = answer.getReason();
    if (reason == Reason.OVERLOADED && refusedOrders != null) {
      refusedOrders.recordRefusal(
          generated.getNumber() == number ? generated : generated.moveTo(number));
    }
    if (reason.outcome() != Outcome.UNKNOWN) {
      AtomicLong count = reason.hasSequence() ? decidedCount : refusedCount;
      count.setRelease(count.getPlain() + 1);
    }
  }

  private long getSendDeadlineNs(long number) {
    return number < state.schedule().getRequestCount()
        ? startNs + state.schedule().getSendTimeNs(number)
        : Long.MAX_VALUE;
  }

  private long getResubmitDeadlineNs() {
    return unknownRequests.isEmpty() ? Long.MAX_VALUE : resubmitTimeNs;
  }
}
