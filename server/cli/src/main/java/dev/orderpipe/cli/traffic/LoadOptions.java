package dev.orderpipe.cli.traffic;

import dev.orderpipe.supervisor.support.CommandException;
import dev.orderpipe.workload.generator.Phase;
import dev.orderpipe.workload.generator.TrafficProfile;
import dev.orderpipe.workload.latency.LatencyReport;
import dev.orderpipe.workload.load.LoadPlan;
import dev.orderpipe.workload.send.GatewayGroup;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that describe generated load, as a picocli mixin. */
public final class LoadOptions {
  @Option(
      names = "--rate",
      paramLabel = "N",
      split = ",",
      required = true,
      description = "Requests per second. A list gives consecutive phases.")
  private List<Integer> rates;

  @Option(
      names = "--seconds",
      paramLabel = "S",
      split = ",",
      required = true,
      description = "The measured duration of each phase.")
  private List<Integer> seconds;

  @Option(
      names = "--warmup",
      paramLabel = "S",
      defaultValue = "5",
      description = "Seconds of load before the measurement. Their answers are checked too.")
  private int warmUpSeconds;

  @Option(
      names = "--traffic",
      paramLabel = "NAME",
      defaultValue = "standard",
      description = "One of: ${COMPLETION-CANDIDATES}.")
  private TrafficProfile profile;

  @Option(
      names = "--seed",
      paramLabel = "N",
      showDefaultValue = Visibility.NEVER,
      description = "Determines every request; random by default. Use a seed once per cluster.")
  private long seed = new SecureRandom().nextLong(Long.MAX_VALUE);

  @Option(
      names = "--timeout",
      paramLabel = "S",
      defaultValue = "" + LoadPlan.DEFAULT_TIMEOUT_SECONDS,
      description = "The latency attributed to refused and unanswered requests.")
  private int timeoutSeconds;

  @Option(
      names = "--tick-us",
      paramLabel = "N",
      defaultValue = "" + GatewayGroup.DEFAULT_TICK_MICROS,
      description = "The minimum time for which a sender blocks. The wait counts as latency.")
  private int tickMicros;

  @Option(
      names = "--separate-sockets",
      negatable = true,
      defaultValue = "true",
      fallbackValue = "true",
      description =
          "Give each gateway its own datagrams, as if it were a separate process. Otherwise the"
              + " gateways of a sender thread share theirs.")
  private boolean separateSockets;

  @Mixin private SeriesOption series;

  public LoadPlan createPlan() {
    return createPlan(Share.WHOLE);
  }

  LoadPlan createPlan(Share share) {
    if (rates.size() != seconds.size()) {
      throw CommandException.forBadInput(
          "--rate " + rates + " and --seconds " + seconds + " must have the same number of values");
    }
    try {
      List<Phase> phases =
          IntStream.range(0, rates.size())
              .mapToObj(index -> new Phase(share.divideTotal(rates.get(index)), seconds.get(index)))
              .toList();
      phases = profile.insertSilence(phases);
      return new LoadPlan(
          seed + share.number() - 1,
          profile.getTraffic(LoadPlan.countRequests(warmUpSeconds, phases), Collections.max(rates)),
          warmUpSeconds,
          phases,
          Duration.ofSeconds(timeoutSeconds),
          Duration.ofNanos(tickMicros * 1000L),
          !separateSockets);
    } catch (IllegalArgumentException e) {
      throw CommandException.forBadInput(e);
    }
  }

  void checkSeriesWritable() throws IOException {
    series.checkWritable();
  }

  public void writeSeriesIfRequested(LatencyReport report) throws IOException {
    series.writeIfRequested(report);
  }

  public String formatKeyValues() {
    return "traffic=" + profile + " seed=" + seed + " offered_rate=" + createPlan().getPeakRate();
  }
}
