package dev.orderpipe.client;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Collects the pages of one list. Of entries that {@code order} finds equal, it keeps the last. */
final class PageReader<T> {
  private final LongFunction<CompletableFuture<Result>> submitQuery;
  private final Function<Result, @Nullable Page<T>> getPage;
  private final Map<T, T> entries;
  private final CompletableFuture<List<T>> list = new CompletableFuture<>();

  PageReader(
      LongFunction<CompletableFuture<Result>> submitQuery,
      Function<Result, @Nullable Page<T>> getPage,
      Comparator<T> order) {
    this.submitQuery = submitQuery;
    this.getPage = getPage;
    entries = new TreeMap<>(order);
  }

  CompletableFuture<List<T>> readAllPages() {
    readPage(0);
    return list;
  }

  private void readPage(long cursor) {
    var _ =
        submitQuery
            .apply(cursor)
            .thenAccept(this::addPage)
            .exceptionally(
                failure -> {
                  list.completeExceptionally(failure);
                  return null;
                });
  }

  private void addPage(Result result) {
    Page<T> page = getPage.apply(result);
    if (page == null) {
      throw new QueryException(result.getReason());
    }
    page.entries().forEach(entry -> entries.put(entry, entry));
    if (page.nextCursor() == 0) {
      list.complete(List.copyOf(entries.values()));
    } else {
      readPage(page.nextCursor());
    }
  }
}
