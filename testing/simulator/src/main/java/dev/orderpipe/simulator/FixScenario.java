package dev.orderpipe.simulator;

import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.check.CheckFailure;
import dev.orderpipe.simulator.check.FixChecker;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.cluster.SimulatedFixClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.agrona.IoUtil;
import org.jspecify.annotations.Nullable;

/** The dates and faults of {@link DateChangeScenario}, with a {@link SimulatedFixClient}. */
final class FixScenario implements Scenario {
  /** Exceeds the timeouts of a request and of its two status queries. */
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(20);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final DateChangeScenario dates = new DateChangeScenario();
  private @Nullable FixChecker checker;
  private int reportCount;

  /** Returns the number of checked reports with a decision. */
  int getReportCount() {
    return reportCount;
  }

  @Override
  public SimulatedCluster createCluster(Simulation simulation) throws IOException {
    return dates.createCluster(simulation);
  }

  @Override
  public void injectFaults(SimulatedCluster cluster) {
    if (!cluster.hasIdReuseAccounts()) {
      dates.injectFaults(cluster);
      return;
    }
    try {
      Path clientDirectory = Files.createTempDirectory("fix-clients");
      try {
        checker = runClient(cluster, clientDirectory);
      } finally {
        IoUtil.delete(clientDirectory.toFile(), /* ignoreFailures= */ false);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private FixChecker runClient(SimulatedCluster cluster, Path clientDirectory) throws IOException {
    Simulation simulation = cluster.getSimulation();
    FixChecker fixChecker = new FixChecker(cluster.getCheckers(), cluster.getConfig().endOfDay());
    SimulatedFixClient client = new SimulatedFixClient(cluster, fixChecker, clientDirectory);
    dates.injectFaults(cluster);
    client.stopRequests();
    long deadlineNs = simulation.getNowNs() + REPORT_TIMEOUT.toNanos();
    while (client.hasUnansweredAttempts()) {
      if (simulation.getNowNs() > deadlineNs) {
        throw new CheckFailure(FixScenario.class, "a FIX request has no report");
      }
      simulation.runFor(POLL_INTERVAL);
    }
    client.stopProcesses();
    return fixChecker;
  }

  @Override
  public void checkEnd() {
    reportCount = checker == null ? 0 : checker.checkDecisions();
  }
}
