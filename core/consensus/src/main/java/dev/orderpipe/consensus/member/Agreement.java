package dev.orderpipe.consensus.member;

import dev.orderpipe.consensus.codec.RecoveryRequestDecoder;
import dev.orderpipe.consensus.codec.RecoveryResponseDecoder;
import dev.orderpipe.consensus.codec.StatusDecoder;
import dev.orderpipe.consensus.recovery.AbsenceMonitor;
import dev.orderpipe.consensus.recovery.MemberRecovery;
import dev.orderpipe.consensus.recovery.WitnessCheck;
import dev.orderpipe.consensus.replication.CommitTracker;
import dev.orderpipe.consensus.replication.LogMatcher;
import dev.orderpipe.consensus.state.MemberContext;
import dev.orderpipe.consensus.state.ProtocolClock;
import dev.orderpipe.consensus.view.ConnectionProbe;
import dev.orderpipe.consensus.view.LeaderSelection;
import dev.orderpipe.consensus.view.SlownessDetector;
import dev.orderpipe.consensus.view.ViewChange;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.transport.MessageHandler;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Sender;
import dev.orderpipe.protocol.witness.WitnessResponseDecoder;

/** Runs the protocol between the members, whose result is the local log's commit index. */
final class Agreement implements MessageHandler, AutoCloseable {
  private static final int VERSION = StatusDecoder.SCHEMA_VERSION;

  private final StatusDecoder status = new StatusDecoder();
  private final MessageValidator validator = new MessageValidator();
  private final MemberContext context;
  private final MemberRecovery recovery;
  private final AbsenceMonitor absences;
  private final WitnessCheck witnesses;
  private final SlownessDetector slowness;
  private final ViewChange viewChange;
  private final Replication replication;
  private final StatusPublisher publisher;
  private final CommitTracker commitTracker;
  private final ConnectionProbe firstProbe;
  private final ConnectionProbe secondProbe;

  Agreement(MemberContext context, LeaderSelection selection, WitnessCheck witnesses) {
    this.witnesses = witnesses;
    this.context = context;
    LogMatcher matcher = new LogMatcher(context);
    recovery = new MemberRecovery(context);
    absences = new AbsenceMonitor(context, recovery);
    slowness = new SlownessDetector(context);
    viewChange = new ViewChange(context, selection, slowness);
    replication = new Replication(context, matcher, witnesses);
    publisher = new StatusPublisher(context, slowness);
    commitTracker = new CommitTracker(context, matcher);
    firstProbe = new ConnectionProbe(context, context.members().getFirstPeer());
    secondProbe = new ConnectionProbe(context, context.members().getSecondPeer());
    recovery.start();
  }

  @Override
  public void onMessage(Sender sender, MessageType type, Buffer buffer, int offset, int length) {
    NodeId node = sender.getNode();
    if (node == null
        || node.equals(NodeId.of(Role.SEQUENCER, context.members().getSelf().getReplicaIndex()))
        || !validator.isWellFormed(type, buffer, offset, length)) {
      context.countEvent("log_unexpected_messages_total");
      return;
    }
    int replicaIndex = node.replicaIndex();
    switch (type) {
      case LOG_STATUS -> {
        context.clock().advanceTo(context.environment().getClock().getMonotonicNs());
        context.members().onStatus(replicaIndex, status.wrap(buffer, offset, length, VERSION));
      }
      case LOG_REPLICATE -> replication.onEntry(replicaIndex, buffer, offset);
      case LOG_REPAIR_REQUEST -> replication.onRepairRequest(replicaIndex, buffer, offset);
      case LOG_REPAIR_END -> replication.onRepairEnd(replicaIndex, buffer, offset);
      case LOG_RECOVERY_REQUEST ->
          recovery.onRequest(
              replicaIndex, new RecoveryRequestDecoder().wrap(buffer, offset, length, VERSION));
      case LOG_RECOVERY_RESPONSE ->
          recovery.onResponse(
              replicaIndex, new RecoveryResponseDecoder().wrap(buffer, offset, length, VERSION));
      case WITNESS_RESPONSE ->
          witnesses.onResponse(
              node, new WitnessResponseDecoder().wrap(buffer, offset, length, VERSION));
      default -> throw new IllegalStateException("message type " + type + " has no handler");
    }
  }

  /** {@code replaying} tells the peers that the listener is far behind the log. */
  int doWork(long monotonicNs, boolean replaying) {
    ProtocolClock clock = context.clock();
    clock.advanceTo(monotonicNs);
    int workCount = context.store().doWork(clock.getNowNs());
    recovery.doWork();
    absences.doWork();
    slowness.doWork();
    viewChange.doWork();
    witnesses.doWork();
    workCount += replication.doWork();
    context.getLog().flush();
    if (recovery.hasIncarnation()) {
      publisher.publishStatus(viewChange.isSuspectingLeader(), replaying);
    }
    commitTracker.advanceCommitIndex();
    firstProbe.doWork();
    secondProbe.doWork();
    if (clock.isTickDue()) {
      clock.scheduleTick(context.environment().getClock());
    }
    return workCount;
  }

  void setAcknowledgesReceipts(boolean acknowledgesReceipts) {
    publisher.setAcknowledgesReceipts(acknowledgesReceipts);
  }

  long getReplicatedIndex() {
    return commitTracker.getReplicatedIndex();
  }

  @Override
  public void close() {
    replication.close();
    firstProbe.close();
    secondProbe.close();
  }
}
