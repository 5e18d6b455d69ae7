package dev.orderpipe.feed;

import java.io.IOException;

/**
 * The subscriber's position is in a history that the cluster has lost. Some events that it has
 * received no longer exist, and their sequence numbers are used again.
 */
public final class PositionLostException extends IOException {
  private static final long serialVersionUID = 1;

  public PositionLostException(long sequence) {
    super(
        "the position at sequence number "
            + sequence
            + " belongs to a history that the cluster has lost. Reconcile the received events with"
            + " the audit, and resume from a position that survived; see docs/integrating/feed.md");
  }
}
