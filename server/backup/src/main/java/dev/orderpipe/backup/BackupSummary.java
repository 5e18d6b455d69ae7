package dev.orderpipe.backup;

import dev.orderpipe.control.state.RestorePoint;
import dev.orderpipe.recorder.store.RecordFile;
import dev.orderpipe.recorder.store.RecordStore;

/**
 * What a backup holds of one partition.
 *
 * @param firstAuditSequence the start of the gapless audit record that reaches {@code lastSequence}
 */
public record BackupSummary(
    int partition, int tradingDay, long firstAuditSequence, long lastSequence) {
  static BackupSummary create(int partition, RestorePoint point, RecordStore record) {
    long first = point.getSequence() + 1;
    for (RecordFile file = record.findFile(first - 1);
        file != null;
        file = record.findFile(first - 1)) {
      first = file.firstSequence();
    }
    return new BackupSummary(partition, point.getTradingDay(), first, point.getSequence());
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
