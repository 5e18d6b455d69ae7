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

  /** Each of that many gateways exchanges datagrams in every round, or for every request. */
  private static final int SOCKETS_PER_THREAD = 4;

  private static final int UNBATCHED_RATE_PER_THREAD = 40_000;

  /** For the checker and the JVM's own threads. */
  private static final int RESERVED_CORES = 2;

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
        gateways,
        new Range(1, (int) config.accountCount()),
        selectThreadCount(config, gateways, plan));
  }

  /**
   * Returns the number of sender threads that {@code plan} needs, as far as this host has cores.
   */
  public static int selectThreadCount(ClusterConfig config, Range gateways, LoadPlan plan) {
    int coreCount = HostInspector.THIS_HOST.coreCount();
    boolean sharesHost = HostInspector.countNodesOnThisHost(config) > 0;
    return selectThreadCount(
        gateways.getCount(),
        plan.getPeakRate(),
        plan.sharesSockets(),
        /* maxCount= */ sharesHost ? coreCount / 4 : coreCount - RESERVED_CORES);
  }

  static int selectThreadCount(int gatewayCount, int rate, boolean sharesSockets, int maxCount) {
    int countForDatagrams =
        Math.min(
            Math.ceilDiv(gatewayCount, SOCKETS_PER_THREAD),
            Math.ceilDiv(rate, UNBATCHED_RATE_PER_THREAD));
    int count =
        Math.max(Math.ceilDiv(rate, RATE_PER_THREAD), sharesSockets ? 1 : countForDatagrams);
    return Math.clamp(Math.min(count, maxCount), 1, gatewayCount);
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
