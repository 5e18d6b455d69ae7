package dev.orderpipe.audit;

import dev.orderpipe.consensus.store.Entry;
import dev.orderpipe.consensus.store.LogAudit;
import dev.orderpipe.feed.format.DecidedEntry;
import dev.orderpipe.io.Disk;
import dev.orderpipe.protocol.record.BatchReader;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** Follows the hash chain from the pre-upgrade log segments into the audit record. */
final class PreUpgradeProof {
  private final BatchReader records = new BatchReader();
  private long lastPreUpgradeSequence;

  // The bounds of the unbroken chain through the last entry that was read.
  private long chainFirstSequence = 1;
  private long chainLastDigest;

  private PreUpgradeProof() {}

  /** {@code replayedDisks} include {@code preUpgradeDisks}. */
  static Optional<UnprovedRows> findUnprovedRows(
      List<Disk> preUpgradeDisks, List<Disk> replayedDisks, HistorySelection record)
      throws IOException {
    PreUpgradeProof proof = new PreUpgradeProof();
    LogAudit.readEntries(preUpgradeDisks, proof::addPreUpgradeEntry);
    DecidedEntry start =
        proof.lastPreUpgradeSequence == 0
            ? null
            : record.findProvedStart(proof.lastPreUpgradeSequence);
    if (start == null) {
      return Optional.empty();
    }
    LogAudit.readEntries(replayedDisks, entry -> proof.extendChain(entry, start.getIndex()));
    long firstProvedSequence =
        start.isSuccessorOf(proof.chainLastDigest)
            ? proof.chainFirstSequence
            : start.getFirstSequence();
    long lastSequence = Math.min(firstProvedSequence - 1, proof.lastPreUpgradeSequence);
    return lastSequence == 0
        ? Optional.empty()
        : Optional.of(UnprovedRows.createBeforeGap(1, lastSequence));
  }

  private void addPreUpgradeEntry(Entry entry) {
    wrapRecords(entry);
    while (records.next()) {
      lastPreUpgradeSequence = records.getSequence();
    }
  }

  private void extendChain(Entry entry, long endIndex) {
    if (entry.getIndex() >= endIndex) {
      return;
    }
    if (chainLastDigest != 0 && !entry.isSuccessorOf(chainLastDigest)) {
      wrapRecords(entry);
      chainFirstSequence = records.getFirstSequence();
    }
    chainLastDigest = entry.getDigest();
  }

  private void wrapRecords(Entry entry) {
    records.wrap(entry.getBuffer(), entry.getPayloadOffset(), entry.getPayloadLength());
  }
}
