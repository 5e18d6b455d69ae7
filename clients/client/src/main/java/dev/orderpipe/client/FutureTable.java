package dev.orderpipe.client;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The futures of the queued requests, by tag. A tag is an index, and is reused. */
final class FutureTable {
  private final List<@Nullable CompletableFuture<Result>> futures = new ArrayList<>();
  private int[] freeTags = new int[1];
  private int freeCount;

  /** Returns the tag of {@code future}. */
  int addFuture(CompletableFuture<Result> future) {
    if (freeCount == 0) {
      futures.add(future);
      return futures.size() - 1;
    }
    int tag = freeTags[--freeCount];
    futures.set(tag, future);
    return tag;
  }

  CompletableFuture<Result> removeFuture(int tag) {
    if (freeCount == freeTags.length) {
      freeTags = Arrays.copyOf(freeTags, 2 * freeCount);
    }
    freeTags[freeCount++] = tag;
    return Objects.requireNonNull(futures.set(tag, null));
  }
}
