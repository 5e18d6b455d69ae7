package dev.orderpipe.backup;

import dev.orderpipe.control.state.RestorePoint;
import dev.orderpipe.recorder.store.RecordFile;
import java.util.List;
import java.util.Optional;

/** The part of an audit record that a cluster needs: the current and the previous trading day. */
final class RequiredDays {
  private RequiredDays() {}

  static int getFirstDay(RestorePoint point) {
    return point.getTradingDay() - 1;
  }

  /**
   * Describes what {@code chain} lacks of those days, if anything.
   *
   * @param files all files of the record, oldest first
   * @param hasPreUpgradeLog whether the backup has the log from before the record's start
   */
  static Optional<String> describeGap(
      int firstDay, RecordChain chain, List<RecordFile> files, boolean hasPreUpgradeLog) {
    long lastSequence = chain.getFirstSequence() - 1;
    boolean isRecordStart =
        !chain.parts().isEmpty() && files.getFirst().firstSequence() > lastSequence;
    if (chain.coversDay(firstDay) || (isRecordStart && hasPreUpgradeLog)) {
      return Optional.empty();
    }
    RecordChain.Defect defect = chain.defect();
    String cause =
        defect == null
            ? "missing"
            : "in %s, which %s"
                .formatted(
                    defect.file().name(),
                    defect.isCorrupt() ? "is corrupt" : "belongs to another history");
    return Optional.of(
        "the audit record of the current and the previous trading day is incomplete: sequence"
            + " number %d is %s".formatted(lastSequence, cause));
  }
}
