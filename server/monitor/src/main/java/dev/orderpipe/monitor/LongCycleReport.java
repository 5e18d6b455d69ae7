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
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The recent long cycles of a cluster's nodes, by second. */
public final class LongCycleReport {
  private static final int MAX_ENTRIES_PER_SECOND = 5;

  /** The slowest request of one second of a run. */
  public record SlowRequest(Instant sendTime, Duration latency) {}

  private record Entry(String node, LongCycle cycle) {
    Instant getEndTime() {
      return Instant.EPOCH.plus(cycle.endMicros(), ChronoUnit.MICROS);
    }

    boolean overlapsPeriod(Instant start, Duration duration) {
      return getEndTime().isAfter(start)
          && getEndTime()
              .minus(cycle.durationMicros(), ChronoUnit.MICROS)
              .isBefore(start.plus(duration));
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
        addCycles(name, summary.report().longCycles());
      }
    }
  }

  /** Asks all nodes for their longest cycles of the last {@code period}. */
  public static LongCycleReport queryNodes(Cluster cluster, Duration period) throws IOException {
    ReportContent content = new ReportContent(/* includeMetrics= */ false, period);
    return new LongCycleReport(cluster.queryStatus(cluster.config().getNodes(), content));
  }

  public void addCycles(String name, Collection<LongCycle> cycles) {
    cycles.forEach(cycle -> entries.add(new Entry(name, cycle)));
  }

  /** Labels each second with its time of day. */
  public void printText(PrintWriter output) {
    Map<Instant, List<Entry>> entriesBySecond =
        entries.stream()
            .collect(
                groupingBy(
                    entry -> entry.getEndTime().truncatedTo(ChronoUnit.SECONDS),
                    TreeMap::new,
                    Collectors.toList()));
    List<String> lines = new ArrayList<>();
    entriesBySecond.forEach((second, group) -> lines.add(second + "  " + formatLongest(group)));
    printLines(lines, entries, output);
  }

  /**
   * Labels the seconds like the progress lines of a run that was measured from {@code start} on.
   * {@code slowestRequests} has one element per second.
   */
  public void printRun(Instant start, List<SlowRequest> slowestRequests, PrintWriter output) {
    List<String> lines = new ArrayList<>();
    for (int second = 0; second < slowestRequests.size(); second++) {
      SlowRequest request = slowestRequests.get(second);
      List<Entry> duringRequest = selectEntries(request.sendTime(), request.latency());
      List<Entry> others =
          new ArrayList<>(selectEntries(start.plusSeconds(second), Duration.ofSeconds(1)));
      others.removeAll(duringRequest);
      lines.add(
          String.format(
              Locale.ROOT,
              "%5d s  during the slowest request (%.1f): %s; others: %s",
              second + 1,
              request.latency().toNanos() / 1e6,
              formatLongest(duringRequest),
              formatLongest(others)));
    }
    printLines(lines, selectEntries(start, Duration.ofSeconds(slowestRequests.size())), output);
  }

  private List<Entry> selectEntries(Instant start, Duration duration) {
    return entries.stream().filter(entry -> entry.overlapsPeriod(start, duration)).toList();
  }

  private void printLines(List<String> lines, List<Entry> entries, PrintWriter output) {
    if (!silentNodes.isEmpty()) {
      output.println("No answer from " + String.join(", ", silentNodes) + ".");
    }
    if (entries.isEmpty()) {
      output.println("No node reported a delay of 1 ms or more.");
      return;
    }
    output.println("The longest delays of each second: node, cause, maximum in ms, count");
    lines.forEach(output::println);
    Map<LongCycle.Cause, Integer> counts = new TreeMap<>();
    entries.forEach(
        entry -> counts.merge(entry.cycle().cause(), entry.cycle().count(), Integer::sum));
    output.println(
        "Delays by cause: "
            + counts.entrySet().stream()
                .map(count -> count.getKey() + " " + count.getValue())
                .collect(joining(", ")));
  }

  private static String formatLongest(List<Entry> entries) {
    return entries.isEmpty()
        ? "none"
        : entries.stream()
            .sorted(Comparator.comparingInt(entry -> -entry.cycle().durationMicros()))
            .limit(MAX_ENTRIES_PER_SECOND)
            .map(Entry::formatText)
            .collect(joining(", "));
  }
}
