package dev.orderpipe.sequencer.stream;

import dev.orderpipe.io.Clock;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.protocol.NodeId;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Decides when the leader starts a round, which is the batches of one log write, and thereby their
 * size. A round costs every node datagrams and wake-ups whatever its size. So rounds are at least
 * {@link #MIN_INTERVAL_NS} apart, and further while the stages lack processor time. That shows in
 * their delay after the commit, which excludes the disks and the distance between the sequencers.
 * See journal/round-pacing.md.
 */
public final class BatchController {
  /**
   * The bounds of the round interval.
   *
   * @param first applies to a new leader until it has measured the stages' delay
   * @param min applies even to a full round, but not if a client waits for the round to send more
   */
  public record Intervals(Duration first, Duration min, Duration max) {}

  /**
   * About 250 requests, whose own cost exceeds the fixed cost of a round. Without this limit the
   * interval would grow for as long as the three stages together need more than one core.
   */
  static final int FULL_ROUND_BYTES = 16 << 10;

  /** Spreads the log's concurrent writes evenly, which would otherwise start back to back. */
  static final long MIN_INTERVAL_NS = TimeUnit.MICROSECONDS.toNanos(200);

  /** Stages that need not wait for a core have at most this delay, which pacing cannot shorten. */
  static final long UNLOADED_DELAY_NS = TimeUnit.MICROSECONDS.toNanos(300);

  /** A report finds a round half done on average, so the interval settles at a round's duration. */
  private static final int INTERVAL_PER_DELAY = 2;

  /** A sample counts as at most twice the average plus this, so that a stall has little effect. */
  private static final long MAX_SAMPLE_EXCESS_NS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final int SMOOTHING_DIVISOR = 16;
  private static final long CONGESTION_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(35);

  private final Intervals intervals;
  private final Clock clock;
  private final AtomicLong intervalNs;

  /** By batch index. */
  private final long[] commitTimesNs;

  /**
   * By replica index: the average age of the oldest committed batch that the reply replica lacks.
   */
  private final long[] delaysNs = new long[NodeId.GROUP_SIZE];

  private long commitIndex;
  private long lastRoundNs;
  private int lastSessionId;
  private boolean wasRoundComplete;

  // The requests that have arrived since the leader's queues were last empty.
  private long queuedBytes;
  private long queueStartNs = Long.MAX_VALUE;
  private boolean isRoundComplete;

  /** A batch that had been stamped at {@link #sampleTimeNs}. */
  private long sampledIndex;

  private long sampleTimeNs;

  public BatchController(Intervals intervals, WindowSize window, Clock clock, Metrics metrics) {
    this.intervals = intervals;
    this.clock = clock;
    intervalNs = metrics.register("sequencer_round_interval_nanoseconds");
    commitTimesNs = new long[2 * window.batches()];
  }

  /** Discards all measurements, because this member begins to lead. */
  public void startView() {
    // A failover saturates a slow machine before the first samples arrive.
    Arrays.fill(delaysNs, UNLOADED_DELAY_NS + intervals.first().toNanos() / INTERVAL_PER_DELAY);
    updateInterval();
    sampledIndex = 0;
    recordEmptyQueues();
  }

  /** {@code hasRequestsInPipeline} is whether the session lacks the answer to a stamped request. */
  public void recordRequests(
      int sessionId, int recordBytes, boolean hasRequestsInPipeline, long nowNs) {
    // A sole client that waits for each answer has an empty pipeline to itself.
    boolean isAlone = queuedBytes == 0 && sessionId == lastSessionId && !hasRequestsInPipeline;
    lastSessionId = sessionId;
    queuedBytes += recordBytes;
    queueStartNs = Math.min(queueStartNs, nowNs);
    isRoundComplete |= isAlone;
  }

  /** Lets the queued requests start their round without waiting for further ones. */
  public void completeRound() {
    isRoundComplete = true;
  }

  public void recordEmptyQueues() {
    queuedBytes = 0;
    queueStartNs = Long.MAX_VALUE;
    isRoundComplete = false;
  }

  public void recordRound(long nowNs) {
    lastRoundNs = nowNs;
    wasRoundComplete = isRoundComplete;
  }

  public void recordCommit(long index) {
    commitIndex = index;
    commitTimesNs[Math.floorMod(index, commitTimesNs.length)] = clock.getMonotonicNs();
  }

  /** Takes a sample from a report of the reply replica at {@code replicaIndex}. */
  public void recordProgress(int replicaIndex, long appliedIndex) {
    long commitNs = commitTimesNs[Math.floorMod(appliedIndex + 1, commitTimesNs.length)];
    long ageNs = appliedIndex < commitIndex ? clock.getMonotonicNs() - commitNs : 0;
    long sampleNs = Math.min(ageNs, 2 * getMedianDelayNs() + MAX_SAMPLE_EXCESS_NS);
    delaysNs[replicaIndex] += Math.floorDiv(sampleNs - delaysNs[replicaIndex], SMOOTHING_DIVISOR);
    updateInterval();
  }

  /** Returns the time until which the queued requests should accumulate. */
  public long getNextRoundNs() {
    long pacedNs = queuedBytes < FULL_ROUND_BYTES ? intervalNs.get() : MIN_INTERVAL_NS;
    return lastRoundNs
        + (isRoundComplete ? MIN_INTERVAL_NS : Math.max(intervals.min().toNanos(), pacedNs));
  }

  /**
   * Returns the time until which new requests would only be queued. That is 0 if the last round
   * started early, because the next one then probably will too.
   */
  public long getQueueingEndNs() {
    return wasRoundComplete ? 0 : getNextRoundNs();
  }

  /**
   * Returns whether requests wait so long, at the leader or in the pipeline, that recoveries should
   * yield. Is called periodically, with the last stamped index and that which the last stage
   * applied.
   */
  public boolean pollCongestion(long lastIndex, long appliedIndex, long nowNs) {
    if (appliedIndex >= sampledIndex) {
      sampledIndex = lastIndex;
      sampleTimeNs = nowNs;
    }
    return nowNs - Math.min(queueStartNs, sampleTimeNs) > CONGESTION_DELAY_NS;
  }

  private void updateInterval() {
    long pacedNs = INTERVAL_PER_DELAY * (getMedianDelayNs() - UNLOADED_DELAY_NS);
    intervalNs.setRelease(Math.max(MIN_INTERVAL_NS, Math.min(pacedNs, intervals.max().toNanos())));
  }

  private long getMedianDelayNs() {
    return NodeId.getMajorityMark(delaysNs[0], delaysNs[1], delaysNs[2]);
  }
}
