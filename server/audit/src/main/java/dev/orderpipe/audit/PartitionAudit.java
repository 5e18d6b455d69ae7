package dev.orderpipe.audit;

import dev.orderpipe.consensus.store.Entry;
import dev.orderpipe.consensus.store.LogAudit;
import dev.orderpipe.io.Disk;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.replica.snapshot.CheckpointId;
import dev.orderpipe.subscriber.EventDecoder;
import dev.orderpipe.subscriber.FeedHandler;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Exports the events of one partition from this machine's files. The audit record supplies them. A
 * replay of the log adds those that a crash or an earlier release left unrecorded.
 */
final class PartitionAudit {
  private static final long PROGRESS_INTERVAL_NS = 5_000_000_000L;

  private final LocalFiles files;
  private final AuditRange range;
  private final Coverage coverage;
  private final PrintWriter report;
  private long lastIntactIndex;
  private long lastProgressNs = System.nanoTime();

  PartitionAudit(LocalFiles files, AuditRange range, PrintWriter report) {
    this.files = files;
    this.range = range;
    this.report = report;
    coverage = new Coverage(range);
  }

  /** Returns in which way less was covered than was asked for, if that is so. */
  Optional<String> exportEvents(Predicate<BatchReader> filter, FeedHandler handler)
      throws IOException {
    long liveSequence = LiveEnd.awaitRecorded(files);
    try (WorkDirectory work = new WorkDirectory();
        RecordCursor cursor =
            new RecordCursor(work.createDisks(files.listRecordFiles()), this::printLine)) {
      cursor.seek(range);
      long recordedIndex = cursor.getLastIndex();
      EventDecoder decoder =
          new EventDecoder(files.cluster().config().clusterId(), files.partition());
      EventMerger merger = new EventMerger(cursor, filter, decoder, coverage, handler);
      ReplayEnd end = replayLog(work, merger);
      merger.exportRecordedBefore(Long.MAX_VALUE);
      coverage.skipThrough(Math.max(liveSequence, end.lastRequestSequence()));

      printLine(coverage.describeSelection());
      if (end.log().lastIndex() + end.log().unconfirmedCount()
          > Math.max(recordedIndex, end.log().lastIndex())) {
        printLine(
            "the log ends with entries whose commit this disk does not record; they appear after"
                + " the next start");
      }
      if (!coverage.isFinished()
          && end.log().lastIndex() > Math.max(recordedIndex, lastIntactIndex)) {
        return Optional.of("the last entries of the log are corrupt or missing");
      }
      if (coverage.findShortfall().isEmpty()) {
        printLine(
            "the hash chain is intact"
                + (merger.getComparedCount() == 0
                    ? ""
                    : ", and a replay reproduced "
                        + merger.getComparedCount()
                        + " recorded decisions"));
      }
      return coverage.findShortfall();
    }
  }

  private record ReplayEnd(LogAudit.Summary log, long lastRequestSequence) {}

  private ReplayEnd replayLog(WorkDirectory work, EventMerger merger) throws IOException {
    List<Disk> olderDisks = work.createDisks(files.listPreUpgradeSegments());
    List<Disk> currentDisks = work.createDisks(files.listCurrentSegments());
    List<Disk> disks = Stream.concat(olderDisks.stream(), currentDisks.stream()).toList();
    if (disks.isEmpty()) {
      return new ReplayEnd(new LogAudit.Summary(0, 0, 0, 0), 0);
    }
    LoggedCheckpoints checkpoints = new LoggedCheckpoints();
    LogAudit.Summary olderLog = LogAudit.readEntries(olderDisks, checkpoints::addEntry);
    LogAudit.Summary currentLog = LogAudit.readEntries(currentDisks, checkpoints::addEntry);
    long missingCount = olderLog.missingCount() + currentLog.missingCount();
    if (missingCount > 0) {
      printLine(missingCount + " entries of the log are corrupt or missing");
    }
    try (OfflinePipeline stages = new OfflinePipeline(files.cluster().config())) {
      for (Role role : Role.STAGES) {
        stages.addStage(role, work.createDisk(files.listSnapshotFiles(role)), CheckpointId.INITIAL);
      }
      LogReplay replay = new LogReplay(stages, checkpoints, olderLog.lastIndex(), merger);
      LogAudit.Summary log = LogAudit.readEntries(disks, entry -> replayEntry(replay, entry));
      replay.findOmissionCause().ifPresent(this::printLine);
      return new ReplayEnd(log, replay.getLastRequestSequence());
    }
  }

  private void replayEntry(LogReplay replay, Entry entry) {
    lastIntactIndex = entry.getIndex();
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
