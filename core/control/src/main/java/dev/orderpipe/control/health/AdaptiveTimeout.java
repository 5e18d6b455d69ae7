package dev.orderpipe.control.health;

import dev.orderpipe.protocol.NodeId;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * The timeout for silence and lag. It follows the median, over all nodes, of the longest recent
 * interval between two reports. A busy machine delays most nodes and so raises it; a faulty
 * minority does not.
 */
final class AdaptiveTimeout {
  private static final long MIN_TIMEOUT_NS = NodeTracker.RESPONSE_TIMEOUT_NS;
  private static final long MAX_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);
  private static final int SAFETY_FACTOR = 4;

  /** The round interval grows with the nodes per core, and so does their wait for it. */
  private static final int MIN_TIMEOUT_ROUNDS = 80;

  /** A peak interval decays by this fraction of the elapsed time. */
  private static final int DECAY_DIVISOR = 32;

  private final long[] peakIntervalsNs = new long[NodeId.COUNT];
  private final long[] sortedIntervalsNs = new long[NodeId.COUNT];
  private long minTimeoutNs = MIN_TIMEOUT_NS;

  void setMinRoundInterval(Duration interval) {
    minTimeoutNs =
        Math.clamp(MIN_TIMEOUT_ROUNDS * interval.toNanos(), MIN_TIMEOUT_NS, MAX_TIMEOUT_NS);
  }

  void addInterval(NodeId node, long intervalNs) {
    long decayedNs = peakIntervalsNs[node.index()] - intervalNs / DECAY_DIVISOR;
    peakIntervalsNs[node.index()] =
        Math.min(Math.max(decayedNs, intervalNs), MAX_TIMEOUT_NS / SAFETY_FACTOR);
  }

  long computeTimeoutNs() {
    System.arraycopy(peakIntervalsNs, 0, sortedIntervalsNs, 0, NodeId.COUNT);
    Arrays.sort(sortedIntervalsNs);
    return Math.max(minTimeoutNs, SAFETY_FACTOR * sortedIntervalsNs[NodeId.COUNT / 2]);
  }
}
