package dev.orderpipe.protocol.transport;

/**
 * Finds the lost datagrams of one stream. A missing counter is lost only when a higher one is at
 * least {@link #REORDER_TIMEOUT_NS} old, so reordering is not counted as loss.
 */
final class LossDetector {
  static final long REORDER_TIMEOUT_NS = 30_000_000;

  /**
   * A longer gap is a partition or a paused receiver. Counting it would report a high loss rate for
   * a link that has just recovered.
   */
  static final int MAX_COUNTED_GAP = 32;

  /**
   * Only later datagrams reveal a loss, and a stream of probes or repairs can be idle for hours.
   * After this idle time its unclassified gaps are discarded, because their cause may have ended.
   * It is below the shortest probation, so they cannot get a readmitted node ejected again.
   */
  static final long MAX_IDLE_NS = 750_000_000;

  private final ReplayWindow window;
  private long highestCounter;
  private long lastArrivalNs;

  /** Counters up to this one are classified. Invariant: those above it are in the window. */
  private long classifiedCounter;

  private long sampledCounter;
  private long sampleTimeNs;

  LossDetector(ReplayWindow window) {
    this.window = window;
  }

  /** Takes a counter that the window just accepted, and returns the number of new losses. */
  int countLosses(long counter, long nowNs) {
    if (highestCounter == 0
        || counter - highestCounter > MAX_COUNTED_GAP
        || nowNs - lastArrivalNs > MAX_IDLE_NS) {
      classifiedCounter = Math.max(highestCounter, counter);
    }
    lastArrivalNs = nowNs;
    highestCounter = Math.max(highestCounter, counter);
    long expiredCounter = highestCounter - ReplayWindow.SIZE + MAX_COUNTED_GAP;
    if (nowNs - sampleTimeNs >= REORDER_TIMEOUT_NS) {
      expiredCounter = Math.max(expiredCounter, sampledCounter);
      sampledCounter = highestCounter;
      sampleTimeNs = nowNs;
    }
    int lossCount = 0;
    while (classifiedCounter < expiredCounter) {
      if (!window.contains(++classifiedCounter)) {
        lossCount++;
      }
    }
    return lossCount;
  }
}
