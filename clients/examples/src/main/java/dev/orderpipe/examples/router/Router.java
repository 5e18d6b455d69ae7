package dev.orderpipe.examples.router;

import dev.orderpipe.client.GatewayClient;
import dev.orderpipe.client.OrderState;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.examples.router.Exchange.Execution;
import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.subscriber.EventType;
import dev.orderpipe.subscriber.FeedAccess;
import dev.orderpipe.subscriber.FeedEvent;
import dev.orderpipe.subscriber.FeedPosition;
import dev.orderpipe.subscriber.FeedSubscriber;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Follows one partition's feed, passes open orders to an exchange, and reports their fills. */
public final class Router {
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private final FeedSubscriber feed;
  private final GatewayClient client;
  private final Exchange exchange;

  public Router(FeedSubscriber feed, GatewayClient client, Exchange exchange) {
    this.feed = feed;
    this.client = client;
    this.exchange = exchange;
  }

  /** Runs until the process is ended. It needs a gateway ID that no other process uses. */
  public static void main(String[] args) throws IOException, InterruptedException {
    if (args.length != 4) {
      throw new IllegalArgumentException("usage: Router DIR GATEWAY_ID PARTITION POSITION_FILE");
    }
    Path directory = Path.of(args[0]);
    Path positionFile = Path.of(args[3]);
    FeedAccess access = FeedAccess.read(directory);
    try (FeedSubscriber feed =
            Files.exists(positionFile)
                ? FeedSubscriber.openAfter(
                    access, FeedPosition.parse(Files.readString(positionFile).strip()))
                : FeedSubscriber.openAtOldest(access, Integer.parseInt(args[2]));
        GatewayClient client = GatewayClient.connect(directory, Integer.parseInt(args[1]))) {
      FeedPosition position = feed.getPosition();
      int partition = position.partition();
      Exchange exchange = new DemoExchange(() -> client.getTradingDay(partition), System.out);
      Router router = new Router(feed, client, exchange);
      while (true) {
        router.routeEvents();
        if (!feed.getPosition().equals(position)) {
          position = feed.getPosition();
          savePosition(position, positionFile);
        }
      }
    }
  }

  /** Handles the next events. On return their fills are decided, so the position may be saved. */
  public void routeEvents() throws IOException, InterruptedException {
    List<FeedEvent> events = new ArrayList<>();
    feed.poll(events::add);
    // A retry carries the original's outcome, but must not reach the exchange a second time.
    events.removeIf(event -> !event.isEffective());
    Map<Long, Long> openQuantities = queryOpenQuantities(events);
    events.forEach(event -> routeEvent(event, openQuantities));
    reportFills(exchange.pollExecutions());
  }

  private void reportFills(List<Execution> executions) throws InterruptedException {
    List<Result> results =
        submitUntilAnswered(executions.stream().map(Router::createFill).toList());
    for (int i = 0; i < results.size(); i++) {
      if (results.get(i).getOutcome() != Outcome.ACCEPTED) {
        // No retry changes this result, and the other accounts' orders must still be routed.
        System.err.println("reconcile the fill " + executions.get(i) + ": " + results.get(i));
      }
    }
  }

  private static Request createFill(Execution execution) {
    return new Request()
        .setFill(
            execution.account(),
            execution.id(),
            execution.orderId(),
            execution.quantity(),
            execution.price(),
            execution.orderDay())
        .setTradingDay(execution.tradingDay());
  }

  /**
   * Returns the open quantity of each order that is still open, by its sequence number. An event
   * can be old, and its order cancelled, filled or expired further on in the feed.
   */
  private Map<Long, Long> queryOpenQuantities(List<FeedEvent> events) throws InterruptedException {
    Map<Long, Long> openQuantities = new HashMap<>();
    List<Request> queries =
        events.stream()
            .filter(event -> event.getType() == EventType.ORDER)
            .map(Router::createQuery)
            .toList();
    for (Result result : submitUntilAnswered(queries)) {
      OrderState order = result.getOrderState();
      if (order != null && order.openQuantity() > 0) {
        openQuantities.put(order.sequence(), order.openQuantity());
      }
    }
    return openQuantities;
  }

  private static Request createQuery(FeedEvent order) {
    return new Request()
        .setOrderStatusQuery(order.getAccount(), order.getId())
        .setTradingDay(order.getTradingDay());
  }

  /** Resends each request unchanged until it has a final result, and returns those in order. */
  private List<Result> submitUntilAnswered(List<Request> requests) throws InterruptedException {
    List<CompletableFuture<Result>> results =
        new ArrayList<>(requests.stream().map(client::submit).toList());
    while (results.stream().anyMatch(result -> isTemporaryFailure(result.join()))) {
      Thread.sleep(RETRY_DELAY);
      for (int i = 0; i < results.size(); i++) {
        if (isTemporaryFailure(results.get(i).join())) {
          results.set(i, client.submit(requests.get(i)));
        }
      }
    }
    return results.stream().map(result -> checkFinal(result.join())).toList();
  }

  private static Result checkFinal(Result result) {
    if (!result.getOutcome().isDecision() && result.getReason() != Reason.DAY_EXPIRED) {
      throw new IllegalStateException("the cluster no longer serves this router: " + result);
    }
    return result;
  }

  private void routeEvent(FeedEvent event, Map<Long, Long> openQuantities) {
    switch (event.getType()) {
      case ORDER -> {
        Long openQuantity = openQuantities.get(event.getSequence());
        if (openQuantity != null) {
          exchange.sendOrder(event, openQuantity);
        }
      }
      case CANCEL -> exchange.cancelOrder(event);
      case MASS_CANCEL -> exchange.cancelAccountOrders(event);
      case END_OF_DAY -> exchange.cancelExpiredOrders(event);
      default -> {}
    }
  }

  private static boolean isTemporaryFailure(Result result) {
    return switch (result.getReason()) {
      case TIMEOUT, SESSION_LOST, UNAVAILABLE, OVERLOADED, LOW_DISK, DAY_NOT_STARTED -> true;
      default -> false;
    };
  }

  private static void savePosition(FeedPosition position, Path file) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    Files.writeString(
        temporaryFile,
        position + "\n",
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.SYNC);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
