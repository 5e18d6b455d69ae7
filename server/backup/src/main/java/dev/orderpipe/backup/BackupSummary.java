package dev.orderpipe.backup;

import dev.orderpipe.control.state.RestorePoint;
import dev.orderpipe.protocol.TradingDays;

/**
 * What a backup holds of one partition.
 *
 * @param tradingDay the current date as yyyymmdd, or 0 in a backup from before version 0.4.0
 * @param firstAuditSequence the start of the gapless audit record that reaches {@code lastSequence}
 */
public record BackupSummary(
    int partition, int tradingDay, long firstAuditSequence, long lastSequence) {
  static BackupSummary create(int partition, RestorePoint point, AuditChain chain) {
    return new BackupSummary(
        partition, point.getTradingDay(), chain.getFirstSequence(), point.getSequence());
  }

  public String formatText() {
    return "Partition %d: last sequence number %d, %s%s."
        .formatted(
            partition,
            lastSequence,
            tradingDay == TradingDays.NONE ? "" : "trading day " + tradingDay + ", ",
            firstAuditSequence > lastSequence
                ? "no audit record"
                : "audit record from sequence number " + firstAuditSequence);
  }
}
