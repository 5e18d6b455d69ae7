package dev.orderpipe.client;

/** Receives the results of a {@link Gateway} on its polling thread. */
@FunctionalInterface
public interface ResultHandler {
  /**
   * Called exactly once for each queued request. It may submit requests and close the gateway, and
   * must not block. The first exception that it throws in a call of {@link Gateway#doWork} or
   * {@link Gateway#close} is rethrown at the end of that call, and affects no other request.
   *
   * @param tag the value passed to {@link Gateway#submit}
   * @param result valid only during the call
   */
  void onResult(long tag, Result result);
}
