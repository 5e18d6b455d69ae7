package dev.orderpipe.sequencer.session;

/** What the leader did with a {@code Requests} message. Only {@link #ACCEPTED} queues requests. */
enum IntakeResult {
  ACCEPTED,
  /** All of its requests were received before. */
  DUPLICATE,
  /** An earlier request of the session is missing. */
  GAP,
  NO_CREDIT,
  /** Its records do not end with the message, or its request number is negative. */
  MALFORMED,
  /** Its session was closed or replaced. */
  FENCED
}
