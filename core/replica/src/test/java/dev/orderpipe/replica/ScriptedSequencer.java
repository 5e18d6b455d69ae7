package dev.orderpipe.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.io.Agent;
import dev.orderpipe.multicast.BatchOrigin;
import dev.orderpipe.multicast.LinkSender;
import dev.orderpipe.protocol.BatchDigest;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Flags;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.control.ClusterStateEncoder;
import dev.orderpipe.protocol.control.CongestionEncoder;
import dev.orderpipe.protocol.control.ReplicaReportDecoder;
import dev.orderpipe.protocol.control.ReplicaState;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.CheckpointEncoder;
import dev.orderpipe.protocol.transport.MessageHandler;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Outbox;
import dev.orderpipe.protocol.transport.Sender;
import dev.orderpipe.simulatedio.SimulatedEndpoint;
import dev.orderpipe.simulatedio.SimulatedProcess;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A single sequencer whose log, checkpoints and epochs the test controls. */
final class ScriptedSequencer implements Agent, MessageHandler {
  private static final long HEARTBEAT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int FLOW_WINDOW_BATCHES = 64;

  private record Entry(Buffer payload, long digest) {}

  private record Checkpoint(long index, List<Long> digests) {}

  private final List<Entry> log = new ArrayList<>();
  private final Map<NodeId, ReplicaReportDecoder> reports = new HashMap<>();
  private final int[] divergedNonces = new int[NodeId.COUNT];
  private final SimulatedEndpoint node;
  private final LinkSender sender;
  private Checkpoint stable = new Checkpoint(0, List.of(0L, 0L, 0L));
  private Checkpoint fallback = stable;
  private Checkpoint orderCheckpoint = stable;
  private int epoch = 1;
  private long nextHeartbeatNs;
  private boolean available;
  private boolean congested;
  private boolean repeatsFirstState;

  ScriptedSequencer(SimulatedEndpoint node) {
    this.node = node;
    sender = new LinkSender(node.process(), node.transport(), Role.ORDER, TestPipeline.LINK);
    sender.reset(epoch, 0, 0);
    // This node stands for the whole group, and so is the source of every order replica.
    for (int replicaIndex = 0; replicaIndex < NodeId.GROUP_SIZE; replicaIndex++) {
      sender.subscribeReceiver(replicaIndex, Long.MAX_VALUE);
    }
  }

  /** Each batch has one record, so this is also the last sequence number. */
  long getLastIndex() {
    return log.size();
  }

  SimulatedProcess getProcess() {
    return node.process();
  }

  void announceOrderCheckpointOf(NodeId replica) {
    ReplicaReportDecoder report = getReport(replica);
    orderCheckpoint =
        new Checkpoint(report.checkpointIndex(), List.of(report.checkpointOutputDigest()));
  }

  void setAvailable(boolean available) {
    this.available = available;
  }

  void setCongested(boolean congested) {
    this.congested = congested;
  }

  /** Announces the state at batch 1, as a delayed datagram or an isolated sequencer would. */
  void setRepeatsFirstState(boolean repeatsFirstState) {
    this.repeatsFirstState = repeatsFirstState;
  }

  void appendValue() {
    appendRecord(1, SummingMachine.VALUE_TYPE, Long.BYTES);
  }

  long appendCheckpoint() {
    appendRecord(Sessions.SEQUENCER, CheckpointEncoder.TEMPLATE_ID, 0);
    return getLastIndex();
  }

  private void appendRecord(int sessionId, int type, int bodyLength) {
    long index = getLastIndex() + 1;
    BatchWriter writer = new BatchWriter(64);
    writer.beginBatch(index, node.process().getClock().getEpochMicros());
    writer.beginRun(sessionId, index, 0);
    writer.getBuffer().putLong(writer.getBodyOffset(), index);
    writer.endRecord(type, bodyLength);
    Buffer payload = new Buffer(Arrays.copyOf(writer.getBuffer().byteArray(), writer.getLength()));
    log.add(
        new Entry(
            payload,
            BatchDigest.chain(getDigest(index - 1), index, 0, 0, payload, 0, payload.capacity())));
    node.process().wakeUp();
  }

  /** Declares the checkpoint stable, and returns true, if two replicas of each stage hold it. */
  boolean tryDeclareStable(long index) {
    List<Long> digests = new ArrayList<>();
    for (Role stage : Role.STAGES) {
      List<Long> votes =
          streamReports(stage)
              .filter(report -> report.checkpointIndex() == index)
              .map(ReplicaReportDecoder::checkpointOutputDigest)
              .toList();
      if (votes.size() < NodeId.MAJORITY) {
        return false;
      }
      assertThat(votes).containsOnly(votes.getFirst());
      digests.add(votes.getFirst());
    }
    if (stable.index() != index) {
      fallback = stable;
      stable = new Checkpoint(index, digests);
    }
    return true;
  }

  void openEpoch() {
    sender.reset(++epoch, stable.index(), getDigest(stable.index()));
    nextHeartbeatNs = 0;
    node.process().wakeUp();
  }

  void openEpochAtFallback() {
    Checkpoint unusable = stable;
    stable = fallback;
    fallback = unusable;
    openEpoch();
  }

  void declareDiverged(NodeId replica) {
    divergedNonces[replica.index()] = getReport(replica).stateNonce();
  }

  ReplicaReportDecoder getReport(NodeId replica) {
    return reports.get(replica);
  }

  boolean isLiveAtLastIndex(NodeId replica) {
    ReplicaReportDecoder report = getReport(replica);
    return isCurrent(report)
        && report.state() == ReplicaState.LIVE
        && report.appliedIndex() == getLastIndex();
  }

  @Override
  public void onMessage(Sender source, MessageType type, Buffer buffer, int offset, int length) {
    sender.onMessage(source, type, buffer, offset, length);
    if (type == MessageType.REPLICA_REPORT) {
      Buffer copy = new Buffer(Arrays.copyOfRange(buffer.byteArray(), offset, offset + length));
      reports.put(source.getNode(), new ReplicaReportDecoder().wrap(copy, 0, length, 0));
    }
  }

  @Override
  public int doWork(long nowNs) {
    for (long index = sender.getHighestIndex() + 1; canEmit(index); index++) {
      Entry entry = log.get((int) index - 1);
      sender.publish(
          index,
          new BatchOrigin().set(entry.digest(), index, entry.digest()),
          0,
          0,
          entry.digest(),
          entry.payload(),
          0,
          entry.payload().capacity());
    }
    if (nowNs >= nextHeartbeatNs) {
      nextHeartbeatNs = nowNs + HEARTBEAT_INTERVAL_NS;
      Role.STAGES.forEach(stage -> sendClusterState(node.transport().getGroupOutbox(stage)));
    }
    return sender.doWork(nowNs);
  }

  @Override
  public long getNextDeadlineNs() {
    return Math.min(nextHeartbeatNs, sender.getNextDeadlineNs());
  }

  private boolean canEmit(long index) {
    return index <= getLastIndex()
        && streamReports(Role.REPLY)
                .filter(report -> index <= report.appliedIndex() + FLOW_WINDOW_BATCHES)
                .count()
            >= NodeId.MAJORITY;
  }

  private void sendClusterState(Outbox outbox) {
    if (congested) {
      outbox.claim(MessageType.CONGESTION, CongestionEncoder.BLOCK_LENGTH);
    }
    Buffer message = new Buffer(ClusterStateEncoder.BLOCK_LENGTH);
    ClusterStateEncoder state =
        new ClusterStateEncoder()
            .wrap(message, 0)
            .commitIndex(getLastIndex())
            .available(Flags.encode(available))
            .epoch(epoch)
            .stableIndex(stable.index())
            .stableLogDigest(getDigest(stable.index()))
            .fallbackIndex(fallback.index())
            .orderCheckpointIndex(orderCheckpoint.index())
            .orderCheckpointInputDigest(getDigest(orderCheckpoint.index()))
            .orderCheckpointOutputDigest(orderCheckpoint.digests().getFirst());
    for (int i = 0; i < stable.digests().size(); i++) {
      state.stableDigests(i, stable.digests().get(i));
    }
    for (int i = 0; i < NodeId.COUNT; i++) {
      state.divergedNonces(i, divergedNonces[i]);
    }
    if (repeatsFirstState) {
      state.commitIndex(1).stableIndex(0).fallbackIndex(0);
    }
    outbox.append(MessageType.CLUSTER_STATE, message, 0, message.capacity());
  }

  private Stream<ReplicaReportDecoder> streamReports(Role stage) {
    return NodeId.getGroup(stage).stream().map(reports::get).filter(this::isCurrent);
  }

  private boolean isCurrent(ReplicaReportDecoder report) {
    return report != null && report.epoch() == epoch;
  }

  private long getDigest(long index) {
    return index == 0 ? 0 : log.get((int) index - 1).digest();
  }
}
