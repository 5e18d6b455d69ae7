package dev.orderpipe.feed;

import java.io.IOException;

/** No sequencer retains the sequence number that a subscriber needs next. */
public final class PositionGoneException extends IOException {
  private static final long serialVersionUID = 1;

  private final long nextRetainedSequence;

  public PositionGoneException(long sequence, long nextRetainedSequence) {
    super(
        "sequence number %d is no longer retained; the feed resumes at %d"
            .formatted(sequence, nextRetainedSequence));
    this.nextRetainedSequence = nextRetainedSequence;
  }

  /** Returns the first sequence number after the missing ones. */
  public long getNextRetainedSequence() {
    return nextRetainedSequence;
  }
}
