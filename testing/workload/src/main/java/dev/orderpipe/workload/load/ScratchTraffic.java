package dev.orderpipe.workload.load;

import dev.orderpipe.client.Request;
import dev.orderpipe.protocol.ScratchAccounts;
import dev.orderpipe.workload.RequestType;
import dev.orderpipe.workload.generator.GeneratedRequest;
import dev.orderpipe.workload.generator.Range;
import dev.orderpipe.workload.generator.RequestMix;
import dev.orderpipe.workload.generator.Traffic;
import dev.orderpipe.workload.generator.Workload;
import org.jspecify.annotations.Nullable;

/**
 * Generated traffic on the {@link ScratchAccounts}: their funding, then trading, and finally the
 * cancels of the orders that are still open. It has retries, conflicts and rejections, because the
 * JVM discards compiled code when a branch is taken for the first time.
 */
final class ScratchTraffic {
  /** In requests. Some orders must outlive the risk stage's table of recent ones. */
  private static final int MAX_ORDER_LIFETIME = 330_000;

  private static final Traffic TRAFFIC =
      Traffic.STANDARD.withMix(new RequestMix(52, 45, 2, 1, 100, MAX_ORDER_LIFETIME));

  private final RequestFactory factory;
  private final GeneratedRequest generated;
  private final int gatewayCount;
  private int fundedCount;
  private long nextNumber;
  private long highestOrderKey = -1;
  private boolean isTrading = true;

  ScratchTraffic(long seed, int gatewayCount) {
    this.gatewayCount = gatewayCount;
    Workload workload =
        new Workload(seed, TRAFFIC, new Range(1, 1), new Range(1, ScratchAccounts.COUNT));
    factory = new RequestFactory(workload, ScratchTraffic::toScratchAccount);
    generated = new GeneratedRequest(workload);
  }

  /** Returns the same, reused request each time, or null after the last one. */
  @Nullable Request createNextRequest() {
    if (isTrading && fundedCount < ScratchAccounts.COUNT) {
      return factory.createFunding(++fundedCount);
    }
    if (isTrading) {
      highestOrderKey = Math.max(highestOrderKey, generated.moveTo(nextNumber++).getKey());
      return factory.createRequest(generated);
    }
    while (nextNumber <= highestOrderKey + MAX_ORDER_LIFETIME) {
      long orderKey = generated.moveTo(nextNumber++).getOrderKey();
      if (generated.getType() == RequestType.CANCEL
          && orderKey >= 0
          && orderKey <= highestOrderKey) {
        return factory.createRequest(generated);
      }
    }
    return null;
  }

  /** Returns the gateway of the last request. A cancel uses its order's, so it cannot overtake. */
  int getGatewayIndex() {
    return Math.floorMod(generated.getOrderKey(), gatewayCount);
  }

  void endTrading() {
    isTrading = false;
  }

  private static long toScratchAccount(long account) {
    return account <= ScratchAccounts.COUNT
        ? ScratchAccounts.FIRST + account - 1
        : ScratchAccounts.UNKNOWN;
  }
}
