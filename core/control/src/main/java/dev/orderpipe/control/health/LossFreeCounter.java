package dev.orderpipe.control.health;

/** Counts the datagrams since the latest loss, to show that a period of loss has ended. */
final class LossFreeCounter {
  /** The losses of a burst are reported with a later sample, so no burst may complete a run. */
  private static final long MAX_SAMPLE_DATAGRAMS = 100;

  private final long datagramCount;
  private long remainingCount;

  LossFreeCounter(long datagramCount) {
    this.datagramCount = datagramCount;
  }

  void addSample(long receivedCount, long lostCount) {
    remainingCount =
        lostCount > 0
            ? datagramCount
            : Math.max(0, remainingCount - Math.min(receivedCount, MAX_SAMPLE_DATAGRAMS));
  }

  /** Also returns true if there never was a loss. */
  boolean isComplete() {
    return remainingCount == 0;
  }
}
