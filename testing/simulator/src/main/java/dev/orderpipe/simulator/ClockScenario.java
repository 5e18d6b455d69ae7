package dev.orderpipe.simulator;

import static java.util.Objects.requireNonNull;

import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.client.TradingCalendar;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.EndOfDaySchedule;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.check.CheckFailure;
import dev.orderpipe.simulator.cluster.ClusterSpec;
import dev.orderpipe.simulator.cluster.Draws;
import dev.orderpipe.simulator.cluster.ProgressChecker;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.cluster.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * P13. One sequencer's clock at a time jumps by up to a year, while leaders fail. The day must stay
 * as it is, and close exactly once when all clocks pass the scheduled time.
 */
final class ClockScenario implements Scenario {
  private static final Logger LOG = LoggerFactory.getLogger(ClockScenario.class);

  /** Eight hours after the start of every simulation. */
  private static final EndOfDaySchedule SCHEDULE =
      new EndOfDaySchedule(LocalTime.of(17, 0), ZoneOffset.UTC);

  private static final int JUMP_COUNT = 3;
  private static final int MAX_ERROR_HOURS = 365 * 24;

  @Override
  public SimulatedCluster createCluster(Simulation simulation) throws IOException {
    RandomGenerator random = simulation.createRandom();
    SimulatedCluster cluster =
        new SimulatedCluster(
            simulation,
            ClusterSpec.createWithSchedule(SCHEDULE),
            GatewaySettings.DEFAULT,
            Scenario.drawLoadPlan(random, /* rate= */ 50));
    skewClock(Draws.drawElement(random, cluster.getGroup(0, Role.SEQUENCER)), random);
    return cluster;
  }

  @Override
  public void injectFaults(SimulatedCluster cluster) {
    Simulation simulation = cluster.getSimulation();
    RandomGenerator random = simulation.createRandom();
    ProgressChecker progress = new ProgressChecker(cluster);
    List<SimulatedNode> members = cluster.getGroup(0, Role.SEQUENCER);
    for (int i = 0; i < JUMP_COUNT; i++) {
      progress.awaitFullMembership();
      setClocks(members, Duration.ZERO);
      skewClock(
          random.nextInt(3) == 0
              ? Draws.drawElement(random, members)
              : cluster.findLeader(0).orElseThrow(),
          random);
      if (random.nextBoolean()) {
        Draws.drawElement(random, members).crash();
      }
      simulation.runFor(Duration.ofMillis(random.nextInt(500, 5000)));
      members.forEach(SimulatedNode::startIfDown);
    }
    expectDay(cluster, Duration.ZERO, 1);
    expectDay(cluster, Duration.ofHours(9), 2);
    expectDay(cluster, Duration.ZERO, 2);
  }

  private static void skewClock(SimulatedNode member, RandomGenerator random) {
    Duration error = Duration.ofHours(random.nextInt(-MAX_ERROR_HOURS, MAX_ERROR_HOURS));
    LOG.info("FAULT clock error of {}: {}", error, member);
    member.getProcess().setClockSkew(error, /* rate= */ 1);
  }

  private static void setClocks(List<SimulatedNode> members, Duration offset) {
    members.forEach(member -> member.getProcess().setClockSkew(offset, /* rate= */ 1));
  }

  /** Sets all clocks, and checks that {@code expectedDay} is open and began within this run. */
  private static void expectDay(SimulatedCluster cluster, Duration clockOffset, int expectedDay) {
    setClocks(cluster.getGroup(0, Role.SEQUENCER), clockOffset);
    cluster.getSimulation().runFor(Duration.ofSeconds(4));
    Instant now =
        Instant.EPOCH
            .plus(cluster.getProber().getProcess().getClock().getEpochMicros(), ChronoUnit.MICROS)
            .plus(clockOffset);
    TradingCalendar calendar = requireNonNull(cluster.getProber().getCalendar(0));
    if (calendar.currentDay() != expectedDay
        || !calendar.isStartConfirmed()
        || calendar.currentDayStart().isAfter(now)
        || calendar
            .currentDayStart()
            .isBefore(now.minusNanos(cluster.getSimulation().getNowNs()))) {
      throw new CheckFailure(
          ClockScenario.class,
          "expected day %d at %s, but the calendar is %s".formatted(expectedDay, now, calendar));
    }
  }
}
