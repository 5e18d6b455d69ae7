package dev.orderpipe.gateway.dispatch;

import dev.orderpipe.client.Request;

/** The cluster, as a front end with a thread per request sees it. Thread-safe. */
public interface BlockingPipeline {
  Answer awaitAnswer(Request request);

  /** Returns whether every partition accepts requests. */
  boolean isAvailable();
}
