package dev.orderpipe.audit;

import dev.orderpipe.consensus.store.Entry;
import dev.orderpipe.consensus.store.LogAudit;
import dev.orderpipe.io.Disk;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.supervisor.Cluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The consecutive rows that a replay of the pre-upgrade directories yields up to a given one. */
public final class PreUpgradeRows {
  private static final Logger LOG = LoggerFactory.getLogger(PreUpgradeRows.class);

  private final long endSequence;
  private long firstSequence = 1;
  private long lastSequence;
  private long lastDigest;
  private int closeCount;

  private PreUpgradeRows(long endSequence) {
    this.endSequence = endSequence;
  }

  /**
   * Replays the log as {@code audit} does. Returns nothing unless an entry ends at {@code
   * endSequence}.
   */
  public static Optional<PreUpgradeRows> replayThrough(
      Cluster cluster, int partition, long endSequence) throws IOException {
    LocalFiles files = LocalFiles.of(cluster, partition, _ -> true);
    List<List<Path>> segments = files.listPreUpgradeSegments();
    if (segments.isEmpty()) {
      return Optional.empty();
    }
    PreUpgradeRows rows = new PreUpgradeRows(endSequence);
    try (WorkDirectory work = new WorkDirectory();
        OfflinePipeline stages = new OfflinePipeline(cluster.config())) {
      List<Disk> disks = work.createDisks(segments);
      LoggedCheckpoints checkpoints = new LoggedCheckpoints();
      long lastIndex = LogAudit.readEntries(disks, checkpoints::addEntry).lastIndex();
      stages.addInitialStages(files, work);
      LogReplay replay = new LogReplay(stages, checkpoints, lastIndex, rows::addRecord);
      LogAudit.readEntries(disks, entry -> rows.replayEntry(replay, entry));
    } catch (UncheckedIOException e) {
      LOG.warn("Cannot replay the log from before the upgrade: {}", e.getMessage());
      return Optional.empty();
    }
    return rows.lastSequence == endSequence ? Optional.of(rows) : Optional.empty();
  }

  public long getFirstSequence() {
    return firstSequence;
  }

  /** Returns the log's digest after the last row. */
  public long getLastDigest() {
    return lastDigest;
  }

  /** Returns the number of rows that close a trading day. */
  public int getCloseCount() {
    return closeCount;
  }

  private void replayEntry(LogReplay replay, Entry entry) {
    if (lastSequence >= endSequence) {
      return;
    }
    try {
      replay.replayEntry(entry);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    lastDigest = entry.getDigest();
  }

  private void addRecord(BatchReader record, byte reasonCode, long originalSequence) {
    if (record.getSequence() != lastSequence + 1) {
      firstSequence = record.getSequence();
      closeCount = 0;
    }
    lastSequence = record.getSequence();
    if (LoggedRecords.findNextDay(record, reasonCode) > 1) {
      closeCount++;
    }
  }
}
