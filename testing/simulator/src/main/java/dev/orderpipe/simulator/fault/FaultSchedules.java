package dev.orderpipe.simulator.fault;

import dev.orderpipe.protocol.Role;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.check.LogChecker;
import dev.orderpipe.simulator.cluster.Draws;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.fault.FaultCatalog.FaultKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** Each schedule runs the simulation with faults for a few seconds, and then ends them all. */
public final class FaultSchedules {
  private static final Duration DURATION = Duration.ofSeconds(4);

  /** Bounds the mean number of overlapping faults, so that the cluster also makes progress. */
  private static final int MAX_DURATION_IN_GAPS = 8;

  private static final Duration MAX_FAILOVER_FAULT_DURATION = Duration.ofSeconds(1);

  private FaultSchedules() {}

  /** Injects faults of any kind at random times. */
  public static void runRandomFaults(SimulatedCluster cluster) {
    RandomGenerator random = cluster.getSimulation().createRandom();
    FaultCatalog catalog = new FaultCatalog(cluster, Draws.drawElement(random, Role.ALL), random);
    List<FaultKind> kinds = drawSubset(catalog.listFailoverKinds(), 1, random);
    kinds.addAll(drawSubset(catalog.listOtherKinds(), 2, random));
    injectAtRandomTimes(cluster, kinds, DURATION, catalog::refreshBackup);
  }

  static void injectAtRandomTimes(
      SimulatedCluster cluster, List<FaultKind> kinds, Duration duration, Runnable afterFault) {
    Simulation simulation = cluster.getSimulation();
    RandomGenerator random = simulation.createRandom();
    FaultInjector injector = new FaultInjector(cluster);
    int meanGapMs = Draws.drawLogUniform(random, 20, 300);
    long endNs = simulation.getNowNs() + duration.toNanos();
    while (simulation.getNowNs() < endNs) {
      int durationMs =
          Draws.drawLogUniform(random, meanGapMs / 10, MAX_DURATION_IN_GAPS * meanGapMs);
      injector.injectFault(Draws.drawElement(random, kinds), Duration.ofMillis(durationMs));
      afterFault.run();
      simulation.runFor(Duration.ofNanos((long) (random.nextExponential() * meanGapMs * 1e6)));
    }
    injector.endAllFaults();
  }

  /**
   * Replaces the sequencers' faults within milliseconds of each election, while their logs still
   * differ. Faults at random times almost never fall into that interval.
   */
  public static void runFailovers(SimulatedCluster cluster) {
    Simulation simulation = cluster.getSimulation();
    RandomGenerator random = simulation.createRandom();
    FaultCatalog catalog = new FaultCatalog(cluster, Role.SEQUENCER, random);
    List<FaultKind> kinds = drawSubset(catalog.listFailoverKinds(), 2, random);
    kinds.add(Draws.drawElement(random, catalog.listOtherKinds()));
    FaultInjector injector = new FaultInjector(cluster);
    LogChecker log = cluster.getCheckers().getFirst().getLogChecker();
    long endNs = simulation.getNowNs() + DURATION.toNanos();
    while (simulation.getNowNs() < endNs) {
      injector.endFaults(() -> random.nextInt(4) > 0);
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        injector.injectFault(Draws.drawElement(random, kinds), MAX_FAILOVER_FAULT_DURATION);
      }
      catalog.refreshBackup();
      int viewCount = log.getLedViewCount();
      simulation.runUntil(
          () -> log.getLedViewCount() > viewCount,
          Duration.ofMillis(Draws.drawLogUniform(random, 30, 600)));
      simulation.runFor(Duration.ofNanos(Draws.drawLogUniform(random, 100_000, 100_000_000)));
    }
    injector.endAllFaults();
  }

  /** A run enables only some kinds, because others would mask their effects. */
  static List<FaultKind> drawSubset(List<FaultKind> kinds, int minCount, RandomGenerator random) {
    List<FaultKind> subset = new ArrayList<>(kinds);
    Collections.shuffle(subset, random);
    subset.subList(Draws.drawLogUniform(random, minCount, kinds.size()), kinds.size()).clear();
    return subset;
  }
}
