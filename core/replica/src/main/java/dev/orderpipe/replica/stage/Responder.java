package dev.orderpipe.replica.stage;

import dev.orderpipe.io.Agent;
import dev.orderpipe.protocol.transport.MessageHandler;

/** Delivers the last stage's output to clients, and handles the messages that clients send it. */
public interface Responder extends Agent, MessageHandler {
  /**
   * Makes the replies through {@code confirmedSequence} available: two replicas of each earlier
   * stage have applied those records with equal digests.
   *
   * @param send false while the replica replays old batches, whose replies are sent only on request
   */
  void releaseReplies(long confirmedSequence, boolean send);
}
