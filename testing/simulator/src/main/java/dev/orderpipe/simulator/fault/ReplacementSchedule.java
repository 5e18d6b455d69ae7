package dev.orderpipe.simulator.fault;

import dev.orderpipe.protocol.Role;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.check.LogChecker;
import dev.orderpipe.simulator.cluster.Draws;
import dev.orderpipe.simulator.cluster.ProgressChecker;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.cluster.SimulatedHost;
import dev.orderpipe.simulator.fault.FaultCatalog.FaultKind;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Replaces slots among other faults, and then lets the old instances return among other faults. A
 * new instance is its group's one faulty disk, so only the second phase damages disks. Its old
 * disks may predate the replacements.
 */
public final class ReplacementSchedule {
  private static final Duration PHASE_DURATION = Duration.ofSeconds(3);
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(30);

  /** Exceeds the time from a reservation to the commit of its replacement. */
  private static final Duration SETTLING_INTERVAL = Duration.ofMillis(250);

  private ReplacementSchedule() {}

  public static void runReplacements(SimulatedCluster cluster) {
    RandomGenerator random = cluster.getSimulation().createRandom();
    Role focus = random.nextBoolean() ? Role.SEQUENCER : Draws.drawElement(random, Role.STAGES);
    FaultCatalog catalog = new FaultCatalog(cluster, focus, random);
    ReplacementFaults faults =
        new ReplacementFaults(cluster, new TargetSelector(cluster, focus, random), random);
    replaceSlots(faults, catalog);
    awaitNewInstances(cluster);

    List<FaultKind> kinds = FaultSchedules.drawSubset(catalog.listFailoverKinds(), 3, random);
    kinds.add(new FaultKind("old_instance_return", faults::returnOldInstance));
    kinds.add(new FaultKind("lost_slot_datagram", faults::dropSlotDatagrams));
    FaultSchedules.injectAtRandomTimes(cluster, kinds, PHASE_DURATION, () -> {});
    cluster.getOldInstances().forEach(faults::reconnectNode);
    awaitCaughtUp(cluster);
    cluster.getHosts().forEach(SimulatedHost::startIfDown);
  }

  /** A replacement needs faults that outlast timeouts, so those have a schedule of their own. */
  private static void replaceSlots(ReplacementFaults faults, FaultCatalog catalog) {
    RandomGenerator random = faults.random();
    FaultInjector injector = new FaultInjector(faults.cluster());
    List<FaultKind> causes =
        List.of(
            new FaultKind("replace_command", faults::requestReplacement),
            new FaultKind("silent_node", faults::silenceNode));
    for (int count = random.nextInt(2, 7); count > 0; count--) {
      faults
          .cluster()
          .getSimulation()
          .schedule(
              Duration.ofNanos(random.nextLong(PHASE_DURATION.toNanos() * 3 / 4)),
              () ->
                  injector.injectFault(
                      Draws.drawElement(random, causes),
                      Duration.ofMillis(random.nextInt(300, 1500))));
    }
    List<FaultKind> kinds = FaultSchedules.drawSubset(catalog.listOutageKinds(), 1, random);
    kinds.addAll(FaultSchedules.drawSubset(catalog.listOtherKinds(), 4, random));
    kinds.add(new FaultKind("host_power_loss", faults::cutHostPower));
    kinds.add(new FaultKind("lost_slot_datagram", faults::dropSlotDatagrams));
    injectAfterCommits(faults.cluster(), injector, kinds, random);
    injector.endAllFaults();
  }

  /** Most faults follow a replacement within milliseconds, while few processes know of it. */
  private static void injectAfterCommits(
      SimulatedCluster cluster,
      FaultInjector injector,
      List<FaultKind> kinds,
      RandomGenerator random) {
    Simulation simulation = cluster.getSimulation();
    LogChecker log = cluster.getCheckers().getFirst().getLogChecker();
    long endNs = simulation.getNowNs() + PHASE_DURATION.toNanos();
    while (simulation.getNowNs() < endNs) {
      int replacementCount = log.getReplacementCount();
      boolean replaced =
          simulation.runUntil(
              () -> log.getReplacementCount() > replacementCount,
              Duration.ofMillis(random.nextInt(600)));
      for (int count = replaced ? random.nextInt(5) : 1; count > 0; count--) {
        simulation.runFor(Duration.ofNanos(Draws.drawLogUniform(random, 10_000, 50_000_000)));
        injector.injectFault(
            Draws.drawElement(random, kinds),
            Duration.ofMillis(Draws.drawLogUniform(random, 10, 1000)));
      }
    }
  }

  /** Returns with all supervisors down, so that no further replacement can begin. */
  private static void awaitNewInstances(SimulatedCluster cluster) {
    do {
      cluster.getHosts().forEach(SimulatedHost::startSupervisor);
      awaitCaughtUp(cluster);
      cluster.getHosts().forEach(SimulatedHost::crashSupervisor);
      cluster.getSimulation().runFor(SETTLING_INTERVAL);
    } while (!isCaughtUp(cluster));
  }

  private static void awaitCaughtUp(SimulatedCluster cluster) {
    new ProgressChecker(cluster)
        .awaitCondition(
            "every slot's instance has caught up", () -> isCaughtUp(cluster), CATCH_UP_TIMEOUT);
  }

  private static boolean isCaughtUp(SimulatedCluster cluster) {
    return cluster.getNodes().stream()
        .allMatch(
            node ->
                !node.isReplaced()
                    && node.getStatus()
                        .filter(status -> status.caughtUp() && status.available())
                        .isPresent());
  }
}
