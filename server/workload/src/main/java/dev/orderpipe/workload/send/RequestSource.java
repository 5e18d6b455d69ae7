package dev.orderpipe.workload.send;

import dev.orderpipe.client.Result;

/** Submits a finite series of requests to a {@link GatewayGroup}, and receives their results. */
public interface RequestSource {
  /** Bounds the time for which submitting keeps the thread from sending and polling. */
  int MAX_REQUESTS_PER_CALL = 256;

  /** Returns true if it should be called again without blocking. */
  boolean submitDueRequests(long nowNs);

  /** Takes a result that arrived at the monotonic time {@code nowNs}. */
  void onResult(long tag, Result result, long nowNs);

  /** Returns the monotonic time at which the next request is due. */
  long getNextDeadlineNs();

  /** Returns whether every request has its final result. */
  boolean isFinished();
}
