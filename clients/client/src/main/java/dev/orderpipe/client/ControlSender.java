package dev.orderpipe.client;

import dev.orderpipe.io.Metrics;
import dev.orderpipe.protocol.Flags;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.control.CloseSessionEncoder;
import dev.orderpipe.protocol.control.OpenSessionEncoder;
import dev.orderpipe.protocol.control.ReplyNakEncoder;
import dev.orderpipe.protocol.control.SessionProbeEncoder;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Outbox;
import dev.orderpipe.protocol.transport.Transport;
import java.util.concurrent.atomic.AtomicLong;

/** Encodes every client message except {@code Requests}. */
final class ControlSender {
  /** The failure detector needs samples of about this many datagrams to tell 1% loss from none. */
  private static final int DATAGRAMS_PER_LOSS_REPORT = 128;

  private final SessionProbeEncoder probe = new SessionProbeEncoder();
  private final ReplyNakEncoder nak = new ReplyNakEncoder();
  private final Transport transport;
  private final boolean reportsLoss;
  private final SequencerGroup sequencers;
  private final AtomicLong nakCount;

  // Since the last probe.
  private int replyMessageCount;
  private boolean hasNewLoss;
  private boolean wasOverloaded;
  private boolean wasSaturated;

  private final long[] lostCountsByReplyReplica = new long[NodeId.GROUP_SIZE];

  ControlSender(
      Transport transport, boolean reportsLoss, SequencerGroup sequencers, Metrics metrics) {
    this.reportsLoss = reportsLoss;
    this.transport = transport;
    this.sequencers = sequencers;
    nakCount = metrics.register("client_reply_naks_total");
  }

  void recordReplyMessage(NodeId replica) {
    if (!reportsLoss) {
      return;
    }
    long lostCount = transport.getLostCount(replica);
    hasNewLoss |= lostCount != lostCountsByReplyReplica[replica.replicaIndex()];
    lostCountsByReplyReplica[replica.replicaIndex()] = lostCount;
    replyMessageCount++;
  }

  void recordRefusal(boolean isSaturated) {
    wasOverloaded |= !isSaturated;
    wasSaturated |= isSaturated;
  }

  /** Returns whether a probe would tell the sequencers something new about the reply replicas. */
  boolean isLossReportDue() {
    return hasNewLoss || replyMessageCount >= DATAGRAMS_PER_LOSS_REPORT;
  }

  /**
   * While all is well, an {@code isPeriodic} probe without a loss report goes only to the leader.
   */
  void sendProbes(SessionAttempt session, boolean isPeriodic, long nowNs) {
    boolean isKeepAlive = isPeriodic && !isLossReportDue();
    replyMessageCount = 0;
    hasNewLoss = false;
    sequencers.recordProbe(isKeepAlive, nowNs);
    if (sequencers.isSilent()) {
      transport.getSlotChannel().searchTable(nowNs);
    }
    for (int replicaIndex = 0; replicaIndex < NodeId.GROUP_SIZE; replicaIndex++) {
      if (!sequencers.needsProbe(replicaIndex)) {
        continue;
      }
      Outbox outbox = transport.getOutbox(NodeId.of(Role.SEQUENCER, replicaIndex));
      int offset = outbox.claim(MessageType.SESSION_PROBE, SessionProbeEncoder.BLOCK_LENGTH);
      probe
          .wrap(outbox.getBuffer(), offset)
          .sessionId(session.getId())
          .nonce(session.getNonce())
          .overloaded(Flags.encode(wasOverloaded))
          .saturated(Flags.encode(wasSaturated))
          .relay(Flags.encode(sequencers.isRelay(replicaIndex)));
      for (int index = 0; index < NodeId.COUNT; index++) {
        NodeId node = NodeId.ALL.get(index);
        probe.receivedCounts(index, reportsLoss ? (int) transport.getReceivedCount(node) : 0);
        probe.lostCounts(index, reportsLoss ? (int) transport.getLostCount(node) : 0);
      }
    }
    wasOverloaded = false;
    wasSaturated = false;
  }

  void sendOpen(SessionAttempt session, long gatewayEpoch) {
    Outbox outbox = transport.getOutbox(sequencers.getTarget());
    int offset = outbox.claim(MessageType.OPEN_SESSION, OpenSessionEncoder.BLOCK_LENGTH);
    new OpenSessionEncoder()
        .wrap(outbox.getBuffer(), offset)
        .expectedSessionNumber(session.getNumber())
        .gatewayEpoch(gatewayEpoch)
        .nonce(session.getNonce());
  }

  void sendClose(SessionAttempt session) {
    Outbox outbox = transport.getOutbox(sequencers.getTarget());
    int offset = outbox.claim(MessageType.CLOSE_SESSION, CloseSessionEncoder.BLOCK_LENGTH);
    new CloseSessionEncoder()
        .wrap(outbox.getBuffer(), offset)
        .sessionId(session.getId())
        .sessionNumber(session.getNumber());
  }

  void sendNakToAll(SessionAttempt session, long startNumber) {
    Outbox outbox = transport.getGroupOutbox(Role.REPLY);
    int offset = outbox.claim(MessageType.REPLY_NAK, ReplyNakEncoder.BLOCK_LENGTH);
    nak.wrap(outbox.getBuffer(), offset)
        .sessionId(session.getId())
        .sessionNumber(session.getNumber())
        .firstRequestNumber(startNumber);
    nakCount.incrementAndGet();
  }
}
