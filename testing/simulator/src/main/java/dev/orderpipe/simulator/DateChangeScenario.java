package dev.orderpipe.simulator;

import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.client.TradingCalendar;
import dev.orderpipe.protocol.config.EndOfDaySchedule;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.cluster.ClusterSpec;
import dev.orderpipe.simulator.cluster.Draws;
import dev.orderpipe.simulator.cluster.ProgressChecker;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.fault.FaultSchedules;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * P2 across dates. All clocks step over several boundaries, and sometimes back, while IDs are
 * reused, the permanent index fills, operators expire orders, and nodes fail.
 */
final class DateChangeScenario implements Scenario {
  private static final Logger LOG = LoggerFactory.getLogger(DateChangeScenario.class);

  static final EndOfDaySchedule SCHEDULE =
      new EndOfDaySchedule(LocalTime.of(17, 0), ZoneOffset.UTC);
  private static final int MAX_STEP_COUNT = 6;

  /** Exceeds the time for which two clocks must agree on a step. */
  private static final Duration STEP_INTERVAL = Duration.ofSeconds(4);

  @Override
  public SimulatedCluster createCluster(Simulation simulation) throws IOException {
    RandomGenerator random = simulation.createRandom();
    ClusterSpec spec = ClusterSpec.drawTiny(random, random.nextBoolean() ? SCHEDULE : null);
    return new SimulatedCluster(
        simulation,
        spec.withIdReuse(Draws.drawLogUniform(random, 200, 20_000)),
        GatewaySettings.DEFAULT.withRequestTimeout(
            Duration.ofMillis(Draws.drawLogUniform(random, 50, 10_000))),
        Scenario.drawLoadPlan(random, Draws.drawLogUniform(random, 50, 300)));
  }

  @Override
  public void injectFaults(SimulatedCluster cluster) {
    Simulation simulation = cluster.getSimulation();
    RandomGenerator random = simulation.createRandom();
    new ProgressChecker(cluster)
        .awaitCondition(
            "the prober has a calendar",
            () -> cluster.getProber().getCalendar(0) != null,
            STEP_INTERVAL);
    for (int count = random.nextInt(3, MAX_STEP_COUNT + 1); count > 0; count--) {
      Duration step = drawStep(cluster, random);
      LOG.info("FAULT all clocks step by {}", step);
      simulation.stepWallClocks(step);
      if (random.nextInt(3) == 0) {
        FaultSchedules.runRandomFaults(cluster);
      } else {
        simulation.runFor(STEP_INTERVAL);
      }
      if (random.nextInt(3) == 0) {
        cluster.getProber().expireOrders(random.nextInt(cluster.getConfig().getPartitionCount()));
      }
      simulation.runFor(Duration.ofMillis(random.nextInt(1000)));
    }
  }

  private static Duration drawStep(SimulatedCluster cluster, RandomGenerator random) {
    TradingCalendar calendar = Objects.requireNonNull(cluster.getProber().getCalendar(0));
    Instant now =
        Instant.EPOCH.plus(
            cluster.getProber().getProcess().getClock().getEpochMicros(), ChronoUnit.MICROS);
    Duration untilBoundary = Duration.between(now, calendar.getCurrentDayEnd());
    return switch (random.nextInt(8)) {
      case 0 -> Duration.ofDays(-random.nextInt(1, 8));
      case 1 -> Duration.ofDays(random.nextInt(2, 8));
      case 2 -> untilBoundary.minusMinutes(1);
      case 3, 4 -> untilBoundary.minusMillis(random.nextInt(2500, 4500));
      default -> Duration.ofDays(1);
    };
  }
}
