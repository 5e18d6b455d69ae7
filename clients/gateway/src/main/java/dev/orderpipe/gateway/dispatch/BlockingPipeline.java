package dev.orderpipe.gateway.dispatch;

import dev.orderpipe.client.Request;
import dev.orderpipe.protocol.Reason;
import org.jspecify.annotations.Nullable;

/** The cluster, as a front end with a thread per request sees it. Thread-safe. */
public interface BlockingPipeline {
  Answer awaitAnswer(Request request);

  /** Returns the latest known trading day of {@code account}, or 0. */
  int getTradingDay(long account);

  /** Returns why some partition refuses orders whatever the load, or null if none does. */
  @Nullable Reason findRefusalReason();
}
