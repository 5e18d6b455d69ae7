package dev.orderpipe.sequencer.session;

/** Decides whether the queued requests gain nothing by waiting for further ones. */
final class PendingRound {
  /** About 1,000 requests, whose own cost is several times the fixed cost of a round. */
  static final int FULL_ROUND_BYTES = 64 << 10;

  private long queuedBytes;
  private int lastSessionId;
  private boolean complete;

  /** Records that {@code queue} has accepted a message with {@code recordBytes} of requests. */
  void addMessage(RequestQueue queue, int recordBytes) {
    // A sole client that waits for each answer has an empty pipeline to itself.
    boolean alone =
        queuedBytes == 0 && queue.getSessionId() == lastSessionId && !queue.hasRequestsInPipeline();
    lastSessionId = queue.getSessionId();
    queuedBytes += recordBytes;
    complete |= alone || queuedBytes >= FULL_ROUND_BYTES || queue.isLowOnCredit();
  }

  boolean isComplete() {
    return complete;
  }

  /** Records that all queues are empty. */
  void clear() {
    queuedBytes = 0;
    complete = false;
  }
}
