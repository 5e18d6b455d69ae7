package dev.orderpipe.simulator;

import static java.util.Objects.requireNonNull;

import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.client.TradingCalendar;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.TradingDays;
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
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * P13. One sequencer's clock at a time jumps by up to a year, while leaders fail, and nothing may
 * change. Then two clocks jump a week ahead and return, no two agree across a boundary, and all
 * reach the date that the jump has used. The load continues throughout.
 */
final class ClockScenario implements Scenario {
  private static final Logger LOG = LoggerFactory.getLogger(ClockScenario.class);

  /** Eight hours after the start of every simulation. */
  private static final EndOfDaySchedule SCHEDULE =
      new EndOfDaySchedule(LocalTime.of(17, 0), ZoneOffset.UTC);

  private static final Duration WEEK = Duration.ofDays(7);

  /** Exceeds the time after which the leader stops waiting for two clocks that agree. */
  private static final Duration REACTION_TIME = Duration.ofSeconds(7);

  private static final int JUMP_COUNT = 3;
  private static final int MAX_ERROR_HOURS = 365 * 24;

  @Override
  public SimulatedCluster createCluster(Simulation simulation) throws IOException {
    RandomGenerator random = simulation.createRandom();
    SimulatedCluster cluster =
        new SimulatedCluster(
            simulation,
            ClusterSpec.createWithSchedule(SCHEDULE)
                .withIdReuse(/* newUndatedIdCapacity= */ 100_000),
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
    setClocks(members, Duration.ZERO);
    expectCalendar(cluster, /* currentDays= */ 0, /* latestDays= */ 0, /* endOfDayCount= */ 0);

    setClocks(members.subList(1, members.size()), WEEK);
    expectCalendar(cluster, /* currentDays= */ 7, /* latestDays= */ 7, /* endOfDayCount= */ 1);
    setClocks(members, Duration.ZERO);
    expectCalendar(cluster, /* currentDays= */ 0, /* latestDays= */ 0, /* endOfDayCount= */ 1);

    for (int replicaIndex = 0; replicaIndex < members.size(); replicaIndex++) {
      setClocks(List.of(members.get(replicaIndex)), Duration.ofHours(9 + replicaIndex));
    }
    expectCalendar(cluster, /* currentDays= */ 0, /* latestDays= */ 1, /* endOfDayCount= */ 1);
    setClocks(members, Duration.ofHours(9));
    expectCalendar(cluster, /* currentDays= */ 1, /* latestDays= */ 1, /* endOfDayCount= */ 2);

    setClocks(members, WEEK);
    expectCalendar(cluster, /* currentDays= */ 7, /* latestDays= */ 7, /* endOfDayCount= */ 3);
  }

  private static void skewClock(SimulatedNode member, RandomGenerator random) {
    Duration error = Duration.ofHours(random.nextInt(-MAX_ERROR_HOURS, MAX_ERROR_HOURS));
    LOG.info("FAULT clock error of {}: {}", error, member);
    member.getProcess().setClockSkew(error, /* rate= */ 1);
  }

  private static void setClocks(List<SimulatedNode> members, Duration offset) {
    members.forEach(member -> member.getProcess().setClockSkew(offset, /* rate= */ 1));
  }

  /** The days count from the date on which the simulation starts. */
  private static void expectCalendar(
      SimulatedCluster cluster, int currentDays, int latestDays, int endOfDayCount) {
    cluster.getSimulation().runFor(REACTION_TIME);
    long trueMicros = cluster.getProber().getProcess().getClock().getEpochMicros();
    int firstDay = (int) TimeUnit.MICROSECONDS.toDays(trueMicros);
    int currentDay = TradingDays.fromEpochDay(firstDay + currentDays);
    int latestDay = TradingDays.fromEpochDay(firstDay + latestDays);
    TradingCalendar calendar = requireNonNull(cluster.getProber().getCalendar(0));
    if (calendar.getCurrentDay() != currentDay
        || calendar.getLatestDay() != latestDay
        || calendar.getEndOfDayCount() != endOfDayCount) {
      throw new CheckFailure(
          ClockScenario.class,
          "expected currentDay %d, latestDay %d and endOfDayCount %d, but the calendar is %s"
              .formatted(currentDay, latestDay, endOfDayCount, calendar));
    }
  }
}
