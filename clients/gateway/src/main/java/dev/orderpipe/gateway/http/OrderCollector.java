package dev.orderpipe.gateway.http;

import dev.orderpipe.client.OpenOrderReader;
import dev.orderpipe.client.OrderState;
import dev.orderpipe.client.Page;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.gateway.dispatch.DispatchResult;
import dev.orderpipe.gateway.dispatch.SharedPipeline;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads one page of a response with an account's open orders. Used once. */
final class OrderCollector implements Operation.Calls {
  private static final int TARGET_ENTRY_COUNT = 1000;

  private final long account;
  private final long cursor;
  private final Function<List<OrderState>, CompletableFuture<Map<Long, String>>> idFinder;

  private volatile Page<OrderState> page = new Page<>(List.of(), 0);
  private volatile CompletableFuture<Map<Long, String>> ids = new CompletableFuture<>();
  private volatile @Nullable DispatchResult lastAnswer;

  OrderCollector(
      long account,
      long cursor,
      Function<List<OrderState>, CompletableFuture<Map<Long, String>>> idFinder) {
    this.account = account;
    this.cursor = cursor;
    this.idFinder = idFinder;
  }

  /** {@code listener} gets the answer to the last query, or to the first that has failed. */
  @Override
  public void submitCalls(SharedPipeline pipeline, Consumer<DispatchResult> listener) {
    var _ =
        new OpenOrderReader(next -> submitQuery(pipeline, next), cursor, TARGET_ENTRY_COUNT)
            .readOrders()
            .thenCompose(
                orders -> {
                  page = orders;
                  ids = idFinder.apply(orders.entries());
                  return ids;
                })
            .whenComplete((_, _) -> listener.accept(Objects.requireNonNull(lastAnswer)));
  }

  /** Valid after an accepted answer. */
  Page<OrderState> getPage() {
    return page;
  }

  /** Valid after an accepted answer. Throws the {@link HttpError} of a failed search. */
  Map<Long, String> getIds() {
    try {
      return ids.getNow(Map.of());
    } catch (CompletionException e) {
      throw e.getCause() instanceof HttpError error ? error : e;
    }
  }

  private CompletableFuture<Result> submitQuery(SharedPipeline pipeline, long nextCursor) {
    CompletableFuture<Result> future = new CompletableFuture<>();
    pipeline.submitCall(
        new Request().setOpenOrdersQuery(account, nextCursor),
        answer -> {
          DispatchResult previous = lastAnswer;
          if (previous == null || hasPage(previous)) {
            lastAnswer = answer;
          }
          if (answer instanceof DispatchResult.Decided(Result result)) {
            future.complete(result);
          } else {
            future.cancel(/* mayInterruptIfRunning= */ false);
          }
        });
    pipeline.flushCalls();
    return future;
  }

  private static boolean hasPage(DispatchResult answer) {
    return answer instanceof DispatchResult.Decided(Result result)
        && result.getOpenOrders() != null;
  }
}
