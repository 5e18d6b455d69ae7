package dev.orderpipe.benchmarks.aeron;

import dev.orderpipe.cli.support.ErrorHandler;
import dev.orderpipe.workload.latency.LatencyRecorder;
import dev.orderpipe.workload.latency.LatencyReport;
import dev.orderpipe.workload.latency.SecondReport;
import dev.orderpipe.workload.load.LoadPlan;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The counterpart of {@code orderpipe bench} for Aeron Cluster. */
@Command(
    name = "benchmarks/run-aeron",
    description = "Start three Aeron Cluster members, and measure them under generated load.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false)
public final class PeerBenchmark implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private PeerOptions options;

  private PeerBenchmark() {}

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new PeerBenchmark())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setExecutionExceptionHandler(new ErrorHandler())
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    LoadPlan plan = options.load.createPlan();
    PeerLoad load = new PeerLoad(plan);
    PeerCluster cluster =
        new PeerCluster(spec.commandLine().getParseResult().originalArgs(), options.memberLauncher);
    PeerSessions sessions = new PeerSessions(cluster.getAeronDirectory("load"), options, load);
    Consumer<SecondReport> listener =
        report -> {
          System.out.println(report.formatText());
          if (Objects.equals(options.killLeaderAtSecond, report.second() + 1)) {
            cluster.killMember(sessions.getLeaderMemberId());
          }
        };
    LatencyRecorder recorder = new LatencyRecorder(plan.warmUpSeconds(), plan.timeout(), listener);
    load.runLoad(sessions, options.createIdleStrategy(), recorder);
    LatencyReport report = recorder.finishReport();
    options.load.writeSeriesIfRequested(report);
    System.out.println(report.formatText());
    System.out.printf(
        "system=aeron %s datagram_bytes=%d %s leader_changes=%d%n",
        options.load.formatKeyValues(),
        options.datagramBytes,
        report.formatKeyValues(),
        load.getLeaderChangeCount(options.sessionCount));
    return 0;
  }
}
