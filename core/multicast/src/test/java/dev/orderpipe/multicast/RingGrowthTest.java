package dev.orderpipe.multicast;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RingGrowthTest {
  @ParameterizedTest
  @CsvSource({
    "4000000, 0, true",
    "4000000, 4000000, false",
    "32768, 4000000, true",
    "16384, 4000000, true"
  })
  void growsOnlyOnRequestAndUpToItsMaximum(
      long maxRingBytes, long requestedBytes, boolean fallsOffRing) {
    TestLinks pipeline =
        new TestLinks(
            1,
            LinkSettings.DEFAULTS
                .withCapacity(32_768, 32 << 20, 65_536)
                .withMaxRingBytes(maxRingBytes));
    pipeline.order.forEach(node -> node.sender.growRing(requestedBytes));
    pipeline.publishBatches(1000);
    TestNode node = pipeline.risk.getFirst();

    node.setConsuming(false);
    node.resetInput(TestNode.EPOCH, List.copyOf(node.inputDigests.subList(0, 1)));
    pipeline.runUntilIdle();

    assertThat(node.receiver.hasFallenOffRing()).isEqualTo(fallsOffRing);
  }
}
