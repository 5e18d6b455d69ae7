package dev.orderpipe.simulator;

import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.check.PartitionCheckers;
import dev.orderpipe.simulator.cluster.Draws;
import dev.orderpipe.simulator.cluster.ProgressChecker;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.cluster.SimulatedSubscriber;
import dev.orderpipe.simulator.fault.FaultSchedules;
import dev.orderpipe.workload.latency.LatencyReport;
import dev.orderpipe.workload.load.LoadResult;
import java.io.IOException;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One simulated life of a cluster. The seed determines settings, load, faults and timing. */
final class SeedRun {
  private static final Logger LOG = LoggerFactory.getLogger(SeedRun.class);

  private static final long DELAY_BUCKET_MS = 100;
  private static final long LAST_DELAY_BUCKET_MS = 1000;

  private final long seed;
  private final Simulation simulation;

  SeedRun(long seed) {
    this.seed = seed;
    simulation = new Simulation(seed);
  }

  long getSeed() {
    return seed;
  }

  Simulation getSimulation() {
    return simulation;
  }

  /** Runs the seed's own scenario; see {@link #execute(Scenario)}. */
  SortedMap<String, Long> execute() throws IOException {
    return execute(drawScenario(simulation.createRandom()));
  }

  /** Returns the totals of all counters. Throws an unchecked exception at the first violation. */
  SortedMap<String, Long> execute(Scenario scenario) throws IOException {
    SimulatedCluster cluster = scenario.createCluster(simulation);
    ProgressChecker progress = new ProgressChecker(cluster);
    progress.awaitLoadStart();
    List<SimulatedSubscriber> subscribers = SimulatedSubscriber.startSubscribers(cluster);
    scenario.injectFaults(cluster);
    progress.finishRun();
    progress.awaitCompleteRecords(subscribers);
    scenario.checkEnd();
    LoadResult result = cluster.getLoad().getResult().orElseThrow();
    scenario.checkLatency(result.latency());
    LOG.info("Answers: {}", result.check().answers().formatReasons());

    SortedMap<String, Long> totals = cluster.getCounts().getTotals();
    totals.put("simulator_checked_answers_total", result.check().getCheckedCount());
    totals.put("simulator_decided_requests_total", cluster.getLoad().getDecidedCount());
    totals.put(
        "simulator_digest_comparisons_total",
        cluster.getCheckers().stream()
            .mapToLong(PartitionCheckers::getDigestComparisonCount)
            .sum());
    totals.put(
        "simulator_milliseconds_total", TimeUnit.NANOSECONDS.toMillis(simulation.getNowNs()));
    for (PartitionCheckers checkers : cluster.getCheckers()) {
      if (checkers.getLostBatchCount() > 0) {
        totals.merge("simulator_lost_batches_total", checkers.getLostBatchCount(), Long::sum);
      }
      checkers
          .getRequestChecker()
          .getTradingChecker()
          .getDecisionCounts()
          .forEach((name, count) -> totals.merge(name, count, Long::sum));
      checkers
          .getRequestChecker()
          .getReasonCounts()
          .forEach(
              (reason, count) ->
                  totals.merge("simulator_" + reason + "_replies_total", count, Long::sum));
    }
    totals.put(formatDelayCounterName(result.latency()), 1L);
    return totals;
  }

  /** Over many seeds, these counters are a histogram of the longest delay. */
  private static String formatDelayCounterName(LatencyReport latency) {
    long delayMs = TimeUnit.MICROSECONDS.toMillis(latency.decidedLatency().maxMicros());
    long bucketMs = Math.min(delayMs - delayMs % DELAY_BUCKET_MS, LAST_DELAY_BUCKET_MS);
    return "simulator_longest_delay_from_%04d_ms_total".formatted(bucketMs);
  }

  private static Scenario drawScenario(RandomGenerator random) {
    if (random.nextInt(50) == 0) {
      return switch (random.nextInt(10)) {
        case 0 -> new FleetScenario(/* partitionCount= */ 6);
        case 1, 2, 3 -> new ForgottenFenceScenario();
        case 4, 5, 6 ->
            new RevertedSequencerScenario(
                Draws.drawElement(random, List.of(RevertedSequencerScenario.Absence.values())));
        default -> new MigrationScenario();
      };
    }
    if (random.nextInt(16) == 0) {
      return Draws.drawElement(random, List.of(NamedScenario.values())).createScenario(random);
    }
    return switch (random.nextInt(10)) {
      case 0 ->
          new SingleFaultScenario(
              Draws.drawElement(random, List.of(SingleFaultScenario.Kind.values())));
      case 1, 2 -> new OverlappingFaultsScenario(FaultSchedules::runFailovers);
      case 6 -> new DateChangeScenario();
      case 3, 4, 5 -> OverlappingFaultsScenario.createWithReplacements();
      default -> new OverlappingFaultsScenario(FaultSchedules::runRandomFaults);
    };
  }
}
