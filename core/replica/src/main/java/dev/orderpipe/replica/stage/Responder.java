package dev.orderpipe.replica.stage;

import dev.orderpipe.protocol.transport.MessageHandler;

/**
 * Delivers the last stage's output to clients, and handles the messages that clients and its peers
 * send it.
 */
public interface Responder extends MessageHandler {
  /** Precedes the first release. A client combines only the replies of one epoch. */
  void setEpoch(int epoch);

  /**
   * Makes the replies through {@code endorsedSequence} available, as this replica's vote.
   *
   * @param send false while the replica replays old batches, whose replies are sent only on request
   */
  void releaseReplies(long endorsedSequence, boolean send);

  /** An ejected replica may be slow or lossy, so no client may depend on it alone. */
  default void setEjected(boolean ejected) {}

  /** Sends the replies that waited for a peer or a timeout, and returns the amount of work. */
  default int doWork(long nowNs) {
    return 0;
  }

  default long getNextDeadlineNs() {
    return Long.MAX_VALUE;
  }
}
