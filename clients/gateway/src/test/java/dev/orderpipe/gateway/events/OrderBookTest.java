package dev.orderpipe.gateway.events;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.Request;
import dev.orderpipe.gateway.auth.AccountSet;
import dev.orderpipe.gateway.auth.Client;
import dev.orderpipe.gateway.auth.Permissions;
import dev.orderpipe.io.system.SystemClock;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.partition.Split;
import dev.orderpipe.protocol.record.KillScope;
import dev.orderpipe.protocol.record.Side;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OrderBookTest {
  private static final int ORDERS_TO_WRAP = 15_000;

  private final TestFeed feed = new TestFeed(new SystemClock(), EventRing.MIN_BYTES);
  private final Client client =
      new Client("a", "", new Permissions(AccountSet.parse("*"), Set.of()));

  private Subscription viewer;

  @BeforeEach
  void subscribeClient() throws IOException {
    viewer = feed.events.subscribeClient(client);
    feed.passSequence(0);
  }

  @Test
  void anOpenOrderAndItsSubscriptionOutliveTheRingAndARestart() throws IOException {
    feed.acceptRequest(createOrder(1, "OPEN"));
    feed.acceptRequest(new Request().setReplace(1, "R", "OPEN", BigDecimal.TEN, BigDecimal.ONE));
    feed.acceptRequest(new Request().setFill(1, "F1", "R", 2, 10_000));
    EventCursor overtaken = feed.events.createCursor();
    for (int index = 0; index < 3 * ORDERS_TO_WRAP; index++) {
      feed.applyRequest(createOrder(2, "N" + index), Reason.KILL_SWITCH, 1);
    }
    assertThat(overtaken.nextChange(feed.events.getEndOffset(), viewer)).isNull();
    assertThat(overtaken.pollLoss()).isTrue();

    feed.restartGateway();
    EventCursor cursor = feed.events.createCursor();
    feed.acceptRequest(new Request().setFill(1, "F2", "R", 3, 10_000));
    feed.acceptRequest(createOrder(1, "NEXT"));
    assertThat(readChanges(cursor)).containsExactly("OPEN FILL 5 5", "NEXT NEW 0 4");
    assertThat(feed.events.getEvictedOrderCount()).isZero();
  }

  @Test
  void theOldestOpenOrdersAreCountedWhenTheyNoLongerFit() throws IOException {
    for (int index = 0; index < ORDERS_TO_WRAP; index++) {
      feed.acceptRequest(createOrder(1, "N" + index));
    }
    long evictedCount = feed.events.getEvictedOrderCount();
    assertThat(evictedCount).isPositive();
    assertThat(feed.events.tryListOpenOrders(_ -> true))
        .hasSize((int) (ORDERS_TO_WRAP - evictedCount));
  }

  @Test
  void aBulkRecordEndsTheOrdersThatItsPartitionHadAtTheTime() throws IOException {
    for (int account = 1; account <= 20; account++) {
      feed.acceptRequest(createOrder(account, "A" + account));
    }
    feed.partitions = feed.partitions.withSplit(new Split(0, 1, Long.MIN_VALUE, feed.sequence + 1));
    Request killSwitch = new Request().setKillSwitch(KillScope.FIRM, 0, true, true, "ada", "");
    EventCursor cursor = feed.events.createCursor();
    feed.applyRequest(killSwitch, Reason.RECALLED, Sessions.FIRST_OPERATOR);
    assertThat(readChanges(cursor)).hasSize(20);

    feed.partition = 1;
    feed.applyRequest(killSwitch, Reason.OK, Sessions.FIRST_OPERATOR);
    assertThat(readChanges(cursor))
        .hasSizeBetween(1, 19)
        .containsExactlyElementsOf(
            IntStream.rangeClosed(1, 20)
                .filter(account -> feed.partitions.getPartition(account) == 1)
                .mapToObj(account -> "A" + account + " CANCELLED 0 0")
                .toList());
  }

  @Test
  void aLateFillBetweenTheStepsOfAKillSwitchFollowsItsOrdersCancellation() throws IOException {
    feed.acceptRequest(createOrder(1, "A"));
    feed.acceptRequest(createOrder(1, "B"));
    EventCursor cursor = feed.events.createCursor();
    Request step = new Request().setClientKillSwitch("a", true, true, "ada", "");
    feed.applyRequest(step, Reason.PENDING, Sessions.FIRST_OPERATOR);
    feed.applyRequest(new Request().setFill(1, "F", "A", 3, 10_000), Reason.LATE_FILL, 1);
    feed.applyRequest(step, Reason.OK, Sessions.FIRST_OPERATOR);
    assertThat(readChanges(cursor))
        .containsExactly("A CANCELLED 0 0", "A FILL 3 0", "B CANCELLED 0 0");
  }

  /** Client "a" has had the answer to its cancel, when the gateway followed no order of "b". */
  @Test
  void aBackfillDoesNotRepeatTheCancelOfAnotherClientsOrder() throws IOException {
    Client owner = new Client("b", "", client.permissions());
    TestFeed history = new TestFeed(new SystemClock(), EventRing.MIN_BYTES);
    history.events.subscribeClient(owner);
    history.passSequence(0);
    EventCursor cursor = feed.events.createCursor();
    for (TestFeed each : List.of(feed, history)) {
      each.acceptRequest(createOrder(1, "A").setClient("b"));
      each.acceptRequest(createOrder(1, "B").setClient("b"));
      each.acceptRequest(new Request().setCancel(1, "C", "A").setClient("a"));
    }

    feed.events.mergeHistory(history.events.book, List.of(feed.events.subscribeClient(owner)));
    feed.acceptRequest(new Request().setCancel(1, "D", "B").setClient("a"));

    assertThat(readChanges(cursor)).containsExactly("B CANCELLED 0 0");
  }

  @Test
  void aCursorResumesOnlyAtTheStartOfAStoredRecord() throws IOException {
    long offset = feed.events.getEndOffset();
    feed.acceptRequest(createOrder(1, "A"));
    Subscription subscription = feed.events.subscribeClient(client);
    long endOffset = feed.events.getEndOffset();
    assertThat(
            LongStream.rangeClosed(offset, endOffset + 64)
                .filter(
                    each -> !feed.events.createCursor().resumeAt(each, subscription).pollLoss()))
        .containsExactly(offset, endOffset);

    feed.events.resetBook();
    assertThat(feed.events.createCursor().resumeAt(endOffset, subscription).pollLoss()).isTrue();
  }

  private List<String> readChanges(EventCursor cursor) {
    List<String> changes = new ArrayList<>();
    while (cursor.getOffset() < feed.events.getEndOffset()) {
      OrderEvent event = cursor.nextChange(feed.events.getEndOffset(), viewer);
      if (event != null) {
        changes.add(
            "%s %s %s %s"
                .formatted(
                    event.id, event.change, event.filledQuantity, event.computeOpenQuantity()));
      }
    }
    assertThat(cursor.pollLoss()).isFalse();
    return changes;
  }

  private static Request createOrder(long account, String id) {
    return new Request().setOrder(account, id, "IBM", Side.BUY, 4, 10_000).setClient("a");
  }
}
