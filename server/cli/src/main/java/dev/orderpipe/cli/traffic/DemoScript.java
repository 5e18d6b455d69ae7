package dev.orderpipe.cli.traffic;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.process.TemporaryCluster;
import dev.orderpipe.supervisor.support.CommandException;
import dev.orderpipe.supervisor.support.Polling;
import dev.orderpipe.workload.latency.LatencyReport;
import dev.orderpipe.workload.latency.SecondReport;
import dev.orderpipe.workload.load.LoadListener;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Kills and restarts nodes during the demo, one step every few seconds, and reports their cost. */
final class DemoScript implements LoadListener {
  private static final int SECONDS_PER_STEP = 3;
  private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(30);
  static final int SECONDS = 5 * SECONDS_PER_STEP;

  private final TemporaryCluster cluster;
  private final PrintWriter output;
  private final ProgressPrinter progress;
  private final List<String> stepNames = new ArrayList<>(List.of("no fault"));
  private NodeConfig target;

  DemoScript(TemporaryCluster cluster, PrintWriter output) {
    this.cluster = cluster;
    this.output = output;
    progress = new ProgressPrinter(output);
    target = cluster.getCluster().config().getNode(0, NodeId.of(Role.RISK, 0));
  }

  @Override
  public void onSecond(SecondReport report) {
    progress.onSecond(report);
    try {
      switch (report.second() + 1) {
        case SECONDS_PER_STEP -> killTarget("a replica");
        case 3 * SECONDS_PER_STEP -> killLeader();
        case 2 * SECONDS_PER_STEP, 4 * SECONDS_PER_STEP -> restartTarget();
        default -> {}
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void onStall(Duration duration) {
    progress.onStall(duration);
  }

  void printCosts(LatencyReport report) {
    output.printf("%n%-34s %18s %15s %8s%n", "", "worst second's p99", "longest delay", "refused");
    for (int step = 0; step < stepNames.size(); step++) {
      List<SecondReport> seconds =
          report.seconds().subList(step * SECONDS_PER_STEP, (step + 1) * SECONDS_PER_STEP);
      output.printf(
          Locale.ROOT,
          "%-34s %15.2f ms %12.2f ms %,8d%n",
          stepNames.get(step),
          seconds.stream().mapToLong(second -> second.latency().p99Micros()).max().orElse(0) / 1e3,
          seconds.stream().mapToLong(second -> second.latency().maxMicros()).max().orElse(0) / 1e3,
          seconds.stream().mapToLong(SecondReport::refusedCount).sum());
    }
    output.println();
  }

  private void killLeader() throws IOException {
    if (!Polling.waitUntil(ELECTION_TIMEOUT, this::selectLeaderAsTarget)) {
      throw CommandException.forFailure("the sequencers have no leader");
    }
    killTarget("the leader");
  }

  private boolean selectLeaderAsTarget() throws IOException {
    Optional<NodeConfig> leader = cluster.queryStatus().findLeader(0);
    target = leader.orElse(target);
    return leader.isPresent();
  }

  private void killTarget(String description) {
    cluster.killNodes(List.of(target));
    announceStep("killed " + target.name() + ", " + description);
  }

  private void restartTarget() throws IOException {
    cluster.startNode(target);
    announceStep("restarted " + target.name());
  }

  private void announceStep(String name) {
    stepNames.add(name);
    output.println("--> " + name);
  }
}
