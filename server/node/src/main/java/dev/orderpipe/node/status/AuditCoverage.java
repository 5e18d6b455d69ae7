package dev.orderpipe.node.status;

import dev.orderpipe.protocol.NodeId;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * What the audit records of a partition's sequencers cover.
 *
 * @param start the start of the longest gapless period that reaches the present
 */
public record AuditCoverage(Instant start, List<String> warnings) {
  private static final int WARNING_PERCENT = 80;

  /** Returns nothing unless one of the sequencers' {@code reports} describes a record. */
  static Optional<AuditCoverage> combineReports(List<NodeReport> reports) {
    return reports.stream()
        .map(report -> report.getMetric(SummaryMetrics.AUDIT_START_SECONDS))
        .filter(seconds -> seconds != 0)
        .min(Comparator.naturalOrder())
        .map(seconds -> new AuditCoverage(Instant.ofEpochSecond(seconds), listWarnings(reports)));
  }

  private static List<String> listWarnings(List<NodeReport> reports) {
    List<String> warnings = new ArrayList<>();
    long copyCount = sumMetric(reports, SummaryMetrics.AUDIT_COMPLETE);
    if (copyCount == 0) {
      warnings.add(
          "the audit record lacks part of the current or the previous trading day, or is not"
              + " verified yet");
    } else if (copyCount < NodeId.GROUP_SIZE) {
      warnings.add(
          "the audit record is complete on only %d of %d sequencers"
              .formatted(copyCount, NodeId.GROUP_SIZE));
    }
    long percent = reports.stream().mapToLong(AuditCoverage::getRequiredPercent).max().orElse(0);
    if (percent >= WARNING_PERCENT) {
      warnings.add("the audit record needs " + percent + "% of its disk budget");
    }
    if (sumMetric(reports, SummaryMetrics.AUDIT_ARCHIVE_FAILING) > 0) {
      warnings.add("a sequencer cannot archive its audit files");
    }
    long limitedCount = sumMetric(reports, SummaryMetrics.AUDIT_AT_LIMIT);
    if (limitedCount > 0) {
      warnings.add(
          "the audit record is full, unwritable or far behind on %d of %d sequencers"
              .formatted(limitedCount, NodeId.GROUP_SIZE));
    }
    return warnings;
  }

  private static long getRequiredPercent(NodeReport report) {
    long maxBytes = Math.max(1, report.getMetric(SummaryMetrics.AUDIT_MAX_BYTES));
    return 100 * report.getMetric(SummaryMetrics.AUDIT_REQUIRED_BYTES) / maxBytes;
  }

  private static long sumMetric(List<NodeReport> reports, String name) {
    return reports.stream().mapToLong(report -> report.getMetric(name)).sum();
  }
}
