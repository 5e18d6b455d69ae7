package dev.orderpipe.sequencer;

import dev.orderpipe.control.health.ClusterMonitor;
import dev.orderpipe.multicast.LinkSender;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.control.RelayedDecoder;
import dev.orderpipe.protocol.control.ReplicaReportDecoder;
import dev.orderpipe.protocol.control.SequencerReportDecoder;
import dev.orderpipe.protocol.control.SessionProbeDecoder;
import dev.orderpipe.protocol.transport.MessageHandler;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Sender;
import dev.orderpipe.sequencer.session.ClientEndpoint;
import dev.orderpipe.sequencer.stream.BatchController;

/** Dispatches messages by their sender's role and their type. It ignores those of the log. */
final class MessageRouter implements MessageHandler {
  private static final int VERSION = ReplicaReportDecoder.SCHEMA_VERSION;

  private final SessionProbeDecoder probe = new SessionProbeDecoder();
  private final ReplicaReportDecoder replicaReport = new ReplicaReportDecoder();
  private final SequencerReportDecoder sequencerReport = new SequencerReportDecoder();
  private final ClientEndpoint clients;
  private final ClusterMonitor monitor;
  private final BatchController batching;
  private final LinkSender link;
  private final CommitHandler commits;

  MessageRouter(
      ClientEndpoint clients,
      ClusterMonitor monitor,
      BatchController batching,
      LinkSender link,
      CommitHandler commits) {
    this.commits = commits;
    this.clients = clients;
    this.monitor = monitor;
    this.batching = batching;
    this.link = link;
  }

  @Override
  public void onMessage(Sender sender, MessageType type, Buffer buffer, int offset, int length) {
    NodeId node = sender.getNode();
    long bootId = sender.getBootId();
    if (node == null) {
      clients.onClientMessage(sender, type, buffer, offset, length);
      boolean isProbe =
          type == MessageType.SESSION_PROBE && length >= SessionProbeDecoder.BLOCK_LENGTH;
      if (isProbe && Sessions.isGateway(sender.getPrincipal())) {
        monitor.onGatewayProbe(
            sender.getPrincipal(), bootId, probe.wrap(buffer, offset, length, VERSION));
      }
    } else if (node.role() != Role.SEQUENCER) {
      if (type == MessageType.REPLICA_REPORT && length >= ReplicaReportDecoder.BLOCK_LENGTH) {
        onReplicaReport(node, bootId, replicaReport.wrap(buffer, offset, length, VERSION));
      } else if (type == MessageType.READ_OVERRUN || type == MessageType.PREFETCH_DONE) {
        clients.onPrefetchMessage(node.replicaIndex(), type, buffer, offset, length);
      } else {
        link.onMessage(sender, type, buffer, offset, length);
      }
    } else if (type == MessageType.SEQUENCER_REPORT
        && length >= SequencerReportDecoder.BLOCK_LENGTH) {
      monitor.onSequencerReport(
          node, bootId, sequencerReport.wrap(buffer, offset, length, VERSION));
    } else if (type == MessageType.RELAYED && length >= RelayedDecoder.BLOCK_LENGTH) {
      clients.onRelayedMessage(node, buffer, offset, length);
    }
  }

  private void onReplicaReport(NodeId node, long bootId, ReplicaReportDecoder report) {
    commits.raiseEpoch(report.epoch());
    monitor.onReplicaReport(node, bootId, report);
    if (node.role() == Role.REPLY) {
      batching.recordProgress(node.replicaIndex(), report.appliedIndex());
    }
  }
}
