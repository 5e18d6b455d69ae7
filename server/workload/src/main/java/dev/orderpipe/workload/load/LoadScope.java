package dev.orderpipe.workload.load;

import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.tuning.HostInspector;
import dev.orderpipe.workload.generator.GeneratedRequest;
import dev.orderpipe.workload.generator.Range;
import dev.orderpipe.workload.generator.Workload;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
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

  private static final int LOAD_SAMPLE_SIZE = 20_000;
  private static final long LOAD_SAMPLE_STRIDE = 1009;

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

  /**
   * Returns the gateway IDs of each thread. Gateways that share a socket need consecutive IDs.
   * Others go, in descending order of their load, to the thread with the least load so far.
   */
  List<int[]> divideGateways(Workload workload, boolean sharesSockets) {
    long[] loads = sampleLoads(workload);
    long[] threadLoads = new long[threadCount];
    int[] threadIndexes = new int[loads.length];
    for (int index :
        IntStream.range(0, loads.length)
            .boxed()
            .sorted(Comparator.comparingLong(index -> -loads[index]))
            .toList()) {
      threadIndexes[index] =
          sharesSockets ? index * threadCount / loads.length : findMinIndex(threadLoads);
      threadLoads[threadIndexes[index]] += loads[index];
    }
    return IntStream.range(0, threadCount)
        .mapToObj(
            thread ->
                IntStream.rangeClosed(gateways.first(), gateways.last())
                    .filter(id -> threadIndexes[id - gateways.first()] == thread)
                    .toArray())
        .toList();
  }

  /** A gateway's socket counts as much as the mean gateway's requests, divided by 4. */
  private long[] sampleLoads(Workload workload) {
    long[] loads = new long[gateways.getCount()];
    Arrays.fill(loads, Math.ceilDiv(LOAD_SAMPLE_SIZE, 4 * loads.length));
    GeneratedRequest request = new GeneratedRequest(workload);
    for (int index = 0; index < LOAD_SAMPLE_SIZE; index++) {
      loads[request.moveTo(index * LOAD_SAMPLE_STRIDE).getGatewayId() - gateways.first()]++;
    }
    return loads;
  }

  private static int findMinIndex(long[] values) {
    return IntStream.range(0, values.length)
        .reduce(0, (best, index) -> values[index] < values[best] ? index : best);
  }
}
