package dev.orderpipe.gateway.dispatch;

import dev.orderpipe.client.Gateway;
import dev.orderpipe.client.GatewayRejection;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.client.TradingCalendar;
import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.Reason;
import org.jspecify.annotations.Nullable;

/**
 * The cluster, as a front end on one thread sees it. The methods other than {@link #submitRequest}
 * and {@link #getHistoryId} are thread-safe.
 */
public interface Pipeline {
  /** Receives the result of one request, which is valid only during the call. */
  @FunctionalInterface
  interface Listener {
    void onResult(Result result);
  }

  /** Returns whether a request with the result {@code reason} may have a row in the audit. */
  static boolean mayBeLogged(Reason reason) {
    return reason.outcome() != Outcome.REFUSED || reason.isFromCluster();
  }

  /** Returns null if {@code listener} will get a result, and otherwise the reason of a refusal. */
  @Nullable Reason submitRequest(Request request, Listener listener);

  /** See {@link RejectionRecorder}. */
  void recordRejection(GatewayRejection rejection);

  /** Returns whether {@code partition} accepts at least cancels. */
  boolean isAvailable(int partition);

  /** Returns the {@link Gateway#isBacklogged} of partition 0, as of the last polling cycle. */
  boolean isBacklogged();

  /** Returns the {@link Gateway#getHistoryId} of {@code result}, while a listener receives that. */
  long getHistoryId(Result result);

  /** Like {@link #getHistoryId}, for any decision. */
  long findHistoryId(int partition, long sequence);

  int getPartitionCount();

  int getPartition(long account);

  /** Returns the latest known calendar, or null before {@code partition} has responded. */
  @Nullable TradingCalendar getCalendar(int partition);
}
