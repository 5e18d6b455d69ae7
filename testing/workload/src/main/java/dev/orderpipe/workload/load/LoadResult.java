package dev.orderpipe.workload.load;

import dev.orderpipe.workload.check.CheckSummary;
import dev.orderpipe.workload.latency.LatencyReport;
import java.util.Locale;

/** The figures of a run in which the checker found no violation. */
public record LoadResult(LatencyReport latency, CheckSummary check) {
  public String formatText() {
    return String.format(
        Locale.ROOT,
        "%s%nanswers:  %s; %,d duplicates, %,d resubmitted%n"
            + "verdict:  PASS: %,d answers and every final account state match the model%s",
        latency.formatText(),
        check.answers().formatReasons(),
        check.answers().getDuplicateCount(),
        check.answers().getResubmittedCount(),
        check.getCheckedCount(),
        check.uncheckedCount() == 0
            ? ""
            : ", apart from " + check.uncheckedCount() + " that an expired day left unverifiable");
  }

  public String formatKeyValues() {
    return latency.formatKeyValues()
        + " checked="
        + check.getCheckedCount()
        + " unchecked="
        + check.uncheckedCount()
        + " verdict=pass";
  }
}
