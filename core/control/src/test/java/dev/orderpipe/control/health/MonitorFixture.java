package dev.orderpipe.control.health;

import dev.orderpipe.io.Clock;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.control.ReplicaReportDecoder;
import dev.orderpipe.protocol.control.ReplicaReportEncoder;
import dev.orderpipe.protocol.control.ReplicaState;
import dev.orderpipe.protocol.control.SequencerReportDecoder;
import dev.orderpipe.protocol.control.SequencerReportEncoder;
import dev.orderpipe.protocol.record.EjectionCause;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** The monitor of sequencer-1, to which all nodes repeat reports that a test can edit. */
final class MonitorFixture implements Clock {
  static final int STEP_MILLIS = 50;

  final Set<NodeId> silentNodes = new HashSet<>();
  final ClusterMonitor monitor =
      new ClusterMonitor(NodeId.of(Role.SEQUENCER, 0), this, new Metrics());
  private final List<Buffer> reports =
      NodeId.ALL.stream().map(_ -> new Buffer(ReplicaReportEncoder.BLOCK_LENGTH)).toList();
  private long nowNs;

  MonitorFixture() {
    for (Role stage : Role.STAGES) {
      NodeId.getGroup(stage)
          .forEach(node -> editReport(node).epoch(1).stateNonce(1).state(ReplicaState.LIVE));
    }
    runForMillis(STEP_MILLIS);
  }

  ReplicaReportEncoder editReport(NodeId replica) {
    return new ReplicaReportEncoder().wrap(reports.get(replica.index()), 0);
  }

  SequencerReportEncoder editSequencerReport(int replicaIndex) {
    return new SequencerReportEncoder().wrap(reports.get(replicaIndex), 0);
  }

  void runForMillis(int durationMillis) {
    for (int elapsed = 0; elapsed < durationMillis; elapsed += STEP_MILLIS) {
      advanceClock(STEP_MILLIS);
      NodeId.ALL.stream().filter(node -> !silentNodes.contains(node)).forEach(this::deliverReport);
      monitor.updateAssessment();
    }
  }

  void advanceClock(int durationMillis) {
    nowNs += TimeUnit.MILLISECONDS.toNanos(durationMillis);
  }

  Map<NodeId, EjectionCause> getFaults() {
    return NodeId.ALL.stream()
        .filter(node -> monitor.getFault(node) != EjectionCause.NONE)
        .collect(Collectors.toMap(node -> node, monitor::getFault));
  }

  private void deliverReport(NodeId node) {
    Buffer report = reports.get(node.index());
    if (node.role() == Role.SEQUENCER) {
      monitor.onSequencerReport(
          node,
          1,
          new SequencerReportDecoder().wrap(report, 0, SequencerReportDecoder.BLOCK_LENGTH, 0));
    } else {
      monitor.onReplicaReport(
          node,
          1,
          new ReplicaReportDecoder().wrap(report, 0, ReplicaReportDecoder.BLOCK_LENGTH, 0));
    }
  }

  @Override
  public long getMonotonicNs() {
    return nowNs;
  }

  @Override
  public long getEpochMicros() {
    return TimeUnit.NANOSECONDS.toMicros(nowNs);
  }
}
