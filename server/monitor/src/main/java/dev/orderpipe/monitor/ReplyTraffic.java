package dev.orderpipe.monitor;

import dev.orderpipe.node.status.NodeSummary;
import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Role;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a partition's reply replicas counted between two polls.
 *
 * @param rate answers per second, including those to retries
 * @param acceptedRate new decisions per second that accept a request
 * @param p99Micros the bound of the histogram bucket that holds the p99 from the sequencer's stamp
 *     to the reply; 0 without traffic, and null if it exceeds every bound
 */
record ReplyTraffic(long rate, long acceptedRate, long rejectedRate, @Nullable Long p99Micros) {
  private static final String LATENCY = "replica_send_latency_microseconds";
  private static final Pattern BUCKET = Pattern.compile(LATENCY + "_bucket\\{le=\"([0-9]+)\"}");

  /** Uses only replicas that were active at both polls: others replay, or restart their counts. */
  static ReplyTraffic between(
      List<NodeSummary> previous, List<NodeSummary> current, Duration interval) {
    Map<String, Long> increases = new HashMap<>();
    int replicaCount = 0;
    for (int index = 0; index < current.size(); index++) {
      if (isActiveReplyReplica(previous.get(index)) && isActiveReplyReplica(current.get(index))) {
        var before = Objects.requireNonNull(previous.get(index).report());
        var after = Objects.requireNonNull(current.get(index).report());
        if (before.pid() == after.pid()) {
          replicaCount++;
          after
              .metrics()
              .forEach(
                  (name, value) ->
                      increases.merge(
                          name, value - before.metrics().getOrDefault(name, 0L), Long::sum));
        }
      }
    }
    long divisorMs = Math.max(1, replicaCount * interval.toMillis());
    return new ReplyTraffic(
        countAnswers(increases) * 1000 / divisorMs,
        countDecisions(increases, Outcome.ACCEPTED) * 1000 / divisorMs,
        countDecisions(increases, Outcome.REJECTED) * 1000 / divisorMs,
        findP99Micros(increases));
  }

  static String getDecisionMetric(Reason reason) {
    return "reply_decisions_total{reason=\"" + reason + "\"}";
  }

  private static boolean isActiveReplyReplica(NodeSummary node) {
    return node.node().id().role() == Role.REPLY && node.isServing();
  }

  private static long countAnswers(Map<String, Long> increases) {
    return increases.entrySet().stream()
        .filter(entry -> entry.getKey().matches("reply_(decisions|duplicates)_total.*"))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  private static long countDecisions(Map<String, Long> increases, Outcome outcome) {
    return Stream.of(Reason.values())
        .filter(reason -> reason.outcome() == outcome)
        .mapToLong(reason -> increases.getOrDefault(getDecisionMetric(reason), 0L))
        .sum();
  }

  private static @Nullable Long findP99Micros(Map<String, Long> increases) {
    long count = increases.getOrDefault(LATENCY + "_count", 0L);
    if (count == 0) {
      return 0L;
    }
    return increases.entrySet().stream()
        .filter(entry -> entry.getValue() >= 0.99 * count)
        .map(entry -> BUCKET.matcher(entry.getKey()))
        .filter(Matcher::matches)
        .map(bucket -> Long.valueOf(bucket.group(1)))
        .min(Long::compare)
        .orElse(null);
  }
}
