package dev.orderpipe.sequencer.stream;

import dev.orderpipe.io.Clock;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.protocol.NodeId;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Spaces the leader's rounds in proportion to the pipeline's delay. A round is the batches of one
 * log write. It costs every node datagrams and wake-ups whatever its size, so where nodes wait for
 * a core, fewer rounds shorten the delay. See journal/round-pacing.md.
 */
public final class RoundPacer {

  /** A sample counts as at most twice the average plus this, so that a stall has little effect. */
  private static final long MAX_SAMPLE_EXCESS_NS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final int SMOOTHING_DIVISOR = 16;

  private final Clock clock;
  private final double intervalPerDelay;
  private final long firstIntervalNs;
  private final long maxIntervalNs;
  private final AtomicLong intervalNs;

  /** The time of each recent batch's round, by index. */
  private final long[] stampTimesNs;

  /** By slot: the average age of the oldest batch that the reply replica has not applied. */
  private final long[] delaysNs = new long[NodeId.GROUP_SIZE];

  private long lastIndex;
  private long lastRoundNs;

  public RoundPacer(RoundPacing pacing, WindowSize window, Clock clock, Metrics metrics) {
    this.clock = clock;
    firstIntervalNs = pacing.firstInterval().toNanos();
    maxIntervalNs = pacing.maxInterval().toNanos();
    intervalPerDelay = pacing.intervalPerDelay();
    intervalNs = metrics.register("sequencer_round_interval_nanoseconds");
    stampTimesNs = new long[2 * window.batches()];
  }

  /** Discards all measurements, because this member begins to lead after {@code index}. */
  public void restartAfter(long index) {
    lastIndex = index;
    Arrays.fill(stampTimesNs, clock.getMonotonicNs());
    // A failover saturates a slow machine before the first samples arrive.
    Arrays.fill(delaysNs, (long) (firstIntervalNs / Math.max(1, intervalPerDelay)));
    intervalNs.set(firstIntervalNs);
  }

  /** Records a round that ends with the batch at {@code index}. */
  public void recordRound(long index, long nowNs) {
    while (lastIndex < index) {
      stampTimesNs[Math.floorMod(++lastIndex, stampTimesNs.length)] = nowNs;
    }
    lastRoundNs = nowNs;
  }

  /** Takes a sample from a report of the reply replica in {@code slot}. */
  public void recordProgress(int slot, long appliedIndex) {
    long stampNs = stampTimesNs[Math.floorMod(appliedIndex + 1, stampTimesNs.length)];
    long ageNs = appliedIndex < lastIndex ? clock.getMonotonicNs() - stampNs : 0;
    long sampleNs = Math.min(ageNs, 2 * getMedianDelayNs() + MAX_SAMPLE_EXCESS_NS);
    delaysNs[slot] += Math.floorDiv(sampleNs - delaysNs[slot], SMOOTHING_DIVISOR);
    intervalNs.setRelease(Math.min((long) (intervalPerDelay * getMedianDelayNs()), maxIntervalNs));
  }

  /** Returns the time until which requests should accumulate. */
  public long getNextRoundNs() {
    return lastRoundNs + intervalNs.get();
  }

  private long getMedianDelayNs() {
    return NodeId.getMajorityMark(delaysNs[0], delaysNs[1], delaysNs[2]);
  }
}
