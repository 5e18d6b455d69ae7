package dev.orderpipe.multicast;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.simulatedio.SimulatedPartition;
import dev.orderpipe.simulatedio.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The links between three machines, each of which has one replica of every stage. */
class DeferredCopyTest {
  /** Above the simulated network's delay over two hops, and below the deferral. */
  private static final Duration TWO_HOPS = Duration.ofMillis(1);

  private static final Duration DEFERRAL = Duration.ofMillis(2);

  private final TestLinks pipeline =
      new TestLinks(1, LinkSettings.DEFAULTS, SimulatedPartition.THREE_MACHINES);
  private final TestNode order = pipeline.order.getFirst();

  @BeforeEach
  void publishCommonPrefix() {
    pipeline.publishBatches(10);
    pipeline.runUntilIdle();
  }

  @Test
  void oneComputationIsEndorsedOnlyOnItsOwnMachine() {
    order.publishBatch(0);

    pipeline.simulation.runFor(TWO_HOPS);
    assertThat(listEndorsedIndexes()).containsExactly(11L, 10L, 10L);
    pipeline.runUntilIdle();
    assertThat(listEndorsedIndexes()).containsExactly(11L, 10L, 10L);
  }

  @Test
  void sourceReplacesADifferentFirstCopyWithoutRepair() {
    order.publishBatch(1);
    pipeline.simulation.runFor(DEFERRAL.plus(TWO_HOPS));
    pipeline.order.get(1).publishBatch(0);
    pipeline.simulation.runFor(TWO_HOPS);

    TestNode risk = pipeline.risk.get(1);
    assertThat(risk.inputDigests).isEqualTo(pipeline.order.get(1).outputDigests);
    assertThat(risk.getMetric("link_sent_naks_total")).isZero();
  }

  @Test
  void firstEntryOfACommitDoesNotWaitForTheLast() {
    SimulatedProcess sequencer = pipeline.simulation.createProcess("sequencer-1");
    Transport transport =
        pipeline.partition.openNodeTransport(sequencer, NodeId.of(Role.SEQUENCER, 0));
    CommitSender commits = new CommitSender(transport);
    commits.recordCommit(11, TestNode.getLogDigest(11));
    commits.recordCommit(12, TestNode.getLogDigest(12));
    commits.doWork(sequencer.getClock().getMonotonicNs());
    transport.flush();

    pipeline.publishBatches(1, TWO_HOPS);

    assertThat(pipeline.reply.getFirst().receiver.getCommittedIndex()).isEqualTo(11);
  }

  @Test
  void sendsRemoteCopiesWithinTheDeferralWithoutBeingAsked() {
    pipeline.network.setInboundLoss("order-1", 1);
    order.publishBatch(0);

    pipeline.simulation.runFor(TWO_HOPS);
    assertThat(pipeline.risk)
        .map(node -> node.receiver.getMatchedMark(0))
        .containsExactly(11L, 10L, 10L);
    pipeline.simulation.runFor(DEFERRAL.minus(TWO_HOPS.dividedBy(2)));
    assertThat(pipeline.risk).map(node -> node.receiver.getMatchedMark(0)).containsOnly(11L);
  }

  @Test
  void sendsRemoteCopiesAtOnceOnlyWhileTheRateIsHigh() {
    int bytesPerMs = (int) (LinkSender.MIN_UNDEFERRED_BYTES_PER_SECOND / 1000);
    for (int i = 0; i < 4 * 210; i++) {
      pipeline.order.forEach(node -> node.publishBatch(0, bytesPerMs / 4 + 100));
      pipeline.simulation.runFor(Duration.ofMillis(1).dividedBy(4));
    }
    pipeline.simulation.runFor(DEFERRAL.multipliedBy(2));
    assertThat(countReceiversOfNextBatch()).isEqualTo(3);

    pipeline.runUntilIdle();
    assertThat(countReceiversOfNextBatch()).isOne();
  }

  @Test
  void receiverWithoutSourceGetsImmediateCopiesUntilItsSourceReturns() {
    pipeline.network.isolate("order-1");
    pipeline.publishBatches(100);
    for (int i = 0; i < 10; i++) {
      pipeline.publishBatches(1, TWO_HOPS);
      assertThat(listEndorsedIndexes()).containsOnly(order.sender.getHighestIndex());
    }

    pipeline.network.heal();
    pipeline.publishBatches(2000);
    pipeline.simulation.runFor(DEFERRAL.multipliedBy(2));
    pipeline.publishBatches(1, TWO_HOPS);

    assertThat(pipeline.risk.getFirst().receiver.getMatchedMark(1))
        .isEqualTo(order.sender.getHighestIndex() - 1);
  }

  @Test
  void ejectedReceiverWithoutSourceGetsOneCoalescedCopy() {
    TestNode receiver = pipeline.risk.getFirst();
    pipeline.network.isolate("order-1");
    pipeline.publishBatches(100);
    assertThat(countReceivedPackets()).allMatch(count -> count >= 1000);

    pipeline.order.forEach(node -> node.sender.setEjected(0, true));
    receiver.receiver.setEjected(true);
    pipeline.publishBatches(2000, TWO_HOPS);
    long nakCount = receiver.getMetric("link_sent_naks_total");

    // The stream lasts 250 ms, so the marks alone take up to 180 packets.
    assertThat(countReceivedPackets())
        .anyMatch(count -> count <= 180)
        .allMatch(count -> count < 1000);
    assertThat(receiver.getMetric("link_sent_naks_total")).isEqualTo(nakCount);
    assertThat(receiver.inputDigests).hasSizeGreaterThan(order.outputDigests.size() - 20);
  }

  @Test
  void keepsALocalSourceThatLagsUntilItStops() {
    for (int i = 0; i < 100; i++) {
      if (i % 2 == 0) {
        order.publishBatch(0);
      }
      publishOnOtherMachines(1);
    }
    assertThat(countSubscriptions()).isZero();

    publishOnOtherMachines(15);
    assertThat(countSubscriptions()).isPositive();
  }

  @Test
  void awaitsALocalSourceLongerAfterItHasContinuedFromAStall() {
    publishOnOtherMachines(30);
    order.publishBatch(0);
    pipeline.simulation.runFor(TWO_HOPS);
    long initialCount = countSubscriptions();

    publishOnOtherMachines(200);
    assertThat(countSubscriptions()).isEqualTo(initialCount);
    publishOnOtherMachines(60);
    assertThat(countSubscriptions()).isGreaterThan(initialCount);
  }

  @Test
  void wrongOutputReachesOnlyItsOwnMachine() {
    order.publishBatch(/* variant= */ 1);
    pipeline.runUntilIdle();
    pipeline.order.subList(1, 3).forEach(node -> node.publishBatch(0));
    pipeline.runUntilIdle();

    assertThat(pipeline.risk)
        .map(node -> node.receiver.isOutvoted())
        .containsExactly(true, false, false);
    assertThat(pipeline.risk.subList(1, 3))
        .allMatch(node -> node.inputDigests.equals(pipeline.order.getLast().outputDigests));
  }

  /** Returns the packets that the first risk replica receives from a peer of its source. */
  private List<Long> countReceivedPackets() {
    Transport transport = pipeline.risk.getFirst().transport;
    List<NodeId> senders = NodeId.getGroup(Role.ORDER).subList(1, 3);
    List<Long> initialCounts = senders.stream().map(transport::getReceivedCount).toList();
    pipeline.publishBatches(1000, TWO_HOPS.dividedBy(4));
    return IntStream.range(0, senders.size())
        .mapToObj(i -> transport.getReceivedCount(senders.get(i)) - initialCounts.get(i))
        .toList();
  }

  /** Publishes a batch, and counts those that get the first order replica's copy undeferred. */
  private long countReceiversOfNextBatch() {
    pipeline.publishBatches(1, TWO_HOPS);
    return pipeline.risk.stream()
        .filter(node -> node.receiver.getMatchedMark(0) == order.sender.getHighestIndex())
        .count();
  }

  private long countSubscriptions() {
    return pipeline.risk.getFirst().getMetric("link_subscriptions_total");
  }

  private void publishOnOtherMachines(int batchCount) {
    for (int i = 0; i < batchCount; i++) {
      pipeline.order.subList(1, 3).forEach(node -> node.publishBatch(0));
      pipeline.simulation.runFor(TWO_HOPS);
    }
  }

  private List<Long> listEndorsedIndexes() {
    return pipeline.reply.stream()
        .map(
            node ->
                Math.min(
                    node.receiver.getEndorsedIndex(), node.receiver.getUpstreamEndorsedIndex()))
        .toList();
  }
}
