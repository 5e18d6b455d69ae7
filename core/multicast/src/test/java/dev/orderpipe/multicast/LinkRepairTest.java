package dev.orderpipe.multicast;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.multicast.codec.NakEncoder;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Outbox;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.simulatedio.NetworkConditions;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class LinkRepairTest {
  private TestLinks pipeline = new TestLinks(1, LinkSettings.DEFAULTS);

  @Test
  void needsNoRepairWhenOneReplicaPerGroupCrashes() {
    pipeline.publishBatches(100);
    pipeline.order.getFirst().process.crash();
    pipeline.risk.getFirst().process.crash();
    pipeline.publishBatches(100);
    pipeline.assertAllDelivered();
    assertThat(pipeline.reply).map(node -> node.getMetric("link_sent_naks_total")).containsOnly(0L);
  }

  @Property(tries = 30, seed = "1")
  void deliversInOrderUnderLossDuplicationAndReordering(@ForAll long seed) {
    long windowBytes = 1L << new SplittableRandom(seed).nextInt(10, 22);
    pipeline = new TestLinks(seed, LinkSettings.DEFAULTS.withCapacity(1 << 20, windowBytes, 512));
    pipeline.network.setConditions(
        NetworkConditions.RELIABLE
            .withLoss(0.2)
            .withDuplication(0.1)
            .withReordering(0.3, Duration.ofMillis(10)));
    pipeline.publishBatches(200);
    pipeline.assertAllDelivered();
  }

  @Test
  void completesRepairAfterSecondsOfFiftyPercentLoss() {
    pipeline.network.setConditions(NetworkConditions.RELIABLE.withLoss(0.5));
    pipeline.publishBatches(8000);
    pipeline.network.setConditions(NetworkConditions.RELIABLE);
    pipeline.assertAllDelivered();
  }

  @ParameterizedTest
  @EnumSource(names = {"RISK", "REPLY"})
  void repairsLostLastBatchOnIdleLink(Role role) {
    NodeId.getGroup(role).forEach(node -> pipeline.network.setInboundLoss(node.toString(), 1));
    pipeline.publishBatches(1);
    pipeline.runUntilIdle();
    assertThat(pipeline.reply.getFirst().receiver.getHighestIndex()).isZero();
    pipeline.network.heal();
    pipeline.assertAllDelivered();
  }

  @Test
  void boundsWindowOfStalledConsumerAndCatchesUpLater() {
    pipeline = new TestLinks(1, LinkSettings.DEFAULTS.withCapacity(4 << 20, 32 << 10, 4096));
    TestNode stalled = pipeline.risk.getFirst();
    stalled.setConsuming(false);
    pipeline.publishBatches(1000);
    assertThat(stalled.receiver.readBatch(100, new ReceivedBatch())).isFalse();
    assertThat(stalled.getMetric("link_sent_naks_total")).isZero();
    assertThat(pipeline.reply.getFirst().receiver.getEndorsedIndex()).isGreaterThan(990);
    stalled.setConsuming(true);
    pipeline.assertAllDelivered();
  }

  @Test
  void limitsRepeatedRequestsForEverythingToReceiversBudget() {
    pipeline = new TestLinks(1, new LinkSettings(4 << 20, 4 << 20, 4096, 48 << 20, 1 << 20));
    pipeline.publishBatches(300);
    TestNode sender = pipeline.order.getFirst();
    sender.sender.setEjected(0, true);
    long bytesBefore = sender.getMetric("transport_sent_bytes_total");
    for (int i = 0; i < 1000; i++) {
      requestAllBatches(pipeline.risk.getFirst().transport);
      pipeline.simulation.runFor(Duration.ofMillis(1));
    }
    assertThat(sender.getMetric("transport_sent_bytes_total") - bytesBefore)
        .isBetween(1L << 20, 2L << 20);
  }

  @Test
  void repairOutrunsAStreamThatExceedsTheConfiguredBudget() {
    pipeline = new TestLinks(1, new LinkSettings(8 << 20, 8 << 20, 8192, 1 << 10, 1 << 10));
    pipeline.order.forEach(node -> node.sender.growRing(64 << 20));
    pipeline.network.isolate("risk-1");
    pipeline.publishBatches(2000);
    pipeline.network.heal();
    pipeline.publishBatches(1000);
    assertThat(pipeline.risk.getFirst().inputDigests).hasSizeGreaterThan(2990);
  }

  @Test
  void requestsFewBatchesTwiceOnSlowPath() {
    pipeline.network.isolate("risk-1");
    pipeline.publishBatches(4000);
    Duration latency = Duration.ofMillis(12);
    pipeline.network.setConditions(NetworkConditions.RELIABLE.withLatency(latency, latency));
    pipeline.network.heal();

    pipeline.assertAllDelivered();
    assertThat(
            pipeline.order.stream()
                .mapToLong(node -> node.getMetric("link_retransmitted_batches_total"))
                .sum())
        .isBetween(4000L, 6000L);
  }

  @Test
  void ejectedReceiverCatchesUpWhileStreamFlows() {
    pipeline.order.forEach(node -> node.sender.setEjected(0, true));
    pipeline.network.isolate("risk-1");
    pipeline.publishBatches(2000);
    pipeline.network.heal();
    pipeline.publishBatches(1000);
    assertThat(pipeline.risk.getFirst().inputDigests).hasSizeGreaterThan(2990);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsFallingOffRing(boolean oneSenderIsDead) {
    pipeline = new TestLinks(1, LinkSettings.DEFAULTS.withCapacity(1 << 20, 1 << 20, 64));
    pipeline.publishBatches(10);
    pipeline.network.isolate("risk-1");
    if (oneSenderIsDead) {
      pipeline.order.getFirst().process.crash();
    }
    pipeline.publishBatches(100);
    pipeline.network.heal();
    pipeline.runUntilIdle();
    assertThat(pipeline.risk)
        .map(node -> node.receiver.hasFallenOffRing())
        .containsExactly(true, false, false);
  }

  @Test
  void repairsFromTheOnlySenderThatStillHoldsTheGap() {
    pipeline.network.isolate("risk-1");
    pipeline.publishBatches(500);
    List<Long> digests = pipeline.order.getLast().outputDigests;
    pipeline.order.subList(0, 2).forEach(node -> node.resetOutput(TestNode.EPOCH, digests));
    pipeline.network.heal();
    LinkReceiver receiver = pipeline.risk.getFirst().receiver;
    assertThat(pipeline.simulation.runUntil(receiver::hasFallenOffRing, Duration.ofSeconds(2)))
        .isFalse();
    pipeline.assertAllDelivered();
  }

  @Test
  void resumesFromBatchesBufferedWithoutPosition() {
    pipeline = new TestLinks(1, LinkSettings.DEFAULTS.withCapacity(1 << 20, 1 << 20, 64));
    TestNode rejoining = pipeline.reply.getFirst();
    rejoining.receiver.clearPosition();
    pipeline.publishBatches(200);
    rejoining.resetInput(TestNode.EPOCH, pipeline.risk.getFirst().outputDigests.subList(0, 150));
    pipeline.assertAllDelivered();
    assertThat(rejoining.getMetric("link_sent_naks_total")).isZero();
  }

  private static void requestAllBatches(Transport transport) {
    Outbox outbox = transport.getOutbox(NodeId.of(Role.ORDER, 0));
    int offset = outbox.claim(MessageType.NAK, NakEncoder.BLOCK_LENGTH);
    new NakEncoder()
        .wrap(outbox.getBuffer(), offset)
        .epoch(TestNode.EPOCH)
        .firstIndex(1)
        .putMissing(-1, -1, -1, -1);
    transport.flush();
  }
}
