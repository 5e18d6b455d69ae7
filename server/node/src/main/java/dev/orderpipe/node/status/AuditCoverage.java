package dev.orderpipe.node.status;

import java.time.Instant;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The gapless period, up to now, that a sequencer's audit record covers.
 *
 * @param complete whether it includes the current and the previous trading day
 * @param requiredPercent the size of those two days, relative to the record's disk budget
 */
public record AuditCoverage(Instant start, boolean complete, long requiredPercent) {
  private static final int WARNING_PERCENT = 80;

  /** Returns the longest coverage among {@code reports}, if any. */
  static Optional<AuditCoverage> findLongest(Stream<NodeReport> reports) {
    return reports
        .filter(report -> report.getMetric(SummaryMetrics.AUDIT_START_SECONDS) != 0)
        .map(AuditCoverage::of)
        .min(Comparator.comparing(AuditCoverage::start));
  }

  private static AuditCoverage of(NodeReport report) {
    long maxBytes = Math.max(1, report.getMetric(SummaryMetrics.AUDIT_MAX_BYTES));
    return new AuditCoverage(
        Instant.ofEpochSecond(report.getMetric(SummaryMetrics.AUDIT_START_SECONDS)),
        report.getMetric(SummaryMetrics.AUDIT_COMPLETE) != 0,
        100 * report.getMetric(SummaryMetrics.AUDIT_REQUIRED_BYTES) / maxBytes);
  }

  Optional<String> findWarning() {
    if (!complete) {
      return Optional.of("the audit record lacks part of the current or the previous trading day");
    }
    return requiredPercent < WARNING_PERCENT
        ? Optional.empty()
        : Optional.of("the audit record needs " + requiredPercent + "% of its disk budget");
  }
}
