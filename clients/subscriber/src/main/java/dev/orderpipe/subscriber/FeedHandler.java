package dev.orderpipe.subscriber;

import java.io.IOException;

/** Consumes the events of a feed, on the thread that polls it. */
public interface FeedHandler {
  /** If this throws, the subscriber's position stays before {@code event}. */
  void onEvent(FeedEvent event) throws IOException;
}
