package dev.orderpipe.workload.load;

import dev.orderpipe.client.Gateway;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.workload.generator.GeneratedRequest;
import dev.orderpipe.workload.history.Answer;
import dev.orderpipe.workload.send.GatewayGroup;
import dev.orderpipe.workload.send.RequestSource;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayQueue;

/**
 * Sends the generated requests of one {@link GatewayGroup} on schedule, and records their answers.
 * It does not resubmit a refused request. It resubmits one with an unknown outcome until the
 * cluster answers, because the checker needs every decision that may have been made.
 */
final class LoadSender implements RequestSource {
  /** A tag is the request number, with this bit set on a resubmission. */
  private static final long RESUBMITTED_BIT = 1L << 62;

  private static final int MAX_RESUBMISSIONS_PER_INTERVAL = 1024;

  private final LoadState state;
  private final GatewayGroup gateways;
  private final long startNs;
  private final GeneratedRequest generated;
  private final RequestFactory factory;
  private final Answer answer = new Answer();
  private final AtomicLong decidedCount = new AtomicLong();
  private final AtomicLong refusedCount = new AtomicLong();

  /** Pairs of request number and trading day. The history's window bounds their count. */
  private final LongArrayQueue unknownRequests = new LongArrayQueue();

  /** The trading day of each unresolved resubmission, by request number. */
  private final Long2LongHashMap resubmittedDays = new Long2LongHashMap(Long.MIN_VALUE);

  private long nextNumber;
  private long reconnectNumber;
  private boolean isReconnecting;
  private long unresolvedCount;
  private long resubmitTimeNs;

  LoadSender(LoadState state, GatewayGroup gateways, long startNs) {
    this.state = state;
    this.gateways = gateways;
    this.startNs = startNs;
    generated = new GeneratedRequest(state.workload());
    factory = new RequestFactory(state.workload());
    reconnectNumber = state.workload().getTraffic().storms().findNextReconnect(0);
  }

  @Override
  public boolean submitDueRequests(long nowNs) {
    if (nextNumber >= reconnectNumber) {
      reconnectGateways();
    }
    if (nowNs >= getResubmitDeadlineNs()) {
      resubmitUnknownRequests(nowNs);
    }
    long limit = nextNumber + MAX_REQUESTS_PER_CALL;
    long dueCount = countDueRequests(limit, nowNs);
    if (dueCount > nextNumber) {
      for (long end = state.history().reserveNumbers(dueCount); nextNumber < end; nextNumber++) {
        Gateway gateway = gateways.findGateway(generated.moveTo(nextNumber).getGatewayId());
        if (gateway != null) {
          submitFirstAttempt(gateway, nowNs);
        }
      }
    }
    return nextNumber == limit;
  }

  @Override
  public void onResult(long tag, Result reportedResult, long nowNs) {
    // The checker needs each day's decision, and the model knows that the next day may differ.
    Result result = reportedResult;
    long number = tag & ~RESUBMITTED_BIT;
    boolean resubmitted = number != tag;
    boolean isFinal =
        switch (result.getOutcome()) {
          case ACCEPTED, REJECTED -> true;
          case REFUSED -> !resubmitted && !isReconnecting;
          case UNKNOWN -> result.getReason().isFromCluster();
        };
    if (isFinal) {
      answer.setResult(result.getReason(), result.getSequence(), result.isDuplicate(), resubmitted);
      if (resubmitted && -resubmittedDays.remove(number) == result.getTradingDay() - 1) {
        answer.markAsOfNextDay();
      }
      if (reportedResult.getReason() == Reason.DAY_CHANGED) {
        answer.markAsDayChange();
      }
      recordAnswer(number, Math.abs(result.getTradingDay()), nowNs);
    } else {
      addUnknownRequest(number, result.getTradingDay());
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

  /** Searches the schedule, whose evaluation for each request would cost a tenth of sending it. */
  private long countDueRequests(long limit, long nowNs) {
    long low = nextNumber;
    for (long high = getSendDeadlineNs(low) <= nowNs ? limit : low; low < high; ) {
      long middle = (low + high) >>> 1;
      if (getSendDeadlineNs(middle) <= nowNs) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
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

  private void submitFirstAttempt(Gateway gateway, long nowNs) {
    int day = Request.CURRENT_TRADING_DAY;
    int repeatableIndex = generated.isUndated() ? -1 : generated.getRepeatableIndex();
    if (repeatableIndex >= 0) {
      day =
          state.fixTradingDay(
              repeatableIndex, gateways.getTradingDay(gateway, generated.getAccount()));
    }
    unresolvedCount++;
    Reason refusal =
        gateway.submit(factory.createRequest(generated).setTradingDay(day), nextNumber);
    if (refusal != null) {
      answer.setRefusal(refusal);
      recordAnswer(
          nextNumber,
          repeatableIndex >= 0 ? day : gateways.getTradingDay(gateway, generated.getAccount()),
          nowNs);
    }
  }

  private void resubmitUnknownRequests(long nowNs) {
    resubmitTimeNs = nowNs + BulkRequests.RETRY_INTERVAL_NS;
    Gateway gateway = gateways.selectGateway();
    for (int count = 0;
        count < MAX_RESUBMISSIONS_PER_INTERVAL && !unknownRequests.isEmpty();
        count++) {
      long number = unknownRequests.removeLong();
      int tradingDay = (int) unknownRequests.removeLong();
      Request request = factory.createRequest(generated.moveTo(number)).setTradingDay(tradingDay);
      if (gateway.submit(request, number | RESUBMITTED_BIT) != null) {
        addUnknownRequest(number, tradingDay);
        return;
      }
    }
  }

  private void addUnknownRequest(long number, int tradingDay) {
    unknownRequests.addLong(number);
    unknownRequests.addLong(tradingDay);
    resubmittedDays.put(number, tradingDay);
  }

  private void recordAnswer(long number, int tradingDay, long nowNs) {
    unresolvedCount--;
    state.history().recordAnswer(number, answer.setTimes(tradingDay, nowNs - startNs));
    Reason reason = answer.getReason();
    if (reason != Reason.DAY_EXPIRED) {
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
