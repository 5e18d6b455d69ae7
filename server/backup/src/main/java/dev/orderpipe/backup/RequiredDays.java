package dev.orderpipe.backup;

import dev.orderpipe.audit.PreUpgradeRows;
import dev.orderpipe.control.state.RestorePoint;
import dev.orderpipe.io.Disk;
import dev.orderpipe.supervisor.Cluster;
import java.io.IOException;
import java.util.Optional;

/** The part of an audit record that a cluster needs: the current and the previous trading day. */
final class RequiredDays {
  static final int COUNT = 2;

  private RequiredDays() {}

  /**
   * Describes what {@code chain} lacks of those days, if anything.
   *
   * @param record the disk with the files of {@code chain}
   * @param backup its pre-upgrade directories may supply the rows before {@code chain}
   */
  static Optional<String> describeGap(
      RestorePoint point, AuditChain chain, Disk record, Cluster backup, int partition)
      throws IOException {
    // A child's earlier rows are in the record of its parent.
    if (chain.coversRequiredDays()
        || chain.getFirstSequence()
            <= backup.config().getPartitionMap().getFirstSequence(partition)) {
      return Optional.empty();
    }
    long lastSequence = chain.getFirstSequence() - 1;
    PreUpgradeRows rows =
        PreUpgradeRows.replayThrough(backup, partition, lastSequence).orElse(null);
    if (rows != null && precedesChain(rows, point, chain, record)) {
      int dayChangeCount = rows.getCloseCount() + AuditChain.countDayChanges(chain.parts());
      return rows.getFirstSequence() == 1 || dayChangeCount >= COUNT
          ? Optional.empty()
          : Optional.of(
              formatGap(rows.getFirstSequence() - 1, "missing from the log before the upgrade"));
    }
    return describeGap(chain);
  }

  /** Describes what {@code chain} alone lacks of those days, if anything. */
  static Optional<String> describeGap(AuditChain chain) {
    if (chain.coversRequiredDays()) {
      return Optional.empty();
    }
    AuditChain.Defect defect = chain.defect();
    String cause =
        defect == null
            ? "missing"
            : "in %s, which %s"
                .formatted(
                    defect.file().name(),
                    defect.isCorrupt() ? "is corrupt" : "belongs to another history");
    return Optional.of(formatGap(chain.getFirstSequence() - 1, cause));
  }

  private static boolean precedesChain(
      PreUpgradeRows rows, RestorePoint point, AuditChain chain, Disk record) throws IOException {
    return chain.parts().isEmpty()
        ? rows.getLastDigest() == point.getCheckpoint().logDigest()
        : chain.parts().getFirst().isSuccessorOf(record, rows.getLastDigest());
  }

  private static String formatGap(long lastSequence, String cause) {
    return "the audit record of the current and the previous trading day is incomplete: sequence"
        + " number %d is %s".formatted(lastSequence, cause);
  }
}
