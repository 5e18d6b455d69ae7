package dev.orderpipe.cli.traffic;

import dev.orderpipe.cli.support.DirectoryParameter;
import dev.orderpipe.client.SessionRefusedException;
import dev.orderpipe.monitor.LongCycleReport;
import dev.orderpipe.monitor.LongCycleReport.SlowRequest;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.support.CommandException;
import dev.orderpipe.workload.check.PromiseViolationException;
import dev.orderpipe.workload.generator.Phase;
import dev.orderpipe.workload.generator.Range;
import dev.orderpipe.workload.latency.SecondReport;
import dev.orderpipe.workload.load.LoadPlan;
import dev.orderpipe.workload.load.LoadResult;
import dev.orderpipe.workload.load.LoadRun;
import dev.orderpipe.workload.load.LoadScope;
import dev.orderpipe.workload.replay.Replay;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code bench} command. */
@Command(
    name = "bench",
    description = {
      "Send generated load, measure its latency and check every answer.",
      "It deposits into the accounts, so it needs a cluster created with 'init --test'."
    },
    showDefaultValues = true,
    sortOptions = false)
public final class BenchCommand implements Callable<Integer> {
  private static final Pattern RANGE = Pattern.compile("([0-9]+)-([0-9]+)");

  @Spec private CommandSpec spec;
  @Mixin private DirectoryParameter directory;
  @Mixin private LoadOptions options;
  @Mixin private TakeOverOption takeOver;

  @Option(names = "--gateways", paramLabel = "FIRST-LAST", description = "Use only these gateways.")
  private @Nullable String gateways;

  @Option(
      names = "--accounts",
      paramLabel = "FIRST-LAST",
      description = "Use only these accounts. Concurrent runs need disjoint gateways and accounts.")
  private @Nullable String accounts;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Sender threads. The default depends on rate, gateways and cores.")
  private @Nullable Integer threadCount;

  @Option(
      names = "--end-of-day-at",
      paramLabel = "S",
      description = "Expire the open orders after so many measured seconds.")
  private @Nullable Integer endOfDaySecond;

  @Option(
      names = "--long-cycles",
      description = "Also list the delays of the nodes and the generator, with their causes.")
  private boolean printLongCycles;

  @Option(
      names = "--partition-series",
      paramLabel = "FILE",
      description = "Write each partition's mean and maximum latency by second to this CSV file.")
  private @Nullable Path partitionSeriesFile;

  @ArgGroup(exclusive = false, heading = "From several machines, with the same other options:%n")
  private @Nullable ShareOptions shareOptions;

  @Override
  public Integer call() throws IOException {
    ClusterConfig config = directory.getDirectory().readConfig();
    LoadPlan plan = options.createPlan(getShare());
    LoadScope scope = createScope(config, plan);
    if (plan.traffic().isBrokerage() && shareOptions != null) {
      throw CommandException.forBadInput(
          "--traffic brokerage cannot be shared, because its checker must see every reference"
              + " price");
    }
    int seconds = plan.phases().stream().mapToInt(Phase::seconds).sum();
    if (endOfDaySecond != null && (endOfDaySecond < 0 || endOfDaySecond >= seconds)) {
      throw CommandException.forBadInput(
          "--end-of-day-at must be from 0 to " + (seconds - 1) + ", but is " + endOfDaySecond);
    }
    options.checkSeriesWritable();
    SeriesOption.checkWritable(partitionSeriesFile);
    PrintWriter output = spec.commandLine().getOut();
    output.printf(
        "Funding accounts %s, then sending through gateways %s with seed %d.%n",
        scope.accounts(), scope.gateways(), plan.seed());
    String settings =
        "system=orderpipe %s datagram_bytes=%d threads=%d"
            .formatted(options.formatKeyValues(), config.datagramBytes(), scope.threadCount());
    if (plan.warmUpSeconds() == 0
        && plan.createSchedule().getRequestCount() >= Replay.MIN_WARM_UP_ROWS
        && shareOptions == null) {
      SenderWarmUp.warmUpProcess(config, plan.traffic(), plan.sharesSockets());
    }
    ProgressPrinter progress = new ProgressPrinter(output);
    try {
      LoadRun run = new LoadRun(directory.getDirectory(), plan, scope, progress);
      run.setTakeOver(takeOver.isSet());
      if (endOfDaySecond != null) {
        run.setEndOfDaySecond(endOfDaySecond);
      }
      LoadResult result =
          shareOptions == null
              ? run.execute()
              : shareOptions.executeRun(run, plan, config.clusterId());
      if (printLongCycles) {
        printLongCycles(run, result.latency().seconds(), output);
      }
      output.println(result.formatText());
      output.println(settings + " " + progress.formatUsage() + " " + result.formatKeyValues());
      options.writeSeriesIfRequested(result.latency());
      if (partitionSeriesFile != null) {
        result.partitionSeries().writeTo(partitionSeriesFile);
      }
      return 0;
    } catch (SessionRefusedException e) {
      throw TakeOverOption.explainRefusal(e);
    } catch (PromiseViolationException e) {
      output.println("verdict:  FAIL: " + e.getMessage());
      output.println(settings + " verdict=fail");
      return CommandException.FAILURE;
    }
  }

  private void printLongCycles(LoadRun run, List<SecondReport> seconds, PrintWriter output)
      throws IOException {
    Instant start = run.getMeasurementStartTime();
    LongCycleReport report =
        LongCycleReport.queryNodes(
            Cluster.open(directory.getDirectory()), Duration.between(start, Instant.now()));
    report.addCycles("generator", run.listLongCycles());
    report.printRun(
        start, seconds.stream().map(second -> toSlowestRequest(start, second)).toList(), output);
  }

  private static SlowRequest toSlowestRequest(Instant start, SecondReport second) {
    return new SlowRequest(
        start.plusSeconds(second.second()).plusNanos(second.slowestSendOffsetNs()),
        Duration.of(second.latency().maxMicros(), ChronoUnit.MICROS));
  }

  private Share getShare() {
    return shareOptions == null ? Share.WHOLE : shareOptions.getShare();
  }

  private LoadScope createScope(ClusterConfig config, LoadPlan plan) {
    try {
      Range gatewayRange =
          getShare().divideRange(parseRange("--gateways", gateways, config.gatewayCount()));
      return new LoadScope(
          gatewayRange,
          getShare().divideRange(parseRange("--accounts", accounts, (int) config.accountCount())),
          threadCount == null
              ? LoadScope.selectThreadCount(config, gatewayRange, plan)
              : threadCount);
    } catch (IllegalArgumentException e) {
      throw CommandException.forBadInput(e);
    }
  }

  private static Range parseRange(String option, @Nullable String text, int count) {
    if (text == null) {
      return new Range(1, count);
    }
    Matcher matcher = RANGE.matcher(text);
    if (!matcher.matches() || Integer.parseInt(matcher.group(2)) > count) {
      throw new IllegalArgumentException(
          option + " must be a range within 1-" + count + ", but is " + text);
    }
    return new Range(Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2)));
  }
}
