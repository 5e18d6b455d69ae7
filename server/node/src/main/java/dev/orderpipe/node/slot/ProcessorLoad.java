package dev.orderpipe.node.slot;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;

/** A machine's sustained processor load: the lowest of ten samples, one per second. */
final class ProcessorLoad {
  private static final long SAMPLE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  /** A node that starts uses all idle time, so only a longer load tells what the stream costs. */
  private static final int SAMPLE_COUNT = 10;

  /** The rest is for catching up and for a failover. */
  private static final double MAX_LOAD = 0.85;

  private final double[] samples = new double[SAMPLE_COUNT];
  private final DoubleSupplier source;
  private final int coreCount;

  private int nextIndex;
  private long nextSampleNs;

  /** {@code source} supplies the busy share of all processors since its previous call. */
  ProcessorLoad(DoubleSupplier source, int coreCount, long nowNs) {
    this.coreCount = coreCount;
    this.source = source;
    nextSampleNs = nowNs;
  }

  void takeSampleIfDue(long nowNs) {
    if (nowNs >= nextSampleNs) {
      samples[nextIndex] = source.getAsDouble();
      nextIndex = (nextIndex + 1) % SAMPLE_COUNT;
      nextSampleNs = nowNs + SAMPLE_INTERVAL_NS;
    }
  }

  long getNextSampleNs() {
    return nextSampleNs;
  }

  /**
   * Assumes that each planned node costs as much as the mean running one. Nodes with a core each
   * never saturate the machine, although their spinning counts as load.
   */
  boolean wouldSaturate(int runningNodeCount, int plannedNodeCount) {
    double load = Arrays.stream(samples).min().orElseThrow();
    if (runningNodeCount == 0) {
      return load > MAX_LOAD; // Other programs cause this load.
    }
    return plannedNodeCount > coreCount && load * plannedNodeCount / runningNodeCount > MAX_LOAD;
  }
}
