package dev.orderpipe.audit;

import dev.orderpipe.consensus.store.Entry;
import dev.orderpipe.consensus.store.LogAudit;
import dev.orderpipe.io.Disk;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.storage.StorageSettings;
import dev.orderpipe.subscriber.EventDecoder;
import dev.orderpipe.subscriber.FeedHandler;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;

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
  Optional<String> exportEvents(FeedHandler handler) throws IOException {
    long liveSequence = LiveEnd.awaitRecorded(files);
    try (WorkDirectory work = new WorkDirectory();
        RecordCursor cursor =
            new RecordCursor(work.createDisks(files.listRecordFiles()), this::printLine)) {
      cursor.seek(range);
      long recordedIndex = cursor.getLastIndex();
      EventDecoder decoder =
          new EventDecoder(files.cluster().config().clusterId(), files.partition());
      EventMerger merger = new EventMerger(cursor, decoder, coverage, handler, files.hasOlderLog());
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
    List<Disk> segments = work.createDisks(files.listSegments());
    if (segments.isEmpty()) {
      return new ReplayEnd(new LogAudit.Summary(0, 0, 0, 0), 0);
    }
    try (OfflineStage order = openStage(Role.ORDER, work);
        OfflineStage risk = openStage(Role.RISK, work);
        OfflineStage reply = openStage(Role.REPLY, work)) {
      LogReplay replay = new LogReplay(List.of(order, risk, reply), merger, files.hasOlderLog());
      LogAudit.Summary log = LogAudit.readEntries(segments, entry -> replayEntry(replay, entry));
      return new ReplayEnd(log, replay.getLastRequestSequence());
    }
  }

  private OfflineStage openStage(Role role, WorkDirectory work) throws IOException {
    long indexMemoryBytes = files.cluster().config().limits().indexMemoryMib() << 20;
    return new OfflineStage(
        role,
        work.createDisk(files.listSnapshotFiles(role)),
        StorageSettings.createDefault(indexMemoryBytes));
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
