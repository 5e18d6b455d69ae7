package dev.orderpipe.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.OrderStatus;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.OrderCursors;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OpenOrderReaderTest {
  private static final int ORDERS_PER_PAGE = 3;

  private final NavigableMap<Integer, Long> sequencesByOrdinal = new TreeMap<>();
  private final Queue<Runnable> pendingAnswers = new ArrayDeque<>();
  private int moveCount;
  private int roundTripCount;
  private Runnable roundAction = () -> {};

  @ParameterizedTest
  @CsvSource({"6, 6, 2", "9000, 9000, 80", "9000, 4000000, 90"})
  void listsAllOrdersInFewRoundTrips(int orderCount, int rowCount, int maxRoundTripCount) {
    addOrders(orderCount, rowCount);

    Page<OrderState> page = readOrders(0, Integer.MAX_VALUE);

    assertThat(page.nextCursor()).isZero();
    assertThat(page.entries()).extracting(OrderState::sequence).isEqualTo(listSequences());
    assertThat(roundTripCount).isLessThanOrEqualTo(maxRoundTripCount);
  }

  @Test
  void consecutivePagesHaveEachOrderOnceAlthoughTheDensityChanges() {
    addOrders(3000, 3000);
    addOrders(4000, 1_000_000);
    List<Long> sequences = new ArrayList<>();
    long cursor = 0;
    do {
      Page<OrderState> page = readOrders(cursor, 500);
      assertThat(page.entries()).hasSizeLessThan(1300);
      page.entries().forEach(order -> sequences.add(order.sequence()));
      cursor = page.nextCursor();
    } while (cursor != 0);

    assertThat(sequences.stream().sorted()).isEqualTo(listSequences());
  }

  @Test
  void findsAnOrderThatMovesIntoARangeThatWasRead() {
    addOrders(2000, 2000);
    for (int ordinal = 0; ordinal < 1000; ordinal++) {
      sequencesByOrdinal.remove(ordinal);
    }
    roundAction =
        () -> {
          if (roundTripCount == 7) {
            sequencesByOrdinal.put(900, sequencesByOrdinal.remove(1901));
            moveCount++;
          }
        };

    assertThat(readOrders(0, Integer.MAX_VALUE).entries())
        .extracting(OrderState::sequence)
        .isEqualTo(listSequences());
  }

  private void addOrders(int totalCount, int rowCount) {
    SplittableRandom random = new SplittableRandom(1);
    while (sequencesByOrdinal.size() < totalCount) {
      sequencesByOrdinal.putIfAbsent(random.nextInt(rowCount), sequencesByOrdinal.size() + 1L);
    }
  }

  private List<Long> listSequences() {
    return sequencesByOrdinal.values().stream().sorted().toList();
  }

  private Page<OrderState> readOrders(long cursor, int targetCount) {
    CompletableFuture<Page<OrderState>> page =
        new OpenOrderReader(this::submitQuery, cursor, targetCount).readOrders();
    while (!pendingAnswers.isEmpty()) {
      roundTripCount++;
      roundAction.run();
      for (int count = pendingAnswers.size(); count > 0; count--) {
        pendingAnswers.remove().run();
      }
    }
    assertThat(page).isCompleted();
    return page.join();
  }

  private CompletableFuture<Result> submitQuery(long cursor) {
    CompletableFuture<Result> future = new CompletableFuture<>();
    pendingAnswers.add(() -> future.complete(createAnswer(OrderCursors.getOrdinal(cursor))));
    return future;
  }

  private Result createAnswer(int ordinal) {
    List<Integer> ordinals =
        sequencesByOrdinal
            .headMap(ordinal == 0 ? Integer.MAX_VALUE : ordinal, false)
            .descendingKeySet()
            .stream()
            .limit(ORDERS_PER_PAGE + 1)
            .toList();
    List<Integer> listed = ordinals.stream().limit(ORDERS_PER_PAGE).toList();
    Result result = Result.create(Reason.OK, 0, Request.UNDATED, 1, /* duplicate= */ false);
    result.setOpenOrders(
        new Page<>(
            listed.stream().map(row -> createOrder(sequencesByOrdinal.get(row))).toList(),
            OrderCursors.encode(
                ordinals.size() > listed.size() ? listed.getLast() : 0, moveCount)));
    return result;
  }

  private static OrderState createOrder(long sequence) {
    return new OrderState(
        OrderStatus.OPEN, sequence, 0, Reason.OK, "X", null, 1, 1, 0, 0, null, null, false, 0, 0);
  }
}
