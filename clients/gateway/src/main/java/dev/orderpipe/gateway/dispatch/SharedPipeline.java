package dev.orderpipe.gateway.dispatch;

import dev.orderpipe.client.GatewayRejection;
import dev.orderpipe.client.Request;
import dev.orderpipe.protocol.Reason;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The cluster, as a front end on other threads than the polling one sees it. Thread-safe. */
public interface SharedPipeline {
  /** Copies {@code request}. {@code listener} is called once, on any thread, and must not block. */
  void submitCall(Request request, Consumer<DispatchResult> listener);

  /** Must follow {@link #submitCall}, but one call suffices for many. */
  default void flushCalls() {}

  /** See {@link RejectionRecorder}. */
  void recordRejection(GatewayRejection rejection);

  /** See {@link Pipeline#findHistoryId}. */
  long findHistoryId(int partition, long sequence);

  int getPartitionCount();

  /** Returns the latest known trading day of {@code account}, or 0. */
  int getTradingDay(long account);

  /** Returns why some partition refuses orders whatever the load, or null if none does. */
  @Nullable Reason findRefusalReason();
}
