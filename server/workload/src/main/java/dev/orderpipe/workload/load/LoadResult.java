package dev.orderpipe.workload.load;

import dev.orderpipe.workload.check.CheckSummary;
import dev.orderpipe.workload.latency.LatencyReport;
import dev.orderpipe.workload.latency.PartitionSeries;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The figures of a run in which the checker found no violation.
 *
 * @param coldLatency of the gateway that sent only cold retries, which {@code latency} excludes
 */
public record LoadResult(
    LatencyReport latency,
    @Nullable LatencyReport coldLatency,
    PartitionSeries partitionSeries,
    CheckSummary check) {
  public String formatText() {
    return String.format(
        Locale.ROOT,
        "%s%nanswers:  %s; %,d duplicates, %,d resubmitted%n"
            + "verdict:  PASS: %,d answers and every final account state match the model%s",
        latency.formatText()
            + (coldLatency == null
                ? ""
                : "%nThe gateway with cold retries:%n%s".formatted(coldLatency.formatText())),
        check.answers().formatReasons(),
        check.answers().getDuplicateCount(),
        check.answers().getResubmittedCount(),
        check.getCheckedCount(),
        check.uncheckedCount() == 0
            ? ""
            : ", apart from "
                + check.uncheckedCount()
                + " rejections at a limit that a client cannot verify");
  }

  public String formatKeyValues() {
    return (coldLatency == null
            ? ""
            : "cold_rate=%s cold_p99_micros=%s "
                .formatted(coldLatency.decidedRate(), coldLatency.decidedLatency().p99Micros()))
        + latency.formatKeyValues()
        + " checked="
        + check.getCheckedCount()
        + " unchecked="
        + check.uncheckedCount()
        + " verdict=pass";
  }
}
