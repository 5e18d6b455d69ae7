package dev.orderpipe.replica.snapshot;

import java.util.concurrent.TimeUnit;

/**
 * Limits a recovery to the bandwidth that the live stream leaves. TCP alone would take a share of
 * the stream's. The rate grows exponentially, and the leader's signal of congestion halves it. It
 * never falls so low that the state grows faster than it is copied.
 */
public final class RecoveryThrottle {
  /** Exceeds the interval between two signals. */
  private static final long PAUSE_NS = TimeUnit.MILLISECONDS.toNanos(40);

  /** Congestion that outlasts a pause of this length has another cause. */
  private static final long MAX_PAUSE_NS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * A chunk leaves its donor as one burst, so it shrinks with the rate. With more chunks, a busy
   * receiver's scheduling delays would limit the rate.
   */
  private static final int MIN_CHUNKS_PER_SECOND = 50;

  /** A chunk that a saturated receiver starts up to this late does not lower the rate. */
  private static final long MAX_CREDIT_NS = TimeUnit.MILLISECONDS.toNanos(10);

  // A stall of a host also causes signals, but only for a moment.
  private static final long MIN_RECURRENCE_NS = 2 * PAUSE_NS;
  private static final long MAX_RECURRENCE_NS = TimeUnit.MILLISECONDS.toNanos(300);

  private static final int INITIAL_GROWTH_PER_SECOND = 12;

  /** Three times the growth of the index, and well below what a request sends between machines. */
  private static final long MIN_BYTES_PER_REQUEST = 100;

  private static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(400);

  private final TransferSettings settings;
  private long minBytesPerSecond;
  private long sampledSequence;
  private long sampleTimeNs;
  private long bytesPerSecond;
  private int growthPerSecond;
  private long nextChunkNs;
  private boolean hasStarted;
  private boolean hasDelayedChunk;
  private long pauseStartNs;
  private long pauseEndNs;
  private long congestionEndNs;
  private long firstSignalNs;

  public RecoveryThrottle(TransferSettings settings) {
    this.settings = settings;
    minBytesPerSecond = settings.minBytesPerSecond();
    restart();
  }

  void restart() {
    hasStarted = false;
    bytesPerSecond = minBytesPerSecond;
    growthPerSecond = INITIAL_GROWTH_PER_SECOND;
  }

  /** Measures the request rate from the announced sequence numbers. */
  public void recordSequence(long sequence, long nowNs) {
    if (sequence <= sampledSequence || nowNs - sampleTimeNs < SAMPLE_INTERVAL_NS) {
      return;
    }
    long requestCount = sampledSequence == 0 ? 0 : sequence - sampledSequence;
    minBytesPerSecond =
        Math.clamp(
            MIN_BYTES_PER_REQUEST
                * requestCount
                * 1000
                / TimeUnit.NANOSECONDS.toMillis(nowNs - sampleTimeNs),
            settings.minBytesPerSecond(),
            settings.maxBytesPerSecond());
    bytesPerSecond = Math.max(bytesPerSecond, minBytesPerSecond);
    sampledSequence = sequence;
    sampleTimeNs = nowNs;
  }

  public void recordCongestion(long nowNs) {
    if (settings.minBytesPerSecond() == settings.maxBytesPerSecond()) {
      return;
    }
    if (nowNs >= congestionEndNs) {
      // At most half of the time is spent in pauses.
      if (nowNs - pauseEndNs >= pauseEndNs - pauseStartNs) {
        pauseStartNs = nowNs;
        pauseEndNs = nowNs;
      }
      bytesPerSecond = Math.max(minBytesPerSecond, bytesPerSecond / 2);
    }
    if (nowNs - firstSignalNs > MAX_RECURRENCE_NS) {
      firstSignalNs = nowNs;
    } else if (nowNs - firstSignalNs >= MIN_RECURRENCE_NS) {
      growthPerSecond = 1;
    }
    congestionEndNs = nowNs + PAUSE_NS;
    if (nowNs <= pauseEndNs) {
      pauseEndNs = Math.min(congestionEndNs, pauseStartNs + MAX_PAUSE_NS);
    }
  }

  /** Returns the time until which the replica should request neither chunks nor batches. */
  public long getPauseEndNs() {
    return pauseEndNs;
  }

  long getNextChunkNs() {
    return Math.max(nextChunkNs, getPauseEndNs());
  }

  /** Returns the most bytes of a chunk that starts now, or 0 if it must wait. */
  int admitChunk(long nowNs) {
    if (nowNs < getNextChunkNs()) {
      hasDelayedChunk = true;
      return 0;
    }
    return Math.clamp(bytesPerSecond / MIN_CHUNKS_PER_SECOND, 1, settings.chunkBytes());
  }

  void recordChunk(int length, long nowNs) {
    nextChunkNs =
        Math.max(nextChunkNs, hasStarted ? nowNs - MAX_CREDIT_NS : nowNs)
            + TimeUnit.SECONDS.toNanos(length) / bytesPerSecond;
    hasStarted = true;
    // A rate that limits nothing must not grow, or halving it would have no effect.
    if (hasDelayedChunk) {
      bytesPerSecond =
          Math.min(settings.maxBytesPerSecond(), bytesPerSecond + (long) growthPerSecond * length);
    }
    hasDelayedChunk = false;
  }
}
