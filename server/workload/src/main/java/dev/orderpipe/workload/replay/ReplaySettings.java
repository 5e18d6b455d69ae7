package dev.orderpipe.workload.replay;

import dev.orderpipe.client.GatewaySettings;
import java.time.Duration;

/**
 * The options of a replay.
 *
 * @param timeout applies to each row from its submission to its gateway
 * @param refusesOverload whether rows beyond the cluster's capacity are refused instead of delayed
 * @param takeOver whether running processes that hold the file's gateway IDs are fenced
 * @param asOperator whether one operator session sends all rows, whatever their gateways
 */
public record ReplaySettings(
    Duration timeout, boolean refusesOverload, boolean takeOver, boolean asOperator) {
  GatewaySettings toGatewaySettings() {
    GatewaySettings settings =
        GatewaySettings.DEFAULT.withRequestTimeout(timeout).withTakeOver(takeOver);
    return refusesOverload ? settings : settings.withMaxQueueDelay(timeout);
  }

  /** Sending waits at this many rows without a result, so that no gateway's queue overflows. */
  int getMaxPendingRows() {
    return refusesOverload ? Integer.MAX_VALUE : GatewaySettings.DEFAULT.queueCapacity();
  }
}
