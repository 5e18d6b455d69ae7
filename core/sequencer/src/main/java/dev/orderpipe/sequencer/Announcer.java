package dev.orderpipe.sequencer;

import dev.orderpipe.consensus.ReplicatedLog;
import dev.orderpipe.control.health.ClusterMonitor;
import dev.orderpipe.control.health.StoredCheckpoint;
import dev.orderpipe.control.state.SequencerState;
import dev.orderpipe.control.state.StableCheckpoint;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Flags;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.control.ClusterStateEncoder;
import dev.orderpipe.protocol.control.CongestionEncoder;
import dev.orderpipe.protocol.control.SequencerReportDecoder;
import dev.orderpipe.protocol.control.SequencerReportEncoder;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Transport;
import java.util.Objects;

/** Encodes and sends a member's periodic messages to the other nodes. */
final class Announcer {
  private final Buffer reportMessage = new Buffer(SequencerReportEncoder.BLOCK_LENGTH);
  private final SequencerReportEncoder report = new SequencerReportEncoder().wrap(reportMessage, 0);
  private final SequencerReportDecoder ownReport =
      new SequencerReportDecoder()
          .wrap(
              reportMessage,
              0,
              SequencerReportDecoder.BLOCK_LENGTH,
              SequencerReportDecoder.SCHEMA_VERSION);
  private final Buffer stateMessage = new Buffer(ClusterStateEncoder.BLOCK_LENGTH);
  private final ClusterStateEncoder clusterState = new ClusterStateEncoder().wrap(stateMessage, 0);
  private final NodeId self;
  private final Transport transport;
  private final ReplicatedLog log;
  private final SequencerState committed;
  private final ClusterMonitor monitor;
  private final AuditLog auditLog;

  Announcer(
      NodeId self,
      Transport transport,
      ReplicatedLog log,
      SequencerState committed,
      ClusterMonitor monitor,
      AuditLog auditLog) {
    this.auditLog = auditLog;
    this.self = self;
    this.transport = transport;
    this.log = log;
    this.committed = committed;
    this.monitor = monitor;
  }

  boolean acceptsSessions() {
    return committed.acceptsSessions();
  }

  /** Returns whether a learner's log waits for the reports on its newest checkpoint. */
  boolean awaitsCopiedCheckpoint() {
    return !committed.getSites().isDeciding()
        && committed.getCheckpoints().getNewestIndex()
            != committed.getCheckpoints().getStable().index();
  }

  boolean isAuditRecordAtLimit() {
    return auditLog.isAtLimit();
  }

  /** Reports to both peers and to the local monitor, which judges this member like any other. */
  void sendReport(boolean caughtUp, boolean lowDisk) {
    auditLog.setInheritedSequence(committed.getInheritedSequence());
    auditLog.onPartitionState(
        committed.getCheckpoints().getStable().index(),
        Math.max(log.getCommitIndex(), monitor.getMajorityIndex(Role.SEQUENCER)),
        caughtUp && !monitor.isIsolated(),
        monitor.hasLowDisk());
    report
        .recovering(Flags.encode(!caughtUp))
        .lowDisk(Flags.encode(lowDisk || auditLog.isAtLimit()))
        .holdsAuditRecord(Flags.encode(caughtUp && auditLog.isVerifiedCopy()))
        .maxVersion((short) transport.getActiveVersion().getSupported().max())
        .reachableNodes(monitor.getReachableNodes())
        .epochMicros(monitor.getClusterClock().getLocalMicros())
        .commitIndex(log.getCommitIndex())
        .checkpointIndex(auditLog.getStoredCheckpointIndex());
    for (NodeId node : NodeId.ALL) {
      report.receivedCounts(node.index(), (int) transport.getReceivedCount(node));
      report.lostCounts(node.index(), (int) transport.getLostCount(node));
    }
    sendToGroup(Role.SEQUENCER, MessageType.SEQUENCER_REPORT, reportMessage);
    monitor.onSequencerReport(self, transport.getBootId(), ownReport);
  }

  /**
   * Returns whether a row may have fewer than two intact copies. The peers' reports do not excuse a
   * backfill, because one of their copies may have been damaged since its verification.
   */
  boolean isAuditRecordDegraded() {
    return auditLog.isBackfilling()
        || (!auditLog.isVerifiedCopy()
            && !(monitor.holdsAuditRecord(self.getPeer(0))
                && monitor.holdsAuditRecord(self.getPeer(1))));
  }

  void sendClusterState(boolean available) {
    StableCheckpoint stable = committed.getCheckpoints().getStable();
    StoredCheckpoint order =
        Objects.requireNonNullElse(
            monitor.findMajorityCheckpoint(Role.ORDER, committed.getCheckpoints().getNewestIndex()),
            StoredCheckpoint.NONE);
    clusterState
        .view(log.getView())
        .commitIndex(log.getCommitIndex())
        .lastSequence(committed.getLastSequence())
        .available(Flags.encode(available))
        .epoch(monitor.getEpoch())
        .checkpointIndex(committed.getCheckpoints().getNewestIndex())
        .standby(Flags.encode(!committed.getSites().isPrimary()))
        .stableIndex(stable.index())
        .fallbackIndex(committed.getCheckpoints().getFallback().index())
        .stableLogDigest(stable.logDigest())
        .putStableDigests(
            stable.digests().order(), stable.digests().risk(), stable.digests().reply())
        .orderCheckpointIndex(order.index())
        .orderCheckpointInputDigest(order.inputDigest())
        .orderCheckpointOutputDigest(order.outputDigest());
    for (NodeId node : NodeId.ALL) {
      clusterState.ejectionCauses(
          node.index(), (byte) committed.getMembership().getCause(node).value());
      clusterState.divergedNonces(node.index(), monitor.getDivergedNonce(node));
    }
    for (Role stage : Role.STAGES) {
      sendToGroup(stage, MessageType.CLUSTER_STATE, stateMessage);
    }
  }

  void sendCongestion() {
    for (int i = NodeId.GROUP_SIZE; i < NodeId.COUNT; i++) {
      NodeId replica = NodeId.ALL.get(i);
      if (committed.getMembership().isEjected(replica)) {
        transport.getOutbox(replica).claim(MessageType.CONGESTION, CongestionEncoder.BLOCK_LENGTH);
      }
    }
  }

  private void sendToGroup(Role role, MessageType type, Buffer message) {
    transport.getGroupOutbox(role).append(type, message, 0, message.capacity());
  }
}
