package dev.orderpipe.multicast;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class LinkHeartbeatTest {
  private static final Duration BATCH_INTERVAL = Duration.ofMillis(20);

  private final TestLinks pipeline = new TestLinks(1, LinkSettings.DEFAULTS);

  @Test
  void steadyStreamHasNoHeartbeatUntilItsNextBatchIsOverdue() {
    pipeline.publishBatches(10, BATCH_INTERVAL);
    long initialCount = countDatagramsPerReceiver();

    pipeline.publishBatches(10, BATCH_INTERVAL);
    assertThat(countDatagramsPerReceiver() - initialCount).isEqualTo(10);

    pipeline.simulation.runFor(BATCH_INTERVAL.multipliedBy(2));
    assertThat(countDatagramsPerReceiver() - initialCount).isEqualTo(11);
  }

  private long countDatagramsPerReceiver() {
    return pipeline.order.getFirst().getMetric("transport_sent_datagrams_total")
        / pipeline.risk.size();
  }
}
