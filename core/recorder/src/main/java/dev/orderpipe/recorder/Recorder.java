package dev.orderpipe.recorder;

import dev.orderpipe.consensus.MemberState;
import dev.orderpipe.consensus.ReplicatedLog;
import dev.orderpipe.consensus.member.LogCursor;
import dev.orderpipe.consensus.member.LogMember;
import dev.orderpipe.feed.decisions.DecisionCollector;
import dev.orderpipe.feed.exchange.FeedClient;
import dev.orderpipe.feed.exchange.FeedEnvelope;
import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Worker;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.transport.MessageHandler;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Sender;
import dev.orderpipe.protocol.transport.SlotChannel;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.recorder.store.AuditFile;
import dev.orderpipe.recorder.store.AuditStore;
import dev.orderpipe.sequencer.AuditLog;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a sequencer's audit record, and serves the feed from it. It runs on the sequencer's polling
 * thread, which only copies entries and sends the live streams; journal/audit-record.md describes
 * the design.
 */
public final class Recorder implements Agent, AuditLog, MessageHandler {
  private static final Logger LOG = LoggerFactory.getLogger(Recorder.class);
  static final String FAILURE_METRIC = "audit_failures_total";

  /** An eighth of a reply replica's memory for decisions, which only a sync frees. */
  private static final long MAX_UNSYNCED_DECISION_BYTES = 4 << 20;

  private record OpenRecord(AuditStore store, AuditWriter writer, AuditMaintenance maintenance) {}

  private final AuditEntryRing ring = new AuditEntryRing();
  private final TradingDayIndex days = new TradingDayIndex();
  private final LagDetector lag = new LagDetector();
  private final RecorderContext context;
  private final ReplicatedLog log;
  private final Worker writerThread;
  private final DecisionCollector decisions;
  private final List<NodeId> peers;

  /** The opener uses it first, and then the gap filler. */
  private final FeedClient client;

  private final AuditOpener opener;
  private final EntryJoiner joiner;
  private final FeedProgress progress;
  private final StreamSender streams;
  private final FeedServer server;
  private final AtomicLong completeGauge;
  private final AtomicLong limitGauge;
  private @Nullable OpenRecord open;
  private long storedCheckpointIndex;
  private long stableIndex;
  private long inheritedSequence;
  private long syncedDecisionBytes;
  private boolean wasBackfilled;

  /** Also adds the feed to the services of the node's TCP port. */
  public Recorder(RecorderContext context, LogMember log) {
    this.context = context;
    this.log = log;
    Environment environment = context.environment();
    Transport transport = context.transport();
    LogCursor entries = log.createCursor("audit-log-reader");
    writerThread = environment.createWorker("audit-writer", Environment.Priority.BACKGROUND);
    decisions = new DecisionCollector(transport, environment.getClock());
    peers = List.of(context.self().getPeer(0), context.self().getPeer(1));
    client = new FeedClient(environment, context.transportSettings(), transport.getKeyring());
    opener =
        new AuditOpener(
            environment,
            writerThread,
            context.disk(),
            log,
            entries,
            new PeerComparison(peers, client, transport.getSlotChannel()));
    joiner = new EntryJoiner(entries, decisions, days, ring);
    progress = new FeedProgress(environment);
    streams = new StreamSender(environment);
    server = new FeedServer(context, ring, progress, streams);
    completeGauge = environment.getMetrics().register("audit_complete");
    limitGauge = environment.getMetrics().register("audit_at_limit");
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

  /**
   * The stages recompute only the decisions after the stable checkpoint. So a checkpoint is
   * reported only once the record is durable through it, however long that takes.
   */
  @Override
  public long getStoredCheckpointIndex() {
    return storedCheckpointIndex;
  }

  @Override
  public boolean isVerifiedCopy() {
    // A gap that the verification finds precedes its end, so the order of the reads matters.
    return open != null && open.maintenance().isVerified() && isBackfilled();
  }

  @Override
  public boolean isBackfilling() {
    return open == null || !wasBackfilled || !open.maintenance().isBackfilled();
  }

  private boolean isBackfilled() {
    return open != null
        && Math.min(open.writer().getDurableIndex(), open.store().getLastIndex()) >= stableIndex
        && open.maintenance().isBackfilled();
  }

  @Override
  public void setInheritedSequence(long sequence) {
    inheritedSequence = sequence;
  }

  @Override
  public void recordLiveReader(long nowNs) {
    progress.recordLiveSubscriber(nowNs);
  }

  @Override
  public boolean isAtLimit() {
    return limitGauge.get() != 0;
  }

  @Override
  public void onPartitionState(
      long stableIndex, long commitIndex, boolean isConnected, boolean refusesOrders) {
    this.stableIndex = stableIndex;
    SlotChannel slots = context.transport().getSlotChannel();
    ring.setHasStandby(
        slots.getSiteMap().standby().exists() && slots.getSiteMap().isPrimary(slots.getSiteId()));
    if (open == null) {
      limitGauge.set(opener.isFailing() ? 1 : 0);
      return;
    }
    long nowNs = context.environment().getClock().getMonotonicNs();
    AuditMaintenance maintenance = open.maintenance();
    maintenance.setRefusesOrders(refusesOrders);
    maintenance.setInheritedSequence(inheritedSequence);
    open.writer().setPaused(!maintenance.mayGrow());
    boolean isFailing = open.writer().isFailing();
    limitGauge.set(isFailing || maintenance.isFull() || decisions.hasLargeBacklog(nowNs) ? 1 : 0);
    lag.addSample(commitIndex, nowNs);
    boolean hasEnd = isConnected && !isFailing && lag.isCurrent(open.store().getLastIndex());
    completeGauge.set(hasEnd && maintenance.isVerified() && maintenance.isGapless() ? 1 : 0);
    if (!wasBackfilled && isConnected && isBackfilled()) {
      wasBackfilled = true;
      LOG.info("The audit record has the peers' rows through checkpoint {}", stableIndex);
    }
  }

  @Override
  public void onMessage(Sender sender, MessageType type, Buffer buffer, int offset, int length) {
    decisions.onMessage(sender, type, buffer, offset, length);
  }

  @Override
  public int doWork(long nowNs) {
    if (open == null) {
      AuditStore store = opener.pollStore(nowNs);
      if (store == null) {
        return 0;
      }
      open = startRecording(store);
    }
    AuditWriter writer = open.writer();
    int entryCount = joiner.joinEntries(writer.getRetainedNumber(), nowNs);
    progress.publishProgress(entryCount > 0, joiner.isLive(nowNs), nowNs);
    decisions.setDemand(log.getCommitIndex(), progress.getDeferralMs(nowNs));
    if (progress.hasLiveReader(nowNs) && log.getState() == MemberState.ACTIVE) {
      progress.publishLogEnd(log.getLastIndex(), joiner.getLastJoinedIndex(), nowNs);
    }
    requestSyncIfDue(writer);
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

  private OpenRecord startRecording(AuditStore store) {
    AuditFile last = store.findLastFile();
    decisions.restartAt(last == null ? 1 : last.lastIndex() + 1);
    server.setStore(store);
    Environment environment = context.environment();
    GapFiller filler =
        new GapFiller(peers, store, context.limits(), client, context.transport().getSlotChannel());
    AuditWriter writer = new AuditWriter(environment, writerThread, ring, store, context.limits());
    return new OpenRecord(store, writer, new AuditMaintenance(context, store, filler, days));
  }

  private void requestSyncIfDue(AuditWriter writer) {
    long durableIndex = writer.getDurableIndex();
    long snapshotIndex = log.getDurableSnapshotIndex();
    if (durableIndex >= snapshotIndex) {
      storedCheckpointIndex = snapshotIndex;
    }
    decisions.setDurableIndex(durableIndex);
    long joinedIndex = decisions.getNextIndex() - 1;
    boolean isDue =
        (durableIndex < snapshotIndex && joinedIndex >= snapshotIndex)
            || (durableIndex < stableIndex && joinedIndex >= stableIndex)
            || joiner.getDecisionBytes() - syncedDecisionBytes >= MAX_UNSYNCED_DECISION_BYTES;
    if (isDue && writer.tryRequestSync(joinedIndex)) {
      syncedDecisionBytes = joiner.getDecisionBytes();
    }
  }
}
