package dev.orderpipe.client;

import dev.orderpipe.protocol.record.OrderCursors;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/**
 * Joins the cluster's small pages of an account's open orders. It reads ranges of the cluster's
 * table concurrently, and reads them again in sequence if a row has moved between ranges meanwhile.
 * For orderpipe's own use; see {@link GatewayClient#listOpenOrders}. Thread-safe, and used once.
 */
public final class OpenOrderReader {
  private static final int MAX_RANGE_COUNT = 64;

  /** A shorter list needs no concurrency, and these pages show the density of a longer one. */
  private static final int SEQUENTIAL_PAGE_COUNT = 4;

  /** A page that spans more rows is a long search, of which only one should delay the requests. */
  private static final int MAX_CONCURRENT_PAGE_SPAN = 16_384;

  /** With a target, bounds the delay of a result, because any page may be empty. */
  private static final int MAX_PAGES_PER_RANGE = 100;

  private static final int START = Integer.MAX_VALUE;

  /** The ordinals from {@code lowOrdinal} to below {@code ordinal} remain to be read. */
  private static final class Range {
    final List<OrderState> orders = new ArrayList<>();
    int ordinal;
    int lowOrdinal;
    int pageCount;

    Range(int ordinal, int lowOrdinal) {
      this.ordinal = ordinal;
      this.lowOrdinal = lowOrdinal;
    }
  }

  private final NavigableMap<Integer, Range> rangesByStart =
      new TreeMap<>(Collections.reverseOrder());
  private final CompletableFuture<Page<OrderState>> result = new CompletableFuture<>();
  private final LongFunction<CompletableFuture<Result>> submitQuery;
  private final int startOrdinal;
  private final int targetCount;

  private boolean permitsConcurrency = true;
  private int pendingCount;
  private int orderCount;

  /** The cursor of the first page that the ranges were derived from. */
  private long baseCursor;

  /**
   * @param submitQuery takes a cursor
   * @param targetCount about how many orders to return, or {@link Integer#MAX_VALUE} for all
   */
  public OpenOrderReader(
      LongFunction<CompletableFuture<Result>> submitQuery, long cursor, int targetCount) {
    this.submitQuery = submitQuery;
    this.targetCount = targetCount;
    startOrdinal = OrderCursors.getOrdinal(cursor) == 0 ? START : OrderCursors.getOrdinal(cursor);
  }

  /**
   * Returns the orders by sequence number. The future fails with a {@link QueryException} if a page
   * is not accepted.
   */
  public synchronized CompletableFuture<Page<OrderState>> readOrders() {
    rangesByStart.clear();
    orderCount = 0;
    startRange(startOrdinal, 0);
    return result;
  }

  private void startRange(int ordinal, int lowOrdinal) {
    Range range = new Range(ordinal, lowOrdinal);
    rangesByStart.put(ordinal, range);
    pendingCount++;
    readPage(range.ordinal, page -> addPage(range, page));
  }

  private void readPage(int ordinal, Consumer<Page<OrderState>> handler) {
    var _ =
        submitQuery
            .apply(ordinal == START ? 0 : ordinal)
            .thenAccept(
                answer -> {
                  Page<OrderState> page = answer.getOpenOrders();
                  if (page == null) {
                    throw new QueryException(answer.getReason());
                  }
                  handler.accept(page);
                })
            .exceptionally(
                failure -> {
                  result.completeExceptionally(failure);
                  return null;
                });
  }

  private synchronized void addPage(Range range, Page<OrderState> page) {
    int span = range.ordinal - OrderCursors.getOrdinal(page.nextCursor());
    range.ordinal -= span;
    range.orders.addAll(page.entries());
    range.pageCount++;
    orderCount += page.entries().size();
    boolean isOnlyRange = rangesByStart.size() == 1;
    if (hasRemainingPages(range, isOnlyRange)) {
      boolean isDense = span <= MAX_CONCURRENT_PAGE_SPAN && !page.entries().isEmpty();
      if (permitsConcurrency
          && isDense
          && (!isOnlyRange || range.pageCount >= SEQUENTIAL_PAGE_COUNT)) {
        if (isOnlyRange) {
          baseCursor = page.nextCursor();
          range.lowOrdinal =
              (int) Math.max(0, range.ordinal - (long) span * targetCount / page.entries().size());
        }
        divideRange(range, span);
      }
      readPage(range.ordinal, next -> addPage(range, next));
    } else if (--pendingCount == 0) {
      if (isOnlyRange) {
        completeResult();
      } else {
        readPage(START, this::checkMoveCount);
      }
    }
  }

  /** The estimate of the density can be too low, so concurrent ranges stop at twice the target. */
  private boolean hasRemainingPages(Range range, boolean isOnlyRange) {
    return !result.isDone()
        && range.ordinal > range.lowOrdinal
        && (targetCount == Integer.MAX_VALUE
            || (range.pageCount < MAX_PAGES_PER_RANGE
                && orderCount < (isOnlyRange ? 1L : 2L) * targetCount));
  }

  /** Hands the lower half of {@code range} to a new one, if that saves a few pages. */
  private void divideRange(Range range, int span) {
    int halfLength = (range.ordinal - range.lowOrdinal) / 2;
    if (pendingCount < MAX_RANGE_COUNT && halfLength > (long) SEQUENTIAL_PAGE_COUNT * span) {
      int lowOrdinal = range.lowOrdinal;
      range.lowOrdinal += halfLength;
      startRange(range.lowOrdinal, lowOrdinal);
    }
  }

  /** {@code page} follows those of all ranges. A last page has no count. */
  private synchronized void checkMoveCount(Page<OrderState> page) {
    if (page.nextCursor() != 0
        && OrderCursors.getMoveCount(page.nextCursor()) == OrderCursors.getMoveCount(baseCursor)) {
      completeResult();
    } else {
      permitsConcurrency = false;
      var _ = readOrders();
    }
  }

  /** Returns the orders above the highest ordinal that remains unread. */
  private void completeResult() {
    SortedMap<Long, OrderState> ordersBySequence = new TreeMap<>();
    int ordinal = startOrdinal;
    for (var entry : rangesByStart.entrySet()) {
      if (entry.getKey() < ordinal) {
        break;
      }
      entry.getValue().orders.forEach(order -> ordersBySequence.put(order.sequence(), order));
      ordinal = Math.min(ordinal, entry.getValue().ordinal);
    }
    result.complete(new Page<>(List.copyOf(ordersBySequence.values()), ordinal));
  }
}
