package dev.orderpipe.workload.load;

import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.tuning.HostInspector;
import dev.orderpipe.workload.generator.Range;
import java.util.stream.IntStream;

/**
 * The part of a cluster that a run uses exclusively. Runs with disjoint gateways and disjoint
 * accounts may execute at the same time.
 *
 * @param threadCount the number of sender threads, among which the gateways are divided
 */
public record LoadScope(Range gateways, Range accounts, int threadCount) {
  private static final int RATE_PER_THREAD = 600_000;

  public LoadScope {
    if (threadCount < 1 || threadCount > gateways.getCount()) {
      throw new IllegalArgumentException(
          "threadCount="
              + threadCount
              + " must be between 1 and the number of gateways, "
              + gateways.getCount());
    }
  }

  static LoadScope ofWholeCluster(ClusterConfig config, LoadPlan plan) {
    Range gateways = new Range(1, config.gatewayCount());
    return new LoadScope(
        gateways, new Range(1, (int) config.accountCount()), selectThreadCount(gateways, plan));
  }

  /**
   * Takes between an eighth and a quarter of the cores, because the nodes may share the machine.
   */
  public static int selectThreadCount(Range gateways, LoadPlan plan) {
    int cores = HostInspector.THIS_HOST.coreCount();
    int count = Math.clamp(Math.ceilDiv(plan.getPeakRate(), RATE_PER_THREAD), cores / 8, cores / 4);
    return Math.clamp(count, 1, gateways.getCount());
  }

  /** Returns consecutive IDs, which can share a socket. */
  int[] getGatewayIds(int threadIndex) {
    return IntStream.range(getFirstGatewayId(threadIndex), getFirstGatewayId(threadIndex + 1))
        .toArray();
  }

  private int getFirstGatewayId(int threadIndex) {
    return gateways.first() + threadIndex * gateways.getCount() / threadCount;
  }
}
