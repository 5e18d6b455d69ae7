package dev.orderpipe.sequencer.session;

import dev.orderpipe.io.Clock;
import java.util.concurrent.TimeUnit;

/** Samples the leader's time from a stamp to its commit, one batch at a time. */
final class CommitDelayMeter {
  private static final long NO_SAMPLE = Long.MAX_VALUE;
  private static final int SMOOTHING_DIVISOR = 16;

  /** A sample counts as at most twice the average plus this, so that a stall has little effect. */
  private static final long MAX_SAMPLE_EXCESS_NS = TimeUnit.MILLISECONDS.toNanos(1);

  private final Clock clock;
  private long sampledSequence = NO_SAMPLE;
  private long stampNs;
  private long delayNs;

  CommitDelayMeter(Clock clock) {
    this.clock = clock;
  }

  void recordStamp(long sequence) {
    // A lower sequence number shows that a view change has discarded the sampled batch.
    if (sequence <= sampledSequence) {
      sampledSequence = sequence;
      stampNs = clock.getMonotonicNs();
    }
  }

  void recordCommit(long sequence) {
    if (sequence >= sampledSequence) {
      sampledSequence = NO_SAMPLE;
      long sampleNs =
          Math.min(clock.getMonotonicNs() - stampNs, 2 * delayNs + MAX_SAMPLE_EXCESS_NS);
      delayNs += (sampleNs - delayNs) / SMOOTHING_DIVISOR;
    }
  }

  long getDelayMicros() {
    return TimeUnit.NANOSECONDS.toMicros(delayNs);
  }
}
