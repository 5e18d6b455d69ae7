package dev.orderpipe.audit;

import dev.orderpipe.consensus.store.Entry;
import dev.orderpipe.consensus.store.LogAudit;
import dev.orderpipe.io.Disk;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.protocol.record.BatchReader;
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

/**
 * Exports the events of one partition from this machine's files. The audit record supplies them. A
 * replay of the log adds those that a crash or an earlier release left unrecorded.
 */
final class PartitionAudit {
  private static final long PROGRESS_INTERVAL_NS = 5_000_000_000L;

  private final Set<Path> linkedFiles = new HashSet<>();
  private final LocalFiles files;
  private final AuditRange range;
  private final Coverage coverage;
  private final PrintWriter report;
  private long lastProgressNs = System.nanoTime();

  PartitionAudit(LocalFiles files, AuditRange range, PrintWriter report) {
    this.files = files;
    this.range = range;
    this.report = report;
    coverage = new Coverage(range);
  }

  /** Returns in which way less was covered than was asked for, if that is so. */
  Optional<String> exportEvents(
      PartitionEnd liveEnd, Predicate<BatchReader> filter, FeedHandler handler) throws IOException {
    try (WorkDirectory work = new WorkDirectory();
        RecordCursor cursor =
            new RecordCursor(
                () -> linkNewRecordFiles(work), files.createOriginFilter(), this::printLine)) {
      cursor.seek(range);
      boolean replaysLog = files.listRunningSequencers().isEmpty();
      StoppedLogs logs = new StoppedLogs(files, work, this::printLine);
      PartitionEnd end = selectEnd(liveEnd, logs.findEnd(cursor.getLastIndex()));
      EventDecoder decoder =
          new EventDecoder(files.cluster().config().clusterId(), files.partition());
      EventMerger merger = new EventMerger(cursor, filter, decoder, coverage, handler);
      List<List<Path>> olderSegments = new ArrayList<>(files.listPreUpgradeSegments());
      List<List<Path>> currentSegments = new ArrayList<>();
      if (replaysLog) {
        addLongestLog(logs, /* isUpgraded= */ false, olderSegments);
        addLongestLog(logs, /* isUpgraded= */ true, currentSegments);
      }
      long replayedSequence =
          replayLog(
              work, work.createDisks(olderSegments), work.createDisks(currentSegments), merger);
      merger.exportRecordedBefore(Long.MAX_VALUE);
      coverage.skipThrough(Math.max(end.sequence(), replayedSequence));
      return reportCoverage(end, merger.getComparedCount());
    }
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
    Optional<String> shortfall = coverage.findShortfall(end);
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
  private List<Disk> linkNewRecordFiles(WorkDirectory work) throws IOException {
    return work.createDisks(
        files.listRecordFiles().stream()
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
  private long replayLog(
      WorkDirectory work, List<Disk> olderDisks, List<Disk> currentDisks, EventMerger merger)
      throws IOException {
    List<Disk> disks = Stream.concat(olderDisks.stream(), currentDisks.stream()).toList();
    if (disks.isEmpty()) {
      return 0;
    }
    LoggedCheckpoints checkpoints = new LoggedCheckpoints();
    LogAudit.Summary olderLog = LogAudit.readEntries(olderDisks, checkpoints::addEntry);
    LogAudit.Summary currentLog = LogAudit.readEntries(currentDisks, checkpoints::addEntry);
    long missingCount = olderLog.missingCount() + currentLog.missingCount();
    if (missingCount > 0) {
      printLine(missingCount + " entries of the log are corrupt or missing");
    }
    try (OfflinePipeline stages = new OfflinePipeline(files.cluster().config())) {
      stages.addInitialStages(files, work);
      LogReplay replay = new LogReplay(stages, checkpoints, olderLog.lastIndex(), merger);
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
