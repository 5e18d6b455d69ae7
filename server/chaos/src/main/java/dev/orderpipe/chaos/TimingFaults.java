package dev.orderpipe.chaos;

import static java.util.Objects.requireNonNull;

import dev.orderpipe.chaos.fault.FaultSwitches;
import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.client.GatewayClient;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.TradingCalendar;
import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.protocol.config.NodeConfig;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;

/** Scenarios in which the leader's machine stays alive, but is slow or has a wrong clock. */
final class TimingFaults {
  private TimingFaults() {}

  /** Leadership must leave the machine, and {@code status} must name it. */
  static void slowLeaderMachine(
      ScenarioContext context, FaultSwitches.Timing fault, int milliseconds) throws IOException {
    context.awaitStatus("no slow machine", status -> !hasWarning(status, "slow machine"));
    NodeConfig leader = context.awaitLeader();
    setMachineTiming(context, leader, fault, Duration.ofMillis(milliseconds));
    context.measureWait(
        "handover",
        status -> status.findLeader(0).filter(other -> !other.equals(leader)).isPresent());
    context.awaitStatus("a warning", status -> hasWarning(status, "slow machine: " + leader.id()));
    context.holdFault();
    setMachineTiming(context, leader, fault, Duration.ZERO);
  }

  /** P13: while the leader's clock is ahead, the date and the time of an end of day stay true. */
  static void advanceLeaderClock(ScenarioContext context) throws IOException {
    NodeConfig leader = context.awaitLeader();
    setMachineTiming(context, leader, FaultSwitches.Timing.CLOCK_ERROR, Duration.ofDays(2));
    context.awaitStatus(
        "a warning", status -> hasWarning(status, "clock off by over 1 s: " + leader.id()));
    ClusterAccess access = ClusterAccess.readOperator(context.getCluster().directory().path());
    try (GatewayClient client = GatewayClient.connect(access, GatewaySettings.DEFAULT)) {
      int number = requireNonNull(client.getCalendar(0)).getEndOfDayCount() + 1;
      client
          .submit(new Request().setEndOfDay(number, "chaos", "wrong clock").setPartition(0))
          .join();
      TradingCalendar calendar =
          context.awaitValue(
              "the end of day",
              () -> requireNonNull(client.getCalendar(0)),
              next -> next.getEndOfDayCount() == number);
      Instant now = Instant.now();
      Promises.checkPromise(
          !requireNonNull(calendar.getLastEndOfDayTime()).isAfter(now)
              && calendar.getCurrentDay() <= calendar.findDay(now),
          "the calendar follows the true time: " + calendar);
    }
    context.holdFault();
    setMachineTiming(context, leader, FaultSwitches.Timing.CLOCK_ERROR, Duration.ZERO);
  }

  private static void setMachineTiming(
      ScenarioContext context, NodeConfig sequencer, FaultSwitches.Timing fault, Duration duration)
      throws IOException {
    for (NodeConfig node : context.getMachine(sequencer.id().replicaIndex())) {
      context.getFaults().getSwitches(node).setTiming(fault, duration);
    }
  }

  private static boolean hasWarning(ClusterStatus status, String text) {
    return status.listWarnings().stream().anyMatch(warning -> warning.contains(text));
  }
}
