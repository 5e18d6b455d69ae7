package dev.orderpipe.multicast;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.simulatedio.SimulatedNetwork;
import dev.orderpipe.simulatedio.SimulatedPartition;
import dev.orderpipe.simulatedio.Simulation;
import java.time.Duration;
import java.util.List;

/** Three groups joined by two links. The order group originates the batches. */
final class TestLinks {
  private static final Duration BATCH_INTERVAL = Duration.ofNanos(250_000);

  final Simulation simulation;
  final SimulatedNetwork network;
  final List<TestNode> order;
  final List<TestNode> risk;
  final List<TestNode> reply;

  final SimulatedPartition partition;

  TestLinks(long seed, LinkSettings settings) {
    this(seed, settings, SimulatedPartition.ETHERNET_DATAGRAMS);
  }

  TestLinks(long seed, LinkSettings settings, SimulatedPartition partition) {
    this.partition = partition;
    simulation = new Simulation(seed);
    network = simulation.getNetwork();
    order = startGroup(Role.ORDER, settings);
    risk = startGroup(Role.RISK, settings);
    reply = startGroup(Role.REPLY, settings);
  }

  void publishBatches(int count) {
    publishBatches(count, BATCH_INTERVAL);
  }

  void publishBatches(int count, Duration interval) {
    for (int i = 0; i < count; i++) {
      order.stream().filter(node -> node.process.isAlive()).forEach(node -> node.publishBatch(0));
      simulation.runFor(interval);
    }
  }

  void runUntilIdle() {
    simulation.runFor(Duration.ofSeconds(2));
  }

  /** Asserts that every live node has consumed and confirmed the output of the last order node. */
  void assertAllDelivered() {
    runUntilIdle();
    assertGroupReceived(risk, order.getLast().outputDigests);
    assertGroupReceived(reply, risk.getLast().outputDigests);
    assertThat(reply)
        .map(node -> node.receiver.getUpstreamEndorsedIndex())
        .containsOnly(order.getLast().sender.getHighestIndex());
  }

  private static void assertGroupReceived(List<TestNode> group, List<Long> expectedDigests) {
    for (TestNode node : group) {
      if (node.process.isAlive()) {
        assertThat(node.inputDigests).isEqualTo(expectedDigests);
        assertThat(node.receiver.getEndorsedIndex()).isEqualTo(expectedDigests.size() - 1L);
        assertThat(node.receiver.isOutvoted()).isFalse();
        assertThat(node.receiver.hasFallenOffRing()).isFalse();
      }
    }
  }

  private List<TestNode> startGroup(Role role, LinkSettings settings) {
    return NodeId.getGroup(role).stream()
        .map(id -> new TestNode(simulation, partition, id, settings))
        .toList();
  }
}
