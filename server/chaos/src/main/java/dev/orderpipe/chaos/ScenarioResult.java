package dev.orderpipe.chaos;

import dev.orderpipe.workload.latency.LatencyReport;
import dev.orderpipe.workload.load.LoadResult;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;

/**
 * The figures of a scenario in which every promise was kept, except for {@code timeViolations}.
 *
 * @param ejections each as {@code node:cause}, in the order observed
 */
public record ScenarioResult(
    String name,
    Map<String, Long> figures,
    List<String> ejections,
    LoadResult load,
    List<String> timeViolations) {
  static final String TEXT_FORMAT = "%-24s %10s %9s %12s %12s  %s";
  public static final String TEXT_HEADER =
      TEXT_FORMAT.formatted("SCENARIO", "DECIDED", "REFUSED", "P99", "MAX", "REACTION");

  /** The latencies are those of the decided requests. */
  public String formatText() {
    LatencyReport latency = load.latency();
    return TEXT_FORMAT.formatted(
        name,
        latency.getDecidedCount(),
        latency.getRefusedCount(),
        formatMillis(latency.decidedLatency().p99Micros()),
        formatMillis(latency.decidedLatency().maxMicros()),
        formatReaction());
  }

  public String formatKeyValues() {
    return "scenario="
        + name
        + " "
        + formatReaction()
        + " decided_max_us="
        + load.latency().decidedLatency().maxMicros()
        + " "
        + load.formatKeyValues();
  }

  private String formatReaction() {
    StringJoiner text = new StringJoiner(" ");
    figures.forEach((key, value) -> text.add(key + "=" + value));
    return text.add("ejected=" + (ejections.isEmpty() ? "none" : String.join(",", ejections)))
        .toString();
  }

  private static String formatMillis(long micros) {
    return String.format(Locale.ROOT, "%.1f ms", micros / 1e3);
  }
}
