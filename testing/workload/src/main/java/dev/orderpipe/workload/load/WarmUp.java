package dev.orderpipe.workload.load;

import dev.orderpipe.client.Gateway;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.workload.generator.ArrivalSchedule;
import dev.orderpipe.workload.generator.Bursts;
import dev.orderpipe.workload.generator.Phase;
import dev.orderpipe.workload.send.GatewayLoop;
import dev.orderpipe.workload.send.RequestSource;
import java.security.SecureRandom;
import java.util.List;

/**
 * Sends {@link ScratchTraffic}, so that the nodes and this process compile their request path
 * before real traffic needs it.
 */
public final class WarmUp implements RequestSource {
  /** Each request stays in the order stage's index, within the memory limit of an idle node. */
  private static final int RATE = 50_000;

  /** As large as the bursts of the standard traffic at full rate, so that datagrams fill up. */
  private static final Bursts BURSTS = new Bursts(100, 1, 32);

  /** Slows the traffic down to what the cluster carries, so that other clients are not delayed. */
  private static final int MAX_PENDING_REQUESTS = 2048;

  private final List<Gateway> gateways;
  private final ScratchTraffic traffic;
  private final ArrivalSchedule schedule;
  private final long startNs;
  private final long endNs;
  private long submittedCount;
  private int pendingCount;
  private long decidedCount;
  private boolean isEnding;
  private boolean isExhausted;

  private WarmUp(List<Gateway> gateways, long startNs, int seconds) {
    this.gateways = gateways;
    this.startNs = startNs;
    long seed = new SecureRandom().nextLong();
    traffic = new ScratchTraffic(seed, gateways.size());
    schedule = new ArrivalSchedule(seed, List.of(new Phase(RATE, seconds)), BURSTS);
    endNs = getSendTimeNs(Long.MAX_VALUE);
  }

  /** Sends through the gateways of {@code loop}, and returns the number of decided requests. */
  public static long sendRequests(GatewayLoop loop, int seconds) {
    WarmUp warmUp = new WarmUp(loop.getGateways().getAll(), loop.selectStartTimeNs(), seconds);
    loop.startInBackground(warmUp);
    loop.awaitBackgroundRun();
    return warmUp.decidedCount;
  }

  @Override
  public boolean submitDueRequests(long nowNs) {
    if (!isEnding && nowNs >= endNs) {
      isEnding = true;
      traffic.endTrading();
    }
    while (nowNs >= getNextDeadlineNs()) {
      Request request = traffic.createNextRequest();
      submittedCount++;
      if (request == null) {
        isExhausted = true;
      } else if (gateways.get(traffic.getGatewayIndex()).submit(request, 0) == null) {
        pendingCount++;
      }
    }
    return false;
  }

  @Override
  public void onResult(long tag, Result result, long nowNs) {
    pendingCount--;
    decidedCount += result.getReason().outcome().isDecision() ? 1 : 0;
  }

  @Override
  public long getNextDeadlineNs() {
    return isExhausted || pendingCount == MAX_PENDING_REQUESTS
        ? Long.MAX_VALUE
        : getSendTimeNs(submittedCount);
  }

  @Override
  public boolean isFinished() {
    return isExhausted && pendingCount == 0;
  }

  /** Requests beyond the schedule are due at its end. */
  private long getSendTimeNs(long number) {
    return startNs + schedule.getSendTimeNs(Math.min(number, schedule.getRequestCount() - 1));
  }
}
