package dev.orderpipe.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.multicast.LinkSettings;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.control.ReplicaReportDecoder;
import dev.orderpipe.protocol.control.ReplicaState;
import dev.orderpipe.simulatedio.SimulatedEndpoint;
import dev.orderpipe.simulatedio.SimulatedPartition;
import dev.orderpipe.simulatedio.Simulation;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Nine simulated replicas of {@link SummingMachine} behind a {@link ScriptedSequencer}. */
final class TestPipeline {
  static final int RING_BATCHES = 256;
  static final LinkSettings LINK =
      LinkSettings.DEFAULTS.withCapacity(1 << 20, 1 << 20, RING_BATCHES);

  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration BATCH_INTERVAL = Duration.ofMillis(2);

  final Simulation simulation;
  final ScriptedSequencer sequencer;
  final List<TestReplica> replicas;

  TestPipeline(long seed) {
    simulation = new Simulation(seed);
    SimulatedPartition partition =
        SimulatedPartition.ETHERNET_DATAGRAMS.withNodeKey(Key.generate(simulation.createRandom()));
    SimulatedEndpoint node = partition.createNode(simulation, NodeId.of(Role.SEQUENCER, 0));
    sequencer = new ScriptedSequencer(node);
    node.startPolling(sequencer, sequencer);
    replicas =
        NodeId.ALL.stream()
            .filter(id -> id.role() != Role.SEQUENCER)
            .map(id -> new TestReplica(simulation, id, partition))
            .toList();
    replicas.forEach(TestReplica::start);
    waitUntilLive();
  }

  TestReplica getReplica(Role stage, int replicaIndex) {
    return replicas.get(NodeId.of(stage, replicaIndex).index() - NodeId.GROUP_SIZE);
  }

  ReplicaReportDecoder getReport(TestReplica replica) {
    return sequencer.getReport(replica.id);
  }

  void sendBatches(int batchCount) {
    for (int i = 0; i < batchCount; i++) {
      sequencer.appendValue();
      simulation.runFor(BATCH_INTERVAL);
    }
  }

  /** Keeps the stream flowing until {@code condition} holds. */
  void sendBatchesUntil(BooleanSupplier condition) {
    long deadlineNs = simulation.getNowNs() + TIMEOUT.toNanos();
    while (!simulation.runUntil(condition, BATCH_INTERVAL)) {
      assertThat(simulation.getNowNs()).as("time without the condition").isLessThan(deadlineNs);
      sequencer.appendValue();
    }
  }

  void waitUntil(BooleanSupplier condition) {
    assertThat(simulation.runUntil(condition, TIMEOUT)).as("condition within timeout").isTrue();
  }

  void waitForState(TestReplica replica, ReplicaState expected) {
    waitUntil(() -> getReport(replica).state() == expected);
  }

  /** Returns the checkpoint's index. The stream flows while it is written. */
  long createStableCheckpoint() {
    long index = sequencer.appendCheckpoint();
    sendBatchesUntil(() -> sequencer.tryDeclareStable(index));
    sendBatches(20);
    return index;
  }

  /** Waits for all running replicas, and compares their digests at every sequence number. */
  void assertConverges() {
    sendBatches(3);
    waitUntilLive();
    long lastSequence = sequencer.getLastIndex();
    for (Role stage : Role.STAGES) {
      Map<Long, Long> expectedDigests = new HashMap<>();
      for (TestReplica replica : listRunningReplicas(stage)) {
        assertThat(replica.stageDigests).containsKey(lastSequence);
        replica.stageDigests.forEach(expectedDigests::putIfAbsent);
        assertThat(expectedDigests)
            .as("digests of %s", replica.id)
            .containsAllEntriesOf(replica.stageDigests);
      }
    }
    for (TestReplica replica : listRunningReplicas(Role.REPLY)) {
      waitUntil(() -> replica.machine.releasedSequence == lastSequence);
    }
  }

  private List<TestReplica> listRunningReplicas(Role stage) {
    return replicas.stream()
        .filter(replica -> replica.id.role() == stage && replica.process.isAlive())
        .toList();
  }

  private void waitUntilLive() {
    for (TestReplica replica : replicas) {
      waitUntil(() -> !replica.process.isAlive() || sequencer.isLiveAtLastIndex(replica.id));
    }
  }
}
