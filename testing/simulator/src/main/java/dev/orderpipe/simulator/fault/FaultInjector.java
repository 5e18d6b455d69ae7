package dev.orderpipe.simulator.fault;

import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.fault.FaultCatalog.FaultKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Begins faults, traces them, and ends each one once. */
final class FaultInjector {
  private static final Logger LOG = LoggerFactory.getLogger(FaultInjector.class);

  private final List<Runnable> pendingRepairs = new ArrayList<>();
  private final SimulatedCluster cluster;

  FaultInjector(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  void injectFault(FaultKind kind, Duration maxDuration) {
    Fault fault = kind.injection().get();
    LOG.info("FAULT {}: {}", kind.name(), fault.target());
    cluster.getCounts().countEvent("simulator_" + kind.name() + "_faults_total");
    Runnable repair =
        () -> {
          LOG.info("END {}: {}", kind.name(), fault.target());
          fault.repair().run();
        };
    pendingRepairs.add(repair);
    cluster.getSimulation().schedule(maxDuration, () -> runRepair(repair));
  }

  /** Asks {@code selector} once for each active fault. */
  void endFaults(BooleanSupplier selector) {
    for (Runnable repair : List.copyOf(pendingRepairs)) {
      if (selector.getAsBoolean()) {
        runRepair(repair);
      }
    }
  }

  void endAllFaults() {
    LOG.info("Ending all faults");
    endFaults(() -> true);
  }

  private void runRepair(Runnable repair) {
    if (pendingRepairs.remove(repair)) {
      repair.run();
    }
  }
}
