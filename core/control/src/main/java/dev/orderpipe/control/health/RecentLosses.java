package dev.orderpipe.control.health;

/** Shows a high loss rate from its first few losses on, before any sum has grown. */
final class RecentLosses {
  private static final int LOSS_COUNT = 5;

  /** So many datagrams have fewer losses in 0.3% of all cases at 0.6% loss, and in 53% at 0.2%. */
  private static final long WINDOW_DATAGRAMS = 2250;

  /** A ring of the values of {@link #datagramCount} at the latest samples with a loss. */
  private final long[] lossPositions = new long[LOSS_COUNT];

  private int oldestIndex;
  private long datagramCount = WINDOW_DATAGRAMS;

  void addSample(long receivedCount, long lostCount) {
    datagramCount += receivedCount;
    if (lostCount > 0) {
      lossPositions[oldestIndex] = datagramCount;
      oldestIndex = (oldestIndex + 1) % LOSS_COUNT;
    }
  }

  boolean areFrequent() {
    return datagramCount - lossPositions[oldestIndex] < WINDOW_DATAGRAMS;
  }
}
