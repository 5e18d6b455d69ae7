package dev.orderpipe.replica.snapshot;

import java.util.concurrent.TimeUnit;

/**
 * Limits a recovery to the bandwidth that the live stream leaves. TCP alone would take a share of
 * the stream's. The rate grows exponentially, and the leader's signal of congestion halves it.
 */
public final class RecoveryThrottle {
  /** Exceeds the interval between two signals. */
  private static final long PAUSE_NS = TimeUnit.MILLISECONDS.toNanos(40);

  /** Congestion that outlasts a pause of this length has another cause. */
  private static final long MAX_PAUSE_NS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A chunk leaves its donor as one burst, so it shrinks with the rate. */
  private static final int MIN_CHUNKS_PER_SECOND = 100;

  private static final int INITIAL_GROWTH_PER_SECOND = 4;

  private final TransferSettings settings;
  private long bytesPerSecond;
  private int growthPerSecond;
  private long nextChunkNs;
  private boolean hasDelayedChunk;
  private long congestionStartNs;
  private long congestionEndNs;

  public RecoveryThrottle(TransferSettings settings) {
    this.settings = settings;
    restart();
  }

  void restart() {
    bytesPerSecond = settings.minBytesPerSecond();
    growthPerSecond = INITIAL_GROWTH_PER_SECOND;
  }

  public void recordCongestion(long nowNs) {
    if (settings.minBytesPerSecond() == settings.maxBytesPerSecond()) {
      return;
    }
    if (nowNs >= congestionEndNs) {
      congestionStartNs = nowNs;
      bytesPerSecond = Math.max(settings.minBytesPerSecond(), bytesPerSecond / 2);
      growthPerSecond = 1;
    }
    congestionEndNs = nowNs + PAUSE_NS;
  }

  /** Returns the time until which the replica should request neither chunks nor batches. */
  public long getPauseEndNs() {
    return Math.min(congestionEndNs, congestionStartNs + MAX_PAUSE_NS);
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
    nextChunkNs = nowNs + TimeUnit.SECONDS.toNanos(length) / bytesPerSecond;
    // A rate that limits nothing must not grow, or halving it would have no effect.
    if (hasDelayedChunk) {
      bytesPerSecond =
          Math.min(settings.maxBytesPerSecond(), bytesPerSecond + (long) growthPerSecond * length);
    }
    hasDelayedChunk = false;
  }
}
