package dev.orderpipe.replica.stage;

import dev.orderpipe.protocol.transport.MessageHandler;

/** Delivers the last stage's output to clients, and handles the messages that clients send it. */
public interface Responder extends MessageHandler {
  /** Precedes the first release. A client combines only the replies of one epoch. */
  void setEpoch(int epoch);

  /**
   * Makes the replies through {@code endorsedSequence} available, as this replica's vote.
   *
   * @param send false while the replica replays old batches, whose replies are sent only on request
   */
  void releaseReplies(long endorsedSequence, boolean send);
}
