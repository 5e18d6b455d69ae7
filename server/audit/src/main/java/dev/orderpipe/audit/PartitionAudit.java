package dev.orderpipe.audit;

import dev.orderpipe.consensus.store.Entry;
import dev.orderpipe.consensus.store.LogAudit;
import dev.orderpipe.node.NodeSettings;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.NodeConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.List;

/** Replays one sequencer's log, and reports what that proved. */
public final class PartitionAudit {
  private static final long PROGRESS_INTERVAL_NS = 5_000_000_000L;

  private final LocalFiles files;
  private final NodeConfig sequencer;
  private final PrintWriter report;
  private long lastProgressNs = System.nanoTime();

  public PartitionAudit(LocalFiles files, NodeConfig sequencer, PrintWriter report) {
    this.files = files;
    this.sequencer = sequencer;
    this.report = report;
  }

  /** Throws {@link IOException} if the log is damaged or the replay contradicts it. */
  public void execute(LogReplay.RecordHandler handler) throws IOException {
    try (WorkDirectory work = new WorkDirectory();
        OfflineStage order = openStage(Role.ORDER, work);
        OfflineStage risk = openStage(Role.RISK, work);
        OfflineStage reply = openStage(Role.REPLY, work)) {
      LogReplay replay = new LogReplay(List.of(order, risk, reply), handler);
      LogAudit.Summary log =
          LogAudit.readEntries(
              work.createDisk(files.listSegments(sequencer)), entry -> replayEntry(replay, entry));
      reportResult(log, replay.getCoverage());
    }
  }

  private OfflineStage openStage(Role role, WorkDirectory work) throws IOException {
    NodeSettings settings =
        NodeSettings.createDefault(
            files.cluster().config(), files.partition(), /* nodesPerCore= */ 1);
    return new OfflineStage(
        role, work.createDisk(files.listSnapshotFiles(role)), settings.storage());
  }

  private void replayEntry(LogReplay replay, Entry entry) {
    try {
      replay.replayEntry(entry);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (System.nanoTime() - lastProgressNs >= PROGRESS_INTERVAL_NS) {
      lastProgressNs = System.nanoTime();
      printLine("reading log entry " + entry.getIndex());
    }
  }

  private void reportResult(LogAudit.Summary log, LogReplay.Coverage coverage) throws IOException {
    if (coverage.lastSequence() == 0) {
      throw new IOException(
          "this machine has no snapshots from which the log of " + sequencer.name() + " continues");
    }
    printLine(
        "replayed sequence numbers " + coverage.firstSequence() + " to " + coverage.lastSequence());
    if (coverage.skippedEntryCount() > 0) {
      printLine(
          coverage.skippedEntryCount()
              + " log entries were not replayed, because no snapshot precedes them");
    }
    if (log.unconfirmedCount() > 0) {
      printLine(
          log.unconfirmedCount()
              + " log entries at the end were not replayed, because the disk does not record their"
              + " commit");
    }
    if (log.missingCount() > 0) {
      throw new IOException(
          "%d entries of the log of %s are corrupt or missing; try another with --sequencer"
              .formatted(log.missingCount(), sequencer.name()));
    }
    printLine(
        coverage.verifiedSequence() == 0
            ? "the hash chain is intact; the log has no stable checkpoint whose digests could be"
                + " compared"
            : "the hash chain is intact, and the stage digests match the cluster's through sequence"
                + " number "
                + coverage.verifiedSequence());
  }

  private void printLine(String text) {
    report.println(sequencer.name() + ": " + text);
  }
}
