package dev.orderpipe.cli.traffic;

import static java.util.Comparator.comparingInt;

import dev.orderpipe.workload.latency.LatencyRecorder;
import dev.orderpipe.workload.latency.LatencyReport;
import dev.orderpipe.workload.latency.SecondHistogram;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** The reports of all shares of one run. */
record MergedReport(List<ShareReport> reports) {
  MergedReport {
    ShareReport first = reports.getFirst();
    int shareCount = first.share().count();
    List<Share> missingShares = new ArrayList<>();
    IntStream.rangeClosed(1, shareCount).forEach(i -> missingShares.add(new Share(i, shareCount)));
    for (ShareReport report : reports) {
      if (!report.run().equals(first.run()) || !missingShares.remove(report.share())) {
        throw new IllegalArgumentException(
            "share " + report.share() + " is repeated, or belongs to another run");
      }
    }
    if (!missingShares.isEmpty()) {
      throw new IllegalArgumentException("the reports of shares " + missingShares + " are missing");
    }
  }

  LatencyReport mergeAllSeconds() {
    LatencyReport merged = mergeSeconds(0, Integer.MAX_VALUE);
    return new LatencyReport(
        merged.seconds(),
        merged.minutes(),
        merged.latency(),
        merged.decidedLatency(),
        sumValues(ShareReport::decidedRate));
  }

  List<LatencyReport> mergeEachPhase() {
    List<LatencyReport> phases = new ArrayList<>();
    int startSecond = 0;
    for (int seconds : reports.getFirst().run().phaseSeconds()) {
      phases.add(mergeSeconds(startSecond, startSecond + seconds));
      startSecond += seconds;
    }
    return phases;
  }

  long sumValues(ToLongFunction<ShareReport> value) {
    return reports.stream().mapToLong(value).sum();
  }

  private LatencyReport mergeSeconds(int startSecond, int endSecond) {
    Duration timeout = Duration.ofSeconds(reports.getFirst().run().timeoutSeconds());
    LatencyRecorder recorder = new LatencyRecorder(startSecond, timeout, _ -> {});
    reports.stream()
        .flatMap(report -> report.seconds().stream())
        .filter(histogram -> histogram.second() >= startSecond && histogram.second() < endSecond)
        .sorted(comparingInt(SecondHistogram::second))
        .forEachOrdered(recorder::recordHistogram);
    return recorder.finishReport();
  }
}
