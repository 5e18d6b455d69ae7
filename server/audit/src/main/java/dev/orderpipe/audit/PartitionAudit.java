package dev.orderpipe.audit;

import dev.orderpipe.consensus.store.Entry;
import dev.orderpipe.consensus.store.LogAudit;
import dev.orderpipe.io.Disk;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.protocol.partition.PartitionMap;
import dev.orderpipe.protocol.partition.Split;
import dev.orderpipe.protocol.partition.SplitCommit;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.subscriber.EventDecoder;
import dev.orderpipe.subscriber.FeedHandler;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Exports the events of one partition from this machine's files. The audit record supplies them. A
 * replay of the log adds those that a crash or an earlier release left unrecorded.
 */
final class PartitionAudit {
  private static final long PROGRESS_INTERVAL_NS = 5_000_000_000L;

  /** The segments of earlier releases and of this one, and the first sequence number to replay. */
  private record ReplayedLog(List<Disk> olderDisks, List<Disk> currentDisks, long firstSequence) {
    List<Disk> listDisks() {
      return Stream.concat(olderDisks.stream(), currentDisks.stream()).toList();
    }
  }

  private final Set<Path> linkedFiles = new HashSet<>();
  private final LocalFiles files;
  private final AuditQuery query;
  private final Coverage coverage;
  private final PrintWriter report;
  private long lastProgressNs = System.nanoTime();

  /** The child of a split in the record that the configuration lacks. */
  private @Nullable Split unknownSplit;

  PartitionAudit(LocalFiles files, AuditQuery query, PrintWriter report) {
    this.files = files;
    this.query = query;
    this.report = report;
    coverage = new Coverage(query.range(), getMap().getFirstSequence(files.partition()));
  }

  /** Returns in which way less was covered than was asked for, if that is so. */
  Optional<String> exportEvents(
      PartitionEnd liveEnd, Predicate<BatchReader> filter, FeedHandler handler) throws IOException {
    try (WorkDirectory work = new WorkDirectory()) {
      LoggedDigests digests =
          new LoggedDigests(work.createDisks(files.listClosedLogs()), this::printLine);
      try (AuditCursor cursor =
          new AuditCursor(
              isArchived -> linkNewRecordFiles(work, isArchived),
              digests,
              query.selectUnprovedFiles(),
              this::printLine)) {
        cursor.seek(query.range());
        StoppedLogs logs = new StoppedLogs(files, work, this::printLine);
        PartitionEnd end = selectEnd(liveEnd, logs.findEnd(cursor.getLastIndex()));
        EventDecoder decoder =
            new EventDecoder(files.cluster().config().clusterId(), files.partition());
        EventMerger merger =
            new EventMerger(
                cursor,
                record -> checkSplit(record, end) && filter.test(record),
                decoder,
                coverage,
                handler);
        ReplayedLog log = selectLog(work, logs, digests);
        provePreUpgradeRows(work, log, cursor);
        long replayedSequence = replayLog(work, log, merger);
        merger.exportRecordedBefore(Long.MAX_VALUE);
        coverage.skipThrough(Math.max(end.sequence(), replayedSequence));
        cursor.getUnprovedRows().forEach(coverage::addUnprovedRows);
        return reportCoverage(end, merger.getComparedCount());
      }
    }
  }

  private PartitionMap getMap() {
    return files.cluster().config().getPartitionMap();
  }

  /** Returns false for the record of a split. One after {@code end} has followed the call. */
  private boolean checkSplit(BatchReader record, PartitionEnd end) {
    if (record.getSessionId() != Sessions.SEQUENCER
        || record.isLegacy()
        || record.getRecordType() != RecordType.SPLIT_COMMITTED) {
      return true;
    }
    Split split = SplitCommit.decodeRecord(record).toSplit(record.getSequence());
    if (split.child() >= getMap().getPartitionCount()
        && query.partition() == null
        && (record.getSequence() <= end.sequence() || end.uncertainty() != null)) {
      unknownSplit = split;
    }
    return false;
  }

  private ReplayedLog selectLog(WorkDirectory work, StoppedLogs logs, LoggedDigests digests)
      throws IOException {
    List<List<Path>> olderSegments = new ArrayList<>(files.listPreUpgradeSegments());
    List<List<Path>> currentSegments = new ArrayList<>();
    if (files.listRunningSequencers().isEmpty()) {
      addLongestLog(logs, /* isUpgraded= */ false, olderSegments);
      addLongestLog(logs, /* isUpgraded= */ true, currentSegments);
    }
    return addArchivedSegments(
        new ReplayedLog(work.createDisks(olderSegments), work.createDisks(currentSegments), 1),
        work.createDisks(files.listArchivedSegments()),
        digests);
  }

  private ReplayedLog addArchivedSegments(
      ReplayedLog own, List<Disk> archivedDisks, LoggedDigests digests) throws IOException {
    ArchivedLog archive = new ArchivedLog(archivedDisks, own.listDisks(), digests);
    Optional<UnprovedRows> unproved = archive.findUnprovedRows();
    long firstSequence = 1;
    if (query.includesUnproved()) {
      unproved.ifPresent(coverage::addUnprovedRows);
    } else if (unproved.isPresent()) {
      firstSequence = unproved.get().lastSequence() + 1;
      printLine(
          UnprovedRows.describeOmission(
              "the archived log before sequence number " + firstSequence));
      if (!archive.isEndProved()) {
        return own;
      }
    }
    return new ReplayedLog(
        Stream.concat(archivedDisks.stream(), own.olderDisks().stream()).toList(),
        own.currentDisks(),
        firstSequence);
  }

  /** Treats pre-upgrade rows before a gap like those of a sequencer's own record files. */
  private void provePreUpgradeRows(WorkDirectory work, ReplayedLog log, AuditCursor cursor)
      throws IOException {
    HistorySelection record = cursor.findSelection().orElse(null);
    if (record == null) {
      return;
    }
    Optional<UnprovedRows> unproved =
        PreUpgradeProof.findUnprovedRows(
            work.createDisks(files.listPreUpgradeSegments()), log.listDisks(), record);
    unproved.ifPresent(coverage::addUnprovedRows);
    if (unproved.isEmpty() || record.selectsOwnFiles()) {
      return;
    }
    long firstSequence = unproved.get().lastSequence() + 1;
    printLine(
        UnprovedRows.describeOmission(
            "the pre-upgrade log before sequence number " + firstSequence));
    coverage.skipThrough(firstSequence - 1);
  }

  private static PartitionEnd selectEnd(PartitionEnd liveEnd, PartitionEnd loggedEnd) {
    if (liveEnd.uncertainty() == null) {
      return liveEnd;
    }
    return new PartitionEnd(
        Math.max(liveEnd.sequence(), loggedEnd.sequence()),
        loggedEnd.uncertainty() == null
            ? null
            : liveEnd.uncertainty() + ", and " + loggedEnd.uncertainty());
  }

  private Optional<String> reportCoverage(PartitionEnd end, long comparedCount) {
    printLine(coverage.describeSelection());
    Optional<String> shortfall =
        unknownSplit == null
            ? coverage.findShortfall(end)
            : Optional.of(
                "cluster.toml lacks partition %d, which was split off at sequence number %d"
                    .formatted(unknownSplit.child(), unknownSplit.forkSequence()));
    if (shortfall.isEmpty()) {
      printLine(
          "the hash chain is intact"
              + (comparedCount == 0
                  ? ""
                  : ", and a replay reproduced " + comparedCount + " recorded decisions"));
    }
    return shortfall;
  }

  /** Returns the record files that no earlier call has returned. */
  private List<Disk> linkNewRecordFiles(WorkDirectory work, boolean isArchived) throws IOException {
    return work.createDisks(
        files.listRecordFiles(isArchived).stream()
            .map(group -> group.stream().filter(linkedFiles::add).toList())
            .filter(group -> !group.isEmpty())
            .toList());
  }

  private void addLongestLog(StoppedLogs logs, boolean isUpgraded, List<List<Path>> segments)
      throws IOException {
    Optional<NodeConfig> node = logs.findLongestLog(log -> files.isUpgraded(log) == isUpgraded);
    if (node.isPresent()) {
      segments.add(files.listSegments(node.get()));
    }
  }

  /** Returns the sequence number of the last committed request. */
  private long replayLog(WorkDirectory work, ReplayedLog log, EventMerger merger)
      throws IOException {
    List<Disk> disks = log.listDisks();
    if (disks.isEmpty()) {
      return 0;
    }
    LoggedCheckpoints checkpoints = new LoggedCheckpoints();
    LogAudit.Summary olderLog = LogAudit.readEntries(log.olderDisks(), checkpoints::addEntry);
    LogAudit.Summary currentLog = LogAudit.readEntries(log.currentDisks(), checkpoints::addEntry);
    long missingCount = olderLog.missingCount() + currentLog.missingCount();
    if (missingCount > 0) {
      printLine(missingCount + " entries of the log are corrupt or missing");
    }
    try (OfflinePipeline stages = new OfflinePipeline(files.cluster().config())) {
      stages.addInitialStages(files, work);
      LogReplay replay =
          new LogReplay(
              stages,
              checkpoints,
              olderLog.lastIndex(),
              (record, reasonCode, originalSequence) -> {
                if (record.getSequence() >= log.firstSequence()) {
                  merger.onRecord(record, reasonCode, originalSequence);
                }
              });
      LogAudit.readEntries(disks, entry -> replayEntry(replay, entry));
      replay.findOmissionCause().ifPresent(this::printLine);
      return replay.getLastRequestSequence();
    }
  }

  private void replayEntry(LogReplay replay, Entry entry) {
    if (coverage.isFinished()) {
      return;
    }
    try {
      replay.replayEntry(entry);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (System.nanoTime() - lastProgressNs >= PROGRESS_INTERVAL_NS) {
      lastProgressNs = System.nanoTime();
      printLine("replaying log entry " + entry.getIndex());
    }
  }

  private void printLine(String text) {
    report.println("partition " + files.partition() + ": " + text);
  }
}
