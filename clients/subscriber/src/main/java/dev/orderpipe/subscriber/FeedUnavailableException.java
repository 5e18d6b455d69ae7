package dev.orderpipe.subscriber;

import java.io.IOException;

/** Fewer than two sequencers of a partition serve its feed. A later attempt may succeed. */
public final class FeedUnavailableException extends IOException {
  private static final long serialVersionUID = 1;

  FeedUnavailableException(String message) {
    super(message);
  }
}
