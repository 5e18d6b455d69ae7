package dev.orderpipe.simulator.site;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.client.DataLoss;
import dev.orderpipe.client.Gateway;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.io.Agent;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** A gateway that sends deposits, withdrawals and orders, and keeps what it was told about each. */
final class RecordingGateway implements Agent {
  private static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int TYPE_COUNT = 3;

  /** By request number, without those of {@link #resendRequests}. */
  final Map<Long, Result> decisions = new TreeMap<>();

  final Map<Long, Long> historyIds = new HashMap<>();
  final List<DataLoss> losses = new ArrayList<>();
  final SimulatedProcess process;
  final Gateway gateway;

  /** The requests that got no decision. */
  int failureCount;

  private final Simulation simulation;
  private final int gatewayId;
  private final Map<Long, Result> retryResults = new HashMap<>();
  private long requestCount;
  private long nextRequestNs;

  RecordingGateway(Simulation simulation, ClusterConfig config, Key nodeKey, int gatewayId)
      throws IOException {
    this.simulation = simulation;
    this.gatewayId = gatewayId;
    process = simulation.createProcess("gateway-" + gatewayId);
    gateway =
        new Gateway(
            process,
            new ClusterAccess(config, gatewayId, nodeKey.deriveClientKey(gatewayId)),
            GatewaySettings.DEFAULT,
            this::recordResult);
    gateway.setDataLossHandler(losses::add);
    process.start(this);
  }

  static boolean isDeposit(long number) {
    return number % TYPE_COUNT == 0;
  }

  String formatId(long number) {
    return gatewayId + "-" + number;
  }

  Request createRequest(long number) {
    return switch ((int) (number % TYPE_COUNT)) {
      case 0 -> new Request().setDeposit(gatewayId, formatId(number), 100);
      case 1 -> new Request().setWithdrawal(gatewayId, formatId(number), number % 120 + 1);
      default -> new Request().setOrder(gatewayId, formatId(number), "IBM", Side.BUY, 1, 30);
    };
  }

  void stopRequests() {
    nextRequestNs = Long.MAX_VALUE;
  }

  /** Returns the cluster's answers by request number. */
  Map<Long, Result> resendRequests(Collection<Long> numbers) {
    retryResults.clear();
    for (long number : numbers) {
      assertThat(gateway.submit(createRequest(number), -number)).isNull();
      process.wakeUp();
      assertThat(
              simulation.runUntil(() -> retryResults.containsKey(number), Duration.ofSeconds(10)))
          .isTrue();
    }
    return new TreeMap<>(retryResults);
  }

  @Override
  public int doWork(long nowNs) {
    if (nowNs >= nextRequestNs) {
      nextRequestNs = nowNs + INTERVAL_NS;
      requestCount++;
      failureCount += gateway.submit(createRequest(requestCount), requestCount) == null ? 0 : 1;
    }
    return gateway.doWork(nowNs);
  }

  @Override
  public long getNextDeadlineNs() {
    return Math.min(nextRequestNs, gateway.getNextDeadlineNs());
  }

  private void recordResult(long tag, Result result) {
    if (tag < 0) {
      retryResults.put(-tag, result.copy());
    } else if (result.getOutcome().isDecision()) {
      decisions.put(tag, result.copy());
      historyIds.put(tag, gateway.getHistoryId(0, result.getSequence()));
    } else {
      failureCount++;
    }
  }
}
