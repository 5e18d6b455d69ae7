package dev.orderpipe.cli.traffic;

import dev.orderpipe.cli.support.OptionRanges;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.supervisor.process.TemporaryCluster;
import dev.orderpipe.supervisor.support.CommandException;
import dev.orderpipe.tuning.HostInspector;
import dev.orderpipe.workload.check.PromiseViolationException;
import dev.orderpipe.workload.generator.Phase;
import dev.orderpipe.workload.generator.Traffic;
import dev.orderpipe.workload.load.LoadPlan;
import dev.orderpipe.workload.load.LoadResult;
import dev.orderpipe.workload.load.LoadRun;
import java.io.IOException;
import java.io.PrintWriter;
import java.security.SecureRandom;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code demo} command. */
@Command(
    name = "demo",
    description = "Run checked load on a temporary local cluster, and kill nodes meanwhile.")
public final class DemoCommand implements Callable<Integer> {
  private static final int WARM_UP_SECONDS = 8;

  @Spec private CommandSpec spec;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Requests per second. Default on this machine: ${DEFAULT-VALUE}.")
  private int rate = selectRate(HostInspector.THIS_HOST.coreCount());

  @Override
  public Integer call() throws IOException {
    OptionRanges.checkPositive("--rate", rate);
    PrintWriter output = spec.commandLine().getOut();
    output.println(
        "Starting 12 processes: gateways -> 3 sequencers => 3 order => 3 risk => 3 reply");
    try (TemporaryCluster cluster = TemporaryCluster.start(TemporaryCluster.createConfig(1))) {
      runLoad(cluster, output);
      cluster.awaitHealthy();
      output.println("All 12 nodes are active again. Stopping them and deleting their files.");
    }
    return 0;
  }

  private void runLoad(TemporaryCluster cluster, PrintWriter output) throws IOException {
    ClusterConfig config = cluster.getCluster().config();
    ClusterDirectory directory = cluster.getCluster().directory();
    output.printf(
        Locale.ROOT,
        "Sending %,d requests/s from %d gateways to %,d accounts, and checking every answer.%n",
        rate,
        config.gatewayCount(),
        config.accountCount());
    Phase phase = new Phase(rate, DemoScript.SECONDS);
    LoadPlan plan =
        LoadPlan.of(new SecureRandom().nextLong(), Traffic.STANDARD, WARM_UP_SECONDS, phase)
            .withSharedSockets(true);
    DemoScript script = new DemoScript(cluster, output);
    try {
      LoadResult result = new LoadRun(directory, plan, script).execute();
      script.printCosts(result.latency());
      output.println(result.formatText());
    } catch (PromiseViolationException e) {
      cluster.keepDirectory();
      throw CommandException.forFailure(
          "verdict: FAIL: " + e.getMessage() + ". The cluster's files are in " + directory.path());
    }
  }

  /** On few cores most of the time goes to switching between the 13 processes. */
  private static int selectRate(int coreCount) {
    return Math.min(400_000, 1250 * coreCount * coreCount);
  }
}
