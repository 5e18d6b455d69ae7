package dev.orderpipe.client;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GatewaySettingsTest {
  @Test
  void eachCopyKeepsTheEarlierChanges() {
    GatewaySettings settings =
        GatewaySettings.DEFAULT
            .withTakeOver(false)
            .withTestClusterOnly(true)
            .withRequestTimeout(ofMillis(1))
            .withQueueCapacity(2)
            .withMaxQueueDelay(ofMillis(3))
            .withMaxCoalescingDelay(ofMillis(4));

    assertThat(settings)
        .isEqualTo(
            new GatewaySettings(
                ofMillis(1),
                2,
                ofMillis(3),
                ofMillis(4),
                /* takeOver= */ false,
                /* testClusterOnly= */ true));
  }
}
