package dev.orderpipe.sequencer;

import dev.orderpipe.io.Agent;
import dev.orderpipe.multicast.LinkReceiver;
import dev.orderpipe.multicast.ReceivedBatch;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.control.ClusterStateDecoder;
import dev.orderpipe.protocol.control.ReplicaReportEncoder;
import dev.orderpipe.protocol.control.ReplicaState;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.CheckpointDecoder;
import dev.orderpipe.protocol.transport.MessageHandler;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Sender;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.simulatedio.SimulatedEndpoint;
import dev.orderpipe.simulatedio.SimulatedPartition;
import dev.orderpipe.simulatedio.Simulation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Records the sequencers' stream, and reports for one replica of each stage. It has no disk. */
final class FakeChain implements Agent, MessageHandler {
  private static final long REPORT_INTERVAL_NS = 20_000_000;

  record Stamp(long sequence, int sessionId, long requestNumber) {}

  /** The client requests of the current epoch. */
  final List<Stamp> stamps = new ArrayList<>();

  ReplicaState state = ReplicaState.LOADING;
  boolean consuming = true;
  boolean reportingCheckpoints;
  long checkpointIndex;
  int epoch;

  private final List<SimulatedEndpoint> replicas = new ArrayList<>();
  private final LinkReceiver link;
  private long appliedIndex;
  private long nextReportNs;

  FakeChain(Simulation simulation, int replicaIndex) throws IOException {
    for (Role stage : Role.STAGES) {
      replicas.add(
          SimulatedPartition.SMALLEST_DATAGRAMS.createNode(
              simulation, NodeId.of(stage, replicaIndex)));
    }
    SimulatedEndpoint order = replicas.getFirst();
    link = new LinkReceiver(order.process(), order.transport(), Role.SEQUENCER, TestCluster.LINK);
    order.startPolling(this, this);
  }

  @Override
  public void onMessage(Sender sender, MessageType type, Buffer buffer, int offset, int length) {
    link.onMessage(sender, type, buffer, offset, length);
    ClusterStateDecoder cluster = new ClusterStateDecoder().wrap(buffer, offset, length, 0);
    if (type == MessageType.CLUSTER_STATE && cluster.epoch() > epoch) {
      epoch = cluster.epoch();
      state = ReplicaState.LIVE;
      appliedIndex = cluster.stableIndex();
      stamps.clear();
      link.reset(epoch, appliedIndex, cluster.stableLogDigest());
    }
  }

  @Override
  public int doWork(long nowNs) {
    ReceivedBatch received = new ReceivedBatch();
    while (consuming && link.readBatch(appliedIndex + 1, received)) {
      BatchReader batch =
          new BatchReader()
              .wrap(received.getBuffer(), received.getPayloadOffset(), received.getPayloadLength());
      while (batch.next() && batch.getSessionId() != Sessions.SEQUENCER) {
        stamps.add(new Stamp(batch.getSequence(), batch.getSessionId(), batch.getRequestNumber()));
      }
      link.consumeThrough(++appliedIndex);
      if (batch.getType() == CheckpointDecoder.TEMPLATE_ID) {
        checkpointIndex = appliedIndex;
      }
    }
    if (nowNs >= nextReportNs) {
      nextReportNs = nowNs + REPORT_INTERVAL_NS;
      replicas.forEach(this::sendReport);
    }
    return link.doWork(nowNs);
  }

  @Override
  public long getNextDeadlineNs() {
    return Math.min(nextReportNs, link.getNextDeadlineNs());
  }

  void sendFromOrderReplica(MessageType type, Buffer body) {
    Transport transport = replicas.getFirst().transport();
    transport.getGroupOutbox(Role.SEQUENCER).append(type, body, 0, body.capacity());
    transport.flush();
  }

  private void sendReport(SimulatedEndpoint replica) {
    Buffer report = new Buffer(ReplicaReportEncoder.BLOCK_LENGTH);
    new ReplicaReportEncoder()
        .wrap(report, 0)
        .epoch(epoch)
        .stateNonce(1)
        .tableCapacity(1_000_000)
        .state(state)
        .appliedIndex(appliedIndex)
        .checkpointIndex(reportingCheckpoints ? checkpointIndex : 0);
    replica
        .transport()
        .getGroupOutbox(Role.SEQUENCER)
        .append(MessageType.REPLICA_REPORT, report, 0, report.capacity());
    replica.transport().flush();
  }
}
