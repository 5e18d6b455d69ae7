package dev.orderpipe.examples.router;

import dev.orderpipe.client.GatewayClient;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.examples.router.Exchange.Execution;
import dev.orderpipe.protocol.Outcome;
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
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Follows one partition's feed, passes accepted orders to an exchange, and reports their fills. */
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
    FeedPosition position =
        Files.exists(positionFile)
            ? FeedPosition.parse(Files.readString(positionFile).strip())
            : access.getPosition(Integer.parseInt(args[2]), 0);
    try (FeedSubscriber feed = FeedSubscriber.openAfter(access, position);
        GatewayClient client = GatewayClient.connect(directory, Integer.parseInt(args[1]))) {
      Router router = new Router(feed, client, new DemoExchange(System.out));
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
    feed.poll(this::routeEvent);
    List<Execution> executions = exchange.pollExecutions();
    List<CompletableFuture<Result>> results =
        executions.stream()
            .map(execution -> submitFill(execution, execution.orderDay(), 0))
            .toList();
    for (int i = 0; i < executions.size(); i++) {
      awaitAcceptance(executions.get(i), results.get(i).join());
    }
  }

  private void routeEvent(FeedEvent event) {
    // A retry carries the original's outcome, but must not reach the exchange a second time.
    if (!event.isEffective()) {
      return;
    }
    switch (event.getType()) {
      case ORDER -> exchange.sendOrder(event);
      case CANCEL -> exchange.cancelOrder(event);
      case MASS_CANCEL -> exchange.cancelAccountOrders(event);
      case END_OF_DAY -> exchange.cancelAllOrders(event);
      default -> {}
    }
  }

  /**
   * A fill is dated on its order's day, and on the next day only once that is known to be closed.
   * So a restarted router makes the same attempts, and the fill counts once.
   */
  private void awaitAcceptance(Execution execution, Result firstResult)
      throws InterruptedException {
    int tradingDay = execution.orderDay();
    int conflictCount = 0;
    for (Result result = firstResult;
        result.getOutcome() != Outcome.ACCEPTED;
        result = submitFill(execution, tradingDay, conflictCount).join()) {
      switch (result.getReason()) {
        case DAY_CLOSED -> tradingDay++;
        case ID_CONFLICT -> conflictCount++;
        case TIMEOUT, SESSION_LOST, UNAVAILABLE, OVERLOADED, LOW_DISK -> Thread.sleep(RETRY_DELAY);
        default -> throw new IllegalStateException("cannot report " + execution + ": " + result);
      }
    }
  }

  /** A client of the account may have used the ID. That stays so, and so does the suffix. */
  private CompletableFuture<Result> submitFill(
      Execution execution, int tradingDay, int conflictCount) {
    String id = conflictCount == 0 ? execution.id() : execution.id() + "~" + conflictCount;
    return client.submit(
        new Request()
            .setFill(
                execution.account(),
                id,
                execution.orderId(),
                execution.quantity(),
                execution.price(),
                execution.orderDay())
            .setTradingDay(tradingDay));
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
