package dev.orderpipe.workload.latency;

import java.util.Locale;

/**
 * The requests whose intended send time lies in one second of a run.
 *
 * @param second counts from 0 at the end of the warm-up, so it is negative during the warm-up
 * @param latency includes refused and unanswered requests as late
 * @param slowestSendOffsetNs the time within the second at which its slowest decided request was
 *     due
 */
public record SecondReport(
    int second,
    long decidedCount,
    long refusedCount,
    long unansweredCount,
    Percentiles latency,
    long slowestSendOffsetNs) {

  public String formatText() {
    return String.format(
            Locale.ROOT,
            "%7s %,10d decided   %s",
            second < 0 ? "warm-up" : (second + 1) + " s",
            decidedCount,
            latency.formatText())
        + formatCount(refusedCount, "refused")
        + formatCount(unansweredCount, "unanswered");
  }

  private static String formatCount(long count, String label) {
    return count == 0 ? "" : String.format(Locale.ROOT, "   %,d %s", count, label);
  }
}
