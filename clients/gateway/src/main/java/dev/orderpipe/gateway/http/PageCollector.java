package dev.orderpipe.gateway.http;

import dev.orderpipe.client.Page;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.gateway.dispatch.DispatchResult;
import dev.orderpipe.gateway.dispatch.SharedPipeline;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Joins the cluster's small pages of a list into one page of a response. Used once. */
final class PageCollector<T> implements Operation.Calls {
  static final int TARGET_ENTRY_COUNT = 100;

  /** Bounds a response's delay, because any page may be empty. */
  static final int MAX_QUERY_COUNT = 100;

  private final List<T> entries = new ArrayList<>();
  private final LongFunction<Request> queryFactory;
  private final Function<Result, @Nullable Page<T>> pageGetter;
  private long cursor;
  private int queryCount;

  PageCollector(
      long cursor,
      LongFunction<Request> queryFactory,
      Function<Result, @Nullable Page<T>> pageGetter) {
    this.cursor = cursor;
    this.queryFactory = queryFactory;
    this.pageGetter = pageGetter;
  }

  /** {@code listener} gets the answer to the last query. */
  @Override
  public void submitCalls(SharedPipeline pipeline, Consumer<DispatchResult> listener) {
    pipeline.submitCall(
        queryFactory.apply(cursor),
        answer -> {
          Page<T> page =
              answer instanceof DispatchResult.Decided(Result result)
                  ? pageGetter.apply(result)
                  : null;
          if (page != null) {
            entries.addAll(page.entries());
            cursor = page.nextCursor();
          }
          if (page == null
              || cursor == 0
              || entries.size() >= TARGET_ENTRY_COUNT
              || ++queryCount == MAX_QUERY_COUNT) {
            listener.accept(answer);
          } else {
            submitCalls(pipeline, listener);
            pipeline.flushCalls();
          }
        });
  }

  /** Valid after an accepted answer. */
  Page<T> getPage() {
    return new Page<>(entries, cursor);
  }
}
