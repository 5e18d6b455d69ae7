package dev.orderpipe.recorder;

import dev.orderpipe.consensus.LogCursor;
import dev.orderpipe.consensus.LogMember;
import dev.orderpipe.consensus.ReplicatedLog;
import dev.orderpipe.feed.decisions.DecisionCollector;
import dev.orderpipe.feed.exchange.FeedClient;
import dev.orderpipe.feed.exchange.FeedEnvelope;
import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Worker;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.transport.MessageHandler;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Sender;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.recorder.store.RecordFile;
import dev.orderpipe.recorder.store.RecordStore;
import dev.orderpipe.sequencer.AuditRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a sequencer's audit record, and serves the feed from it. It runs on the sequencer's polling
 * thread, which only copies entries and sends the live streams; docs/audit.md describes the design.
 */
public final class Recorder implements Agent, AuditRecord, MessageHandler {
  static final String FAILURE_METRIC = "audit_failures_total";

  private record OpenRecord(RecordWriter writer, RecordMaintenance maintenance) {}

  private final EntryRing ring = new EntryRing();
  private final TradingDayIndex days = new TradingDayIndex();
  private final CheckpointGate gate = new CheckpointGate();
  private final RecorderContext context;
  private final ReplicatedLog log;
  private final Worker writerThread;
  private final DecisionCollector decisions;
  private final RecordOpener opener;
  private final EntryJoiner joiner;
  private final FeedProgress progress;
  private final StreamSender streams;
  private final FeedServer server;
  private @Nullable OpenRecord open;

  /** Also adds the feed to the services of the node's TCP port. */
  public Recorder(RecorderContext context, LogMember log) {
    this.context = context;
    this.log = log;
    Environment environment = context.environment();
    Transport transport = context.transport();
    LogCursor entries = log.createCursor("audit-log-reader");
    writerThread = environment.createWorker("audit-writer", Environment.Priority.BACKGROUND);
    decisions = new DecisionCollector(transport, environment.getClock());
    opener = new RecordOpener(environment, writerThread, context.disk(), log, entries);
    joiner = new EntryJoiner(entries, decisions, days, ring);
    progress = new FeedProgress(environment);
    streams = new StreamSender(environment);
    server = new FeedServer(context, ring, progress, streams);
    transport.getBulkTransport().addClientService(FeedEnvelope.FORMAT, server);
  }

  @Override
  public void onEntry(long index, int tradingDay) {
    days.addEntry(index, tradingDay);
  }

  @Override
  public void onSnapshot(long index, int tradingDay) {
    days.restartAfter(index, tradingDay);
  }

  @Override
  public long getStoredCheckpointIndex() {
    return gate.getReportedIndex();
  }

  @Override
  public void onMessage(Sender sender, MessageType type, Buffer buffer, int offset, int length) {
    decisions.onMessage(sender, type, buffer, offset, length);
  }

  @Override
  public int doWork(long nowNs) {
    if (open == null) {
      gate.update(
          log.getDurableSnapshotIndex(), opener.isFailing(), /* isUndecided= */ false, nowNs);
      RecordStore store = opener.pollStore(nowNs);
      if (store == null) {
        return 0;
      }
      open = startRecording(store);
    }
    RecordWriter writer = open.writer();
    int entryCount = joiner.joinEntries(writer.getRetainedNumber(), nowNs);
    progress.publishProgress(entryCount > 0, joiner.isLive(nowNs), nowNs);
    decisions.setDemand(log.getCommitIndex(), progress.hasLiveSubscriber(nowNs));
    updateGate(writer, nowNs);
    if (entryCount > 0) {
      // Requests do not wait for the streams.
      context.transport().flush();
    }
    return entryCount
        + streams.sendEntries(ring.getLastSequence(), nowNs)
        + decisions.doWork(nowNs)
        + writer.doWork(nowNs)
        + open.maintenance().doWork(nowNs);
  }

  /** The sequencer's heartbeats start cycles often enough for the timeouts that this omits. */
  @Override
  public long getNextDeadlineNs() {
    return open == null
        ? Long.MAX_VALUE
        : Math.min(
            Math.min(decisions.getNextDeadlineNs(), streams.getNextDeadlineNs()),
            Math.min(open.writer().getNextDeadlineNs(), open.maintenance().getNextDeadlineNs()));
  }

  private OpenRecord startRecording(RecordStore store) {
    RecordFile last = store.findLastFile();
    decisions.restartAt(last == null ? 1 : last.lastIndex() + 1);
    server.setStore(store);
    Environment environment = context.environment();
    FeedClient client = new FeedClient(environment, context.transportSettings(), context.feedKey());
    GapFiller filler =
        new GapFiller(
            List.of(context.self().getPeer(0), context.self().getPeer(1)),
            store,
            context.limits(),
            client,
            context.transport().getSlotChannel());
    RecordWriter writer =
        new RecordWriter(environment, writerThread, ring, store, context.limits());
    return new OpenRecord(writer, new RecordMaintenance(context, store, writer, filler, days));
  }

  private void updateGate(RecordWriter writer, long nowNs) {
    long snapshotIndex = log.getDurableSnapshotIndex();
    boolean isDurable = writer.getDurableIndex() >= snapshotIndex;
    if (!isDurable && decisions.getNextIndex() > snapshotIndex) {
      writer.requestSync(decisions.getNextIndex() - 1);
    }
    long releasedIndex = decisions.getReleasedIndex(nowNs);
    boolean isUndecided = releasedIndex >= 0 && releasedIndex < snapshotIndex;
    gate.update(snapshotIndex, isDurable || writer.isFailing(), isUndecided, nowNs);
  }
}
