package dev.orderpipe.backup;

import dev.orderpipe.control.state.RestorePoint;

/**
 * What a backup holds of one partition.
 *
 * @param firstAuditSequence the start of the gapless audit record that reaches {@code lastSequence}
 */
public record BackupSummary(
    int partition, int tradingDay, long firstAuditSequence, long lastSequence) {
  static BackupSummary create(int partition, RestorePoint point, RecordChain chain) {
    return new BackupSummary(
        partition, point.getTradingDay(), chain.getFirstSequence(), point.getSequence());
  }

  public String formatText() {
    return "Partition %d: last sequence number %d, trading day %d, %s."
        .formatted(
            partition,
            lastSequence,
            tradingDay,
            firstAuditSequence > lastSequence
                ? "no audit record"
                : "audit record from sequence number " + firstAuditSequence);
  }
}
