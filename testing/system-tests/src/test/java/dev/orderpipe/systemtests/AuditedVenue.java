package dev.orderpipe.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.GatewayClient;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.subscriber.EventType;
import dev.orderpipe.subscriber.FeedAccess;
import dev.orderpipe.subscriber.FeedEvent;
import dev.orderpipe.subscriber.FeedSubscriber;
import dev.orderpipe.supervisor.support.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * Follows the feed, fills each order of one account twice, and busts some fills. It lists each
 * order's changes as {@code SEQUENCE FILLED_QUANTITY OPEN_QUANTITY}.
 */
final class AuditedVenue implements AutoCloseable {
  private static final class Order {
    final List<String> changes = new ArrayList<>();
    long filledQuantity;
    long openQuantity;
  }

  private final Map<String, Order> ordersById = new ConcurrentHashMap<>();
  private final Queue<CompletableFuture<Result>> reports = new ConcurrentLinkedQueue<>();
  private final AtomicInteger filledOrderCount = new AtomicInteger();
  private final long account;
  private final GatewayClient client;
  private final FeedSubscriber feed;
  private final CompletableFuture<Void> completion;
  private volatile boolean isEnded;

  AuditedVenue(ClusterFixture cluster, int gatewayId, long account) throws IOException {
    this.account = account;
    Path directory = cluster.openCluster().directory().path();
    client = GatewayClient.connect(directory, gatewayId);
    submitUntilDecided(() -> new Request().setDeposit(account, "D", 1L << 50)).join();
    feed = FeedSubscriber.openAtOldest(FeedAccess.read(directory), 0);
    completion = CompletableFuture.runAsync(this::followFeed, Thread.ofPlatform().daemon()::start);
  }

  void awaitOrders(int count) throws IOException {
    assertThat(Polling.waitUntil(CommandProcess.TIMEOUT, () -> filledOrderCount.get() >= count))
        .isTrue();
  }

  /** Ends with a mass cancel, after all fills. */
  Map<String, List<String>> cancelAllAndListChanges() {
    reports.forEach(CompletableFuture::join);
    submitUntilDecided(() -> new Request().setMassCancel(account, "M")).join();
    completion.join();
    Map<String, List<String>> changesByOrder = new TreeMap<>();
    ordersById.forEach((id, order) -> changesByOrder.put(id, order.changes));
    return changesByOrder;
  }

  @Override
  public void close() {
    isEnded = true;
    completion.join();
    feed.close();
    client.close();
  }

  private void followFeed() {
    try {
      while (!isEnded) {
        feed.poll(
            event -> {
              if (event.isEffective() && event.getAccount() == account) {
                applyEvent(event);
              }
            });
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void applyEvent(FeedEvent event) {
    Order order = ordersById.get(event.getOrderId());
    switch (event.getType()) {
      case ORDER -> {
        order = new Order();
        ordersById.put(event.getId(), order);
        addChange(order, event, event.getQuantity());
        fillOrder(event);
      }
      case FILL, BUST -> {
        long quantity =
            event.getType() == EventType.FILL ? event.getQuantity() : -event.getQuantity();
        order.filledQuantity += quantity;
        addChange(order, event, order.openQuantity == 0 ? 0 : order.openQuantity - quantity);
      }
      case CANCEL -> addChange(order, event, 0);
      case MASS_CANCEL -> {
        ordersById.values().stream()
            .filter(each -> each.openQuantity > 0)
            .forEach(each -> addChange(each, event, 0));
        isEnded = true;
      }
      default -> {}
    }
  }

  private static void addChange(Order order, FeedEvent event, long openQuantity) {
    order.openQuantity = openQuantity;
    order.changes.add(event.getSequence() + " " + order.filledQuantity + " " + openQuantity);
  }

  /** The bust follows the decision of its fill. */
  private void fillOrder(FeedEvent order) {
    long number = order.getSequence();
    CompletableFuture<Result> first = submitTrade(RecordType.FILL, "F" + number, order, 3);
    reports.add(
        number % 5 == 0
            ? first.thenCompose(_ -> submitTrade(RecordType.BUST, "B" + number, order, 3))
            : first);
    reports.add(submitTrade(RecordType.FILL, "G" + number, order, number % 2 == 0 ? 7 : 2));
    filledOrderCount.incrementAndGet();
  }

  private CompletableFuture<Result> submitTrade(
      RecordType type, String id, FeedEvent order, long quantity) {
    return submitUntilDecided(
        () ->
            new Request()
                .setContent(
                    type,
                    account,
                    id,
                    order.getId(),
                    order.getSymbol(),
                    order.getSide(),
                    quantity,
                    order.getPrice())
                .setOrderDay(order.getTradingDay()));
  }

  private CompletableFuture<Result> submitUntilDecided(Supplier<Request> request) {
    Executor later = CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS);
    return client
        .submit(request.get())
        .thenCompose(
            result ->
                result.getOutcome().isDecision() || isEnded
                    ? CompletableFuture.completedFuture(result)
                    : CompletableFuture.completedFuture(result)
                        .thenComposeAsync(_ -> submitUntilDecided(request), later));
  }
}
