package dev.orderpipe.client;

/** Receives the results of a {@link Gateway} on its polling thread. */
@FunctionalInterface
public interface ResultHandler {
  /**
   * Called exactly once for each queued request. It may submit requests and close the gateway, and
   * must neither block nor throw.
   *
   * @param tag the value passed to {@link Gateway#submit}
   * @param result valid only during the call
   */
  void onResult(long tag, Result result);
}
