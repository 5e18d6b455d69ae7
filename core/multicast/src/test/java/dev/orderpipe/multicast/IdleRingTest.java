package dev.orderpipe.multicast;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IdleRingTest {
  private static final int STABLE_CHECKPOINT_INDEX = 90;

  @ParameterizedTest
  @CsvSource({"20, 0, false", "40, 89, true", "40, 90, false"})
  void idleRingKeepsOnlyBatchesAfterStableCheckpoint(
      int idleSeconds, int restartIndex, boolean fallsOffRing) {
    TestLinks pipeline = new TestLinks(1, LinkSettings.DEFAULTS);
    pipeline.publishBatches(100);
    pipeline.order.forEach(node -> node.sender.setStableCheckpointIndex(STABLE_CHECKPOINT_INDEX));
    pipeline.simulation.runFor(Duration.ofSeconds(idleSeconds));

    TestNode node = pipeline.risk.getFirst();
    node.setConsuming(false);
    node.resetInput(TestNode.EPOCH, List.copyOf(node.inputDigests.subList(0, restartIndex + 1)));
    pipeline.runUntilIdle();

    assertThat(node.receiver.hasFallenOffRing()).isEqualTo(fallsOffRing);
    assertThat(node.receiver.getEndorsedIndex()).isEqualTo(fallsOffRing ? 0 : 100);
  }
}
