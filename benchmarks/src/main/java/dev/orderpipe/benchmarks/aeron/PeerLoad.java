package dev.orderpipe.benchmarks.aeron;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.workload.generator.ArrivalSchedule;
import dev.orderpipe.workload.generator.GeneratedRequest;
import dev.orderpipe.workload.generator.Range;
import dev.orderpipe.workload.generator.Workload;
import dev.orderpipe.workload.history.Answer;
import dev.orderpipe.workload.history.History;
import dev.orderpipe.workload.latency.LatencyRecorder;
import dev.orderpipe.workload.load.LoadPlan;
import io.aeron.cluster.client.EgressListener;
import io.aeron.logbuffer.Header;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.IdleStrategy;

/** Sends the requests of {@code orderpipe bench}, on its schedule, to the peer cluster. */
final class PeerLoad implements EgressListener {
  private static final int MAX_REQUESTS_PER_CYCLE = 1024;
  private static final long RECORDING_INTERVAL_NS = 1_000_000;

  private final LoadPlan plan;
  private final ArrivalSchedule schedule;
  private final History history;
  private final GeneratedRequest request;
  private final Answer answer = new Answer().setResult(Reason.OK, 0, false, false);
  private long startNs;
  private long nextNumber;
  private long leaderEventCount;

  PeerLoad(LoadPlan plan) {
    this.plan = plan;
    schedule = plan.createSchedule();
    history = plan.createHistory();
    Range gateways = new Range(1, ClusterConfig.DEFAULT_GATEWAY_COUNT);
    Range accounts = new Range(1, RiskService.ACCOUNT_COUNT);
    request = new GeneratedRequest(new Workload(plan.seed(), plan.traffic(), gateways, accounts));
  }

  /** Sends on a new thread and records on this one, so that recording delays no request. */
  void runLoad(PeerSessions sessions, IdleStrategy idleStrategy, LatencyRecorder recorder) {
    CompletableFuture<?> sending =
        CompletableFuture.runAsync(() -> sendLoad(sessions, idleStrategy));
    Answer recorded = new Answer();
    for (long number = 0; number < schedule.getRequestCount(); number++) {
      while (!history.hasAnswer(number) && !sending.isDone()) {
        LockSupport.parkNanos(RECORDING_INTERVAL_NS);
      }
      if (history.hasAnswer(number)) {
        history.readAnswer(number, recorded);
        recorder.recordDecided(schedule.getSendTimeNs(number), recorded.getTimeNs());
      } else {
        recorder.recordUnanswered(schedule.getSendTimeNs(number));
      }
      history.releaseNumbers(number + 1);
    }
    sending.join();
  }

  long getLeaderChangeCount(int sessionCount) {
    return Math.ceilDiv(leaderEventCount, sessionCount);
  }

  @Override
  public void onMessage(
      long sessionId, long timestamp, DirectBuffer reply, int offset, int length, Header header) {
    long number = reply.getLong(offset + Messages.NUMBER_OFFSET);
    if (!history.hasAnswer(number)) {
      history.recordAnswer(number, answer.setTimeNs(System.nanoTime() - startNs));
    }
  }

  /** The peer loses requests in a failover. Sending them again may apply some of them twice. */
  @Override
  public void onNewLeader(long sessionId, long termId, int leaderMemberId, String endpoints) {
    leaderEventCount++;
    nextNumber = history.getReleasedCount();
  }

  /** Ends at the latest one timeout after the last request is due. */
  private void sendLoad(PeerSessions sessions, IdleStrategy idleStrategy) {
    long endNs = schedule.getSendTimeNs(schedule.getRequestCount() - 1) + plan.timeout().toNanos();
    long tickNs = plan.tick().toNanos();
    startNs = System.nanoTime();
    for (long nowNs = 0;
        !history.isComplete() && nowNs < endNs;
        nowNs = System.nanoTime() - startNs) {
      idleStrategy.idle(sendDueRequests(sessions, nowNs - nowNs % tickNs) + sessions.pollReplies());
    }
  }

  private int sendDueRequests(PeerSessions sessions, long nowNs) {
    long firstNumber = nextNumber;
    long limit =
        sessions.agreeOnLeader() ? history.reserveNumbers(nextNumber + MAX_REQUESTS_PER_CYCLE) : 0;
    while (nextNumber < limit
        && schedule.getSendTimeNs(nextNumber) <= nowNs
        && (history.hasAnswer(nextNumber)
            || sessions.trySend(nextNumber, request.moveTo(nextNumber)))) {
      nextNumber++;
    }
    return (int) (nextNumber - firstNumber);
  }
}
