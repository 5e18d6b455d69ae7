package dev.orderpipe.simulator.trading;

import dev.orderpipe.client.Gateway;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.io.Agent;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulator.cluster.Draws;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Sends {@link RequestDraws} to a cluster, whose {@link RequestChecker}s check the decisions. */
public final class BrokerClient implements Agent {
  private static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int MAX_BURST_SIZE = 16;

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final RequestDraws requests;
  private final Gateway gateway;
  private long nextSendNs;

  public BrokerClient(SimulatedProcess process, SimulatedCluster cluster) {
    this.cluster = cluster;
    random = process.getRandom();
    long accountCount = cluster.getConfig().accountCount();
    requests = new RequestDraws(random, List.of(1L, accountCount, accountCount + 1));
    try {
      gateway =
          new Gateway(
              process,
              cluster.createAccess(Principals.OPERATOR),
              GatewaySettings.DEFAULT,
              (_, _) -> {});
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void stopRequests() {
    nextSendNs = Long.MAX_VALUE;
  }

  @Override
  public int doWork(long nowNs) {
    if (nowNs >= nextSendNs) {
      nextSendNs = nowNs + INTERVAL_NS;
      for (int count = Draws.drawLogUniform(random, 1, MAX_BURST_SIZE); count > 0; count--) {
        gateway.submit(requests.drawRequest(this::describePartition), /* tag= */ 0);
      }
    }
    return gateway.doWork(nowNs);
  }

  @Override
  public long getNextDeadlineNs() {
    return Math.min(nextSendNs, gateway.getNextDeadlineNs());
  }

  private RequestDraws.Partition describePartition(long account) {
    int index = gateway.getPartition(account);
    return new RequestDraws.Partition(
        index,
        cluster.getCheckers().get(index).getRequestChecker(),
        TradingDays.toEpochDay(gateway.getTradingDay(index)));
  }
}
