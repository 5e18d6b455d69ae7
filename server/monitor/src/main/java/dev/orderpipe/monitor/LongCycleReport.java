package dev.orderpipe.monitor;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import dev.orderpipe.io.LongCycle;
import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.node.status.NodeSummary;
import dev.orderpipe.node.status.ReportContent;
import dev.orderpipe.supervisor.Cluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.Collectors;

/** The recent long cycles of a cluster's nodes, by second. */
public final class LongCycleReport {
  private static final int MAX_ENTRIES_PER_SECOND = 5;

  private record Entry(String node, LongCycle cycle) {
    long getSecondsSince(Instant start) {
      return Duration.between(start, Instant.EPOCH.plus(cycle.endMicros(), ChronoUnit.MICROS))
          .toSeconds();
    }

    String formatText() {
      String repetitions = cycle.count() == 1 ? "" : " x" + cycle.count();
      return String.format(
          Locale.ROOT,
          "%s %s %.1f%s",
          node,
          cycle.cause(),
          cycle.durationMicros() / 1e3,
          repetitions);
    }
  }

  private final List<Entry> entries = new ArrayList<>();
  private final List<String> silentNodes = new ArrayList<>();

  LongCycleReport(ClusterStatus status) {
    for (NodeSummary summary : status.nodes()) {
      String name = summary.node().name();
      if (summary.report() == null) {
        silentNodes.add(name);
      } else {
        summary.report().longCycles().forEach(cycle -> entries.add(new Entry(name, cycle)));
      }
    }
    entries.sort(Comparator.comparingInt(entry -> -entry.cycle().durationMicros()));
  }

  /** Asks all nodes for their longest cycles of the last {@code period}. */
  public static LongCycleReport queryNodes(Cluster cluster, Duration period) throws IOException {
    ReportContent content = new ReportContent(/* includeMetrics= */ false, period);
    return new LongCycleReport(cluster.queryStatus(cluster.config().getNodes(), content));
  }

  /** Labels each second with its time of day. */
  public void printText(PrintWriter output) {
    printSeconds(
        Instant.EPOCH, entries, second -> Instant.ofEpochSecond(second).toString(), output);
  }

  /**
   * Labels the seconds like the progress lines of a run that was measured from {@code start} on.
   */
  public void printRun(Instant start, int secondCount, PrintWriter output) {
    List<Entry> duringRun =
        entries.stream().filter(entry -> entry.getSecondsSince(start) < secondCount).toList();
    printSeconds(
        start, duringRun, second -> String.format(Locale.ROOT, "%5d s", second + 1), output);
  }

  private void printSeconds(
      Instant start, List<Entry> entries, LongFunction<String> formatSecond, PrintWriter output) {
    if (!silentNodes.isEmpty()) {
      output.println("No answer from " + String.join(", ", silentNodes) + ".");
    }
    if (entries.isEmpty()) {
      output.println("No node reported a delay of 1 ms or more.");
      return;
    }
    output.println("The longest delays of each second: node, cause, maximum in ms, count");
    entries.stream()
        .collect(
            groupingBy(entry -> entry.getSecondsSince(start), TreeMap::new, Collectors.toList()))
        .forEach(
            (second, longest) ->
                output.println(formatSecond.apply(second) + "  " + formatEntries(longest)));
    Map<LongCycle.Cause, Integer> counts = new TreeMap<>();
    entries.forEach(
        entry -> counts.merge(entry.cycle().cause(), entry.cycle().count(), Integer::sum));
    output.println(
        "Delays by cause: "
            + counts.entrySet().stream()
                .map(count -> count.getKey() + " " + count.getValue())
                .collect(joining(", ")));
  }

  private static String formatEntries(List<Entry> longest) {
    return longest.stream()
        .limit(MAX_ENTRIES_PER_SECOND)
        .map(Entry::formatText)
        .collect(joining(", "));
  }
}
