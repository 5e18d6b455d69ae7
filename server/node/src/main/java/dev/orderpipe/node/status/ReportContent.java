package dev.orderpipe.node.status;

import java.time.Duration;

/**
 * The optional parts of a status report.
 *
 * @param longCyclePeriod how far back the long cycles are requested; zero for none
 */
public record ReportContent(
    boolean includeMetrics, Duration longCyclePeriod, RestartStep restartStep) {
  public ReportContent(boolean includeMetrics, Duration longCyclePeriod) {
    this(includeMetrics, longCyclePeriod, RestartStep.NONE);
  }
}
