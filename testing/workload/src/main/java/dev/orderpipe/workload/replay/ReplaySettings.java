package dev.orderpipe.workload.replay;

import dev.orderpipe.client.GatewaySettings;
import java.time.Duration;

/**
 * How long the rows of a replay may wait.
 *
 * @param timeout applies to each row from its submission to its gateway
 * @param refusesOverload whether rows beyond the cluster's capacity are refused instead of delayed
 */
public record ReplaySettings(Duration timeout, boolean refusesOverload) {
  GatewaySettings toGatewaySettings() {
    GatewaySettings settings = GatewaySettings.DEFAULT.withRequestTimeout(timeout);
    return refusesOverload ? settings : settings.withMaxQueueDelay(timeout);
  }

  /** Sending waits at this many rows without a result, so that no gateway's queue overflows. */
  int getMaxPendingRows() {
    return refusesOverload ? Integer.MAX_VALUE : GatewaySettings.DEFAULT.queueCapacity();
  }
}
