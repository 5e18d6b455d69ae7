package dev.orderpipe.simulator.cluster;

import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.client.Gateway;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.client.TradingCalendar;
import dev.orderpipe.io.Agent;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulator.check.DelayChecker;
import dev.orderpipe.simulator.check.PartitionCheckers;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A client that queries accounts at a fixed rate, and passes the answers to checkers. */
public final class Prober implements Agent {
  private static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

  private final Request request = new Request();
  private final DelayChecker delayChecker = new DelayChecker();
  private final SimulatedProcess process;
  private final List<PartitionCheckers> checkers;
  private final Gateway gateway;
  private final long accountCount;
  private long nextQueryNs;

  public Prober(SimulatedProcess process, ClusterAccess access, List<PartitionCheckers> checkers)
      throws IOException {
    this.process = process;
    this.checkers = checkers;
    accountCount = access.config().accountCount();
    gateway = new Gateway(process, access, GatewaySettings.DEFAULT, this::checkResult);
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  public DelayChecker getDelayChecker() {
    return delayChecker;
  }

  public boolean isAvailable() {
    return gateway.isAvailable();
  }

  public @Nullable TradingCalendar getCalendar(int partition) {
    return gateway.getCalendar(partition);
  }

  /** Makes one attempt, which may be refused or lost. */
  public void expireOrders(int partition) {
    TradingCalendar calendar = gateway.getCalendar(partition);
    int number = calendar == null ? 1 : calendar.getEndOfDayCount() + 1;
    submitRequest(
        request.setEndOfDay(number, "simulator", "fault schedule").setPartition(partition));
    process.wakeUp();
  }

  public void stopQueries() {
    nextQueryNs = Long.MAX_VALUE;
  }

  @Override
  public int doWork(long nowNs) {
    if (nowNs >= nextQueryNs) {
      nextQueryNs = nowNs + INTERVAL_NS;
      submitRequest(request.setAccountQuery(process.getRandom().nextLong(accountCount) + 1));
    }
    return gateway.doWork(nowNs);
  }

  @Override
  public long getNextDeadlineNs() {
    return Math.min(nextQueryNs, gateway.getNextDeadlineNs());
  }

  private void submitRequest(Request content) {
    Reason refusal = gateway.submit(content, process.getClock().getMonotonicNs());
    if (refusal != null) {
      delayChecker.checkRefusal(refusal);
    }
  }

  private void checkResult(long submitNs, Result result) {
    delayChecker.checkResult(
        result, Duration.ofNanos(process.getClock().getMonotonicNs() - submitNs));
    checkers.get(result.getPartition()).getConfirmationChecker().checkAnswer(result.getSequence());
  }
}
