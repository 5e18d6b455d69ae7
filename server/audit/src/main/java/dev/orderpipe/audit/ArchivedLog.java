package dev.orderpipe.audit;

import dev.orderpipe.consensus.store.Entry;
import dev.orderpipe.consensus.store.LogAudit;
import dev.orderpipe.io.Disk;
import dev.orderpipe.protocol.record.BatchReader;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Follows the hash chain from the log segments that a release without an audit record has archived
 * into the sequencers' own logs.
 */
final class ArchivedLog {
  private final BatchReader records = new BatchReader();
  private final boolean isEndProved;
  private long lastArchivedIndex;
  private long firstArchivedSequence;
  private long lastArchivedSequence;

  // The bounds of the unbroken chain that includes the last archived entry.
  private long chainFirstSequence;
  private long chainLastDigest;

  /** {@code ownDisks} are the logs that a replay reads after {@code archivedDisks}. */
  ArchivedLog(List<Disk> archivedDisks, List<Disk> ownDisks, LoggedDigests logs)
      throws IOException {
    LogAudit.readEntries(archivedDisks, this::addArchivedEntry);
    if (lastArchivedIndex == 0) {
      isEndProved = true;
      return;
    }
    LogAudit.readEntries(
        Stream.concat(archivedDisks.stream(), ownDisks.stream()).toList(), this::extendChain);
    isEndProved = !logs.findLogged(List.of(chainLastDigest)).isEmpty();
  }

  /** Returns whether the last archived entry is of this history. */
  boolean isEndProved() {
    return isEndProved;
  }

  Optional<UnprovedRows> findUnprovedRows() {
    long lastSequence = isEndProved ? chainFirstSequence - 1 : lastArchivedSequence;
    return lastSequence < firstArchivedSequence
        ? Optional.empty()
        : Optional.of(UnprovedRows.createBeforeGap(firstArchivedSequence, lastSequence));
  }

  private void addArchivedEntry(Entry entry) {
    wrapRecords(entry);
    if (lastArchivedIndex == 0) {
      firstArchivedSequence = records.getFirstSequence();
    }
    lastArchivedIndex = entry.getIndex();
    while (records.next()) {
      lastArchivedSequence = records.getSequence();
    }
  }

  private void extendChain(Entry entry) {
    if (chainFirstSequence != 0 && entry.isSuccessorOf(chainLastDigest)) {
      chainLastDigest = entry.getDigest();
    } else if (entry.getIndex() <= lastArchivedIndex) {
      wrapRecords(entry);
      chainFirstSequence = records.getFirstSequence();
      chainLastDigest = entry.getDigest();
    }
  }

  private void wrapRecords(Entry entry) {
    records.wrap(entry.getBuffer(), entry.getPayloadOffset(), entry.getPayloadLength());
  }
}
