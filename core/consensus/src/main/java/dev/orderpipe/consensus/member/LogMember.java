package dev.orderpipe.consensus.member;

import static java.util.Objects.requireNonNull;

import dev.orderpipe.consensus.EntryHandler;
import dev.orderpipe.consensus.LogListener;
import dev.orderpipe.consensus.LogSettings;
import dev.orderpipe.consensus.MemberState;
import dev.orderpipe.consensus.ReadHandler;
import dev.orderpipe.consensus.ReplicatedLog;
import dev.orderpipe.consensus.codec.Phase;
import dev.orderpipe.consensus.recovery.WitnessCheck;
import dev.orderpipe.consensus.replication.Delivery;
import dev.orderpipe.consensus.replication.HistoryReader;
import dev.orderpipe.consensus.replication.Ordering;
import dev.orderpipe.consensus.state.MemberContext;
import dev.orderpipe.consensus.state.MemberStatus;
import dev.orderpipe.consensus.store.LogStore;
import dev.orderpipe.consensus.store.Snapshot;
import dev.orderpipe.consensus.transfer.TransferServer;
import dev.orderpipe.consensus.view.LeaderSelection;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.Disk;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Network;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.transport.MessageHandler;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Sender;
import dev.orderpipe.protocol.transport.Transport;
import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A member of the replicated log. It handles the messages of the other members and the node's bulk
 * requests. docs/internals/replicated-log.md describes the protocol.
 */
public final class LogMember
    implements ReplicatedLog, MessageHandler, Network.BulkHandler, Closeable {
  private static final long MAX_SLOW_MEMBER_LATENESS_NS = 2_000_000_000;

  private final MemberContext context;
  private final LeaderSelection selection;
  private final Agreement agreement;
  private final WitnessCheck witnesses;
  private final Ordering ordering;
  private final Delivery delivery;
  private final HistoryReader historyReader;
  private final TransferServer transferServer;
  private @Nullable LogListener listener;

  private LogMember(MemberContext context) {
    this.context = context;
    selection = new LeaderSelection(context);
    witnesses = new WitnessCheck(context);
    agreement = new Agreement(context, selection, witnesses);
    ordering = new Ordering(context);
    delivery = new Delivery(context);
    historyReader = new HistoryReader(context);
    transferServer = new TransferServer(context.store());
  }

  /**
   * Checks the disks and opens the log. Blocking. The caller must serve bulk requests, because
   * peers take a refused connection as the end of the process.
   *
   * @param dataDisk holds the files named {@code log-*}; if it is empty, the peers refill it
   * @param proofDisk memory-backed and outside {@code dataDisk}; it must not survive a reboot
   */
  public static LogMember open(
      int replicaIndex,
      LogSettings settings,
      Environment environment,
      Transport transport,
      Disk dataDisk,
      Disk proofDisk)
      throws IOException {
    LogStore store = new LogStore(environment, settings.store(), dataDisk, proofDisk);
    return new LogMember(
        MemberContext.create(replicaIndex, settings, environment, transport, store));
  }

  /** Declares that stages consume this log, so that {@link WitnessCheck} can ask their replicas. */
  public void requireWitnesses() {
    witnesses.requireWitnesses();
  }

  /** Must precede the first {@link #doWork}. */
  public void setListener(LogListener listener) {
    this.listener = listener;
  }

  @Override
  public void onMessage(Sender sender, MessageType type, Buffer buffer, int offset, int length) {
    agreement.onMessage(sender, type, buffer, offset, length);
  }

  @Override
  public void handle(byte[] request, BulkMessage response) throws IOException {
    transferServer.handle(request, response);
  }

  @Override
  public int doWork(long nowNs) {
    LogListener target = requireNonNull(listener, "listener");
    int workCount = agreement.doWork(nowNs, delivery.isReplaying());
    ordering.reportLostLeadership(target);
    workCount += delivery.doWork(target);
    ordering.reportGainedLeadership(target, delivery.getDeliveredIndex());
    if (ordering.isLeader()) {
      witnesses.reviewReports();
      ordering.reportLostLeadership(target);
    }
    return workCount + historyReader.doWork();
  }

  @Override
  public long getNextDeadlineNs() {
    return context.clock().getTickDeadlineNs();
  }

  @Override
  public MemberState getState() {
    if (witnesses.isBlocking() && context.store().isProven()) {
      return MemberState.AWAITING_WITNESSES;
    }
    return switch (context.store().isProven() ? context.view().getPhase() : Phase.HANDSHAKE) {
      case HANDSHAKE, NULL_VAL -> MemberState.RECOVERING;
      case VIEW_CHANGE -> MemberState.VIEW_CHANGE;
      case CATCHING_UP -> MemberState.CATCHING_UP;
      case ACTIVE -> MemberState.ACTIVE;
    };
  }

  @Override
  public boolean isLeader() {
    return ordering.isLeader();
  }

  @Override
  public long getView() {
    return context.view().getNumber();
  }

  @Override
  public int getLeaderReplicaIndex() {
    Phase phase = context.view().getPhase();
    boolean established = phase == Phase.ACTIVE || phase == Phase.CATCHING_UP;
    boolean suspected = context.members().getSelf().isSuspecting(getView());
    return established && !suspected ? context.view().getLeaderReplicaIndex() : NO_LEADER;
  }

  @Override
  public long getCommitIndex() {
    return delivery.getDeliveredIndex();
  }

  @Override
  public long getLastIndex() {
    return context.getLog().getLastIndex();
  }

  @Override
  public void setAcknowledgesReceipts(boolean acknowledgesReceipts) {
    agreement.setAcknowledgesReceipts(acknowledgesReceipts);
  }

  @Override
  public void readReplicated(long index, EntryHandler handler) {
    if (context.getLog().isCached(index) && index <= agreement.getReplicatedIndex()) {
      Delivery.passEntry(context.getLog().getEntry(index), handler);
    }
  }

  @Override
  public boolean containsEntry(long index, long digest) {
    return context.getLog().containsDigest(index, digest);
  }

  @Override
  public int getPreferredPayloadBytes() {
    return context.lossLimit().getPayloadBytes(context.clock().getNowNs());
  }

  @Override
  public boolean canAppend() {
    return ordering.canAppend();
  }

  @Override
  public long append(Buffer payload, int offset, int length) {
    return ordering.append(getView(), payload, offset, length);
  }

  @Override
  public long appendCopy(long view, Buffer payload, int offset, int length) {
    return ordering.append(view, payload, offset, length);
  }

  @Override
  public void flush() {
    ordering.flush();
  }

  @Override
  public boolean isSlow(int replicaIndex) {
    MemberStatus member = context.members().getStatus(replicaIndex);
    // The statuses of a very slow member are too late for the failure detector.
    long latenessNs =
        context.members().getDetector(replicaIndex).getLatenessNs(context.clock().getNowNs());
    return member.isSlow()
        && (context.members().isResponsive(member) || latenessNs < MAX_SLOW_MEMBER_LATENESS_NS);
  }

  @Override
  public void abdicate(String cause) {
    if (context.view().isLeading()) {
      context.view().abdicate(cause);
      context.environment().wakeUp();
    }
  }

  @Override
  public void recordRefusal() {
    selection.recordRefusal();
  }

  @Override
  public void recordSaturation() {
    selection.recordSaturation();
  }

  @Override
  public void setExcluded(int replicaIndex, boolean excluded) {
    selection.setExcluded(replicaIndex, excluded);
  }

  @Override
  public void readCommitted(long firstIndex, ReadHandler handler) {
    historyReader.startRead(firstIndex, getCommitIndex(), handler);
  }

  @Override
  public void saveSnapshot(byte[] state) {
    context
        .store()
        .getSnapshots()
        .addSnapshot(new Snapshot(getCommitIndex(), delivery.getDeliveredDigest(), state));
  }

  @Override
  public long getDurableSnapshotIndex() {
    return context.store().getSnapshots().getDurableIndex();
  }

  @Override
  public void trim(long index) {
    context.store().getSnapshots().trim(index);
  }

  /** Releases threads and files. The polling thread must have stopped. */
  @Override
  public void close() throws IOException {
    agreement.close();
    delivery.close();
    historyReader.close();
    context.store().close();
  }

  /** Returns a cursor whose background reads run on a worker called {@code workerName}. */
  public LogCursor createCursor(String workerName) {
    return new LogCursor(context, this, workerName);
  }
}
