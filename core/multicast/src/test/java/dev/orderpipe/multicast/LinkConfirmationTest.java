package dev.orderpipe.multicast;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.simulatedio.NetworkConditions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LinkConfirmationTest {
  private static final int WRONG_VARIANT = 1;

  private final TestLinks pipeline = new TestLinks(1, LinkSettings.DEFAULTS);
  private final TestNode diverged = pipeline.order.getFirst();
  private final List<TestNode> correct = pipeline.order.subList(1, 3);

  @BeforeEach
  void publishCommonPrefix() {
    pipeline.publishBatches(10);
    pipeline.runUntilIdle();
  }

  @Test
  void deliversAndConfirmsBatchWithItsSecondCopy() {
    publishOn(List.of(correct.getFirst()), 0);
    assertThat(pipeline.risk).allMatch(node -> node.inputDigests.equals(diverged.outputDigests));
    assertOrderConfirmedAtReply(10);
    publishOn(List.of(correct.getLast()), 0);
    assertOrderConfirmedAtReply(11);
  }

  @Test
  void ignoresSlowDivergedSenderUntilItIsRebuilt() {
    publishOn(correct, 0);
    publishOn(List.of(diverged), WRONG_VARIANT);
    pipeline.network.setConditions(NetworkConditions.RELIABLE.withLoss(0.2));
    pipeline.publishBatches(200);
    pipeline.assertAllDelivered();
    assertThat(pipeline.risk).map(node -> node.receiver.getMatchedMark(0)).containsOnly(10L);

    diverged.resetOutput(TestNode.EPOCH, correct.getLast().outputDigests);
    correct.getFirst().process.crash();
    pipeline.publishBatches(200);
    pipeline.assertAllDelivered();
  }

  @Test
  void replacesCopyOfFastestDivergedSenderBeforeDeliveringIt() {
    publishOn(List.of(diverged), WRONG_VARIANT);
    publishOn(correct, 0);
    pipeline.publishBatches(20);

    pipeline.assertAllDelivered();
  }

  @Test
  void detectsOutvotingWhenDivergedSenderDiedAndOthersAreAhead() {
    publishOn(List.of(diverged), WRONG_VARIANT);
    diverged.process.crash();
    pipeline.network.isolate("risk-1");
    pipeline.publishBatches(20);
    pipeline.network.heal();
    pipeline.runUntilIdle();

    assertThat(pipeline.risk.getFirst().receiver.isOutvoted()).isTrue();
  }

  @Test
  void mergesNoMarksFromSenderWithDifferentDigest() {
    TestNode wrongRisk = pipeline.risk.getFirst();
    wrongRisk.setConsuming(false);
    pipeline.network.setInboundLoss("risk-1", 1);
    pipeline.risk.getLast().process.crash();
    publishOn(List.of(wrongRisk), WRONG_VARIANT);
    publishOn(correct, 0);

    assertThat(pipeline.risk.get(1).receiver.getEndorsedIndex()).isEqualTo(11);
    assertThat(pipeline.reply).allMatch(node -> node.getMetric("link_digest_mismatches_total") > 0);
    assertOrderConfirmedAtReply(10);
  }

  @Test
  void requestsMarksOfIdleLinkOnlyWhileCommittedBatchIsUnconfirmed() {
    TestNode node = pipeline.reply.getFirst();
    pipeline.network.isolate("reply-1");
    pipeline.publishBatches(1);
    // The heartbeats of 1.275 s have been lost, and the next ones follow after 2.275 s.
    pipeline.simulation.runFor(Duration.ofMillis(1400));
    pipeline.network.heal();

    announceCommitIndexTwice(node, 11);
    assertThat(node.receiver.getUpstreamEndorsedIndex()).isEqualTo(11);

    long sentCount = node.getMetric("transport_sent_datagrams_total");
    announceCommitIndexTwice(node, 11);
    assertThat(node.getMetric("transport_sent_datagrams_total")).isEqualTo(sentCount);
  }

  @Test
  void ignoresBatchesAndMarksOfOtherEpoch() {
    TestNode node = pipeline.risk.getFirst();
    node.resetInput(TestNode.EPOCH + 1, diverged.outputDigests);
    publishOn(pipeline.order, 0);
    assertThat(node.inputDigests).hasSize(11);
    assertThat(node.receiver.getEndorsedIndex()).isZero();
  }

  private void announceCommitIndexTwice(TestNode node, long index) {
    for (int i = 0; i < 2; i++) {
      node.announceCommitIndex(index);
      pipeline.simulation.runFor(Duration.ofMillis(100));
    }
  }

  /** Runs for less than a heartbeat interval, so marks must travel without a timer. */
  private void publishOn(List<TestNode> nodes, int variant) {
    nodes.forEach(node -> node.publishBatch(variant));
    pipeline.simulation.runFor(Duration.ofMillis(1));
  }

  private void assertOrderConfirmedAtReply(long expectedIndex) {
    assertThat(pipeline.reply)
        .map(node -> node.receiver.getUpstreamEndorsedIndex())
        .containsOnly(expectedIndex);
  }
}
