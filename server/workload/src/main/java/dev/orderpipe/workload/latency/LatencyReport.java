package dev.orderpipe.workload.latency;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The measured part of a run.
 *
 * @param minutes the latency of each complete minute
 * @param latency includes refused and unanswered requests as late
 * @param decidedLatency covers decided requests only
 * @param decidedRate decisions per second, until the last measured second or decision has passed
 */
public record LatencyReport(
    List<SecondReport> seconds,
    List<Percentiles> minutes,
    Percentiles latency,
    Percentiles decidedLatency,
    long decidedRate) {

  public LatencyReport {
    seconds = List.copyOf(seconds);
    minutes = List.copyOf(minutes);
  }

  public long getDecidedCount() {
    return seconds.stream().mapToLong(SecondReport::decidedCount).sum();
  }

  public long getRefusedCount() {
    return seconds.stream().mapToLong(SecondReport::refusedCount).sum();
  }

  public long getUnansweredCount() {
    return seconds.stream().mapToLong(SecondReport::unansweredCount).sum();
  }

  long getWorstSecondP99Micros() {
    return seconds.stream().mapToLong(second -> second.latency().p99Micros()).max().orElse(0);
  }

  public String formatText() {
    return String.format(
            Locale.ROOT,
            "requests: %,d decided (%,d/s), %,d refused, %,d unanswered%n"
                + "latency:  %s   worst second's p99 %.2f ms",
            getDecidedCount(),
            decidedRate,
            getRefusedCount(),
            getUnansweredCount(),
            latency.formatText(),
            getWorstSecondP99Micros() / 1e3)
        + (minutes.size() > 1 ? formatMinutes() : "");
  }

  private String formatMinutes() {
    return IntStream.range(0, minutes.size())
        .mapToObj(
            i -> String.format(Locale.ROOT, "%n%4d min  %s", i + 1, minutes.get(i).formatText()))
        .collect(Collectors.joining());
  }

  /** Scripts parse these keys: add new ones, but do not rename any. */
  public String formatKeyValues() {
    return String.format(
        Locale.ROOT,
        "achieved_rate=%d decided=%d refused=%d unanswered=%d p50_us=%d p99_us=%d p999_us=%d"
            + " max_us=%d worst_second_p99_us=%d decided_p99_us=%d",
        decidedRate,
        getDecidedCount(),
        getRefusedCount(),
        getUnansweredCount(),
        latency.p50Micros(),
        latency.p99Micros(),
        latency.p999Micros(),
        latency.maxMicros(),
        getWorstSecondP99Micros(),
        decidedLatency.p99Micros());
  }

  /** Writes one CSV row per measured second. */
  public void writeSeries(Path file) throws IOException {
    List<String> lines = new ArrayList<>();
    lines.add("second,decided,refused,unanswered,p50_us,p99_us,p999_us,max_us");
    for (SecondReport second : seconds) {
      lines.add(
          String.format(
              Locale.ROOT,
              "%d,%d,%d,%d,%d,%d,%d,%d",
              second.second(),
              second.decidedCount(),
              second.refusedCount(),
              second.unansweredCount(),
              second.latency().p50Micros(),
              second.latency().p99Micros(),
              second.latency().p999Micros(),
              second.latency().maxMicros()));
    }
    Files.write(file, lines);
  }
}
