package dev.orderpipe.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RingRetentionTest {
  private static final int INITIAL_RING_BYTES = 2048;

  /** One batch each, within 2 s. They exceed the initial ring. */
  private static final int REQUEST_COUNT = 100;

  @ParameterizedTest
  @CsvSource({"1000000, true", "2048, false"})
  void stalledReplicaCatchesUpOnlyIfTheRingCanGrow(long maxRingBytes, boolean expected)
      throws IOException {
    TestCluster cluster =
        new TestCluster(
            TestCluster.LINK
                .withCapacity(INITIAL_RING_BYTES, 1 << 20, 1024)
                .withMaxRingBytes(maxRingBytes));
    TestClient gateway = cluster.openClient(1);
    FakeChain stalled = cluster.chains.getLast();
    stalled.consuming = false;
    for (int number = 0; number < REQUEST_COUNT; number++) {
      gateway.sendRequests(number, 1);
    }

    stalled.consuming = true;
    cluster.simulation.runFor(Duration.ofSeconds(2));

    assertThat(stalled.stamps.size() == REQUEST_COUNT).isEqualTo(expected);
  }
}
