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
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Follows one partition's feed, passes accepted orders to an exchange, and reports their fills. */
public final class Router {
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  /**
   * One attempt to report a fill. It is dated on its order's day, and on the next day only once
   * that is known not to have executed it. So a restarted router makes the same attempts, and the
   * fill counts once.
   *
   * @param conflictCount how often a client of the account has used the ID, which then gets a
   *     suffix
   */
  private record Attempt(Execution execution, int tradingDay, int conflictCount) {
    Attempt moveToNextDay() {
      return new Attempt(execution, tradingDay + 1, conflictCount);
    }

    Request createRequest() {
      String id = conflictCount == 0 ? execution.id() : execution.id() + "~" + conflictCount;
      return new Request()
          .setFill(
              execution.account(),
              id,
              execution.orderId(),
              execution.quantity(),
              execution.price(),
              execution.orderDay())
          .setTradingDay(tradingDay);
    }
  }

  private final FillHistory history;
  private final FeedSubscriber feed;
  private final GatewayClient client;
  private final Exchange exchange;

  public Router(FeedAccess access, FeedSubscriber feed, GatewayClient client, Exchange exchange) {
    history = new FillHistory(access);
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
      Router router = new Router(access, feed, client, new DemoExchange(System.out));
      FeedPosition position = feed.getPosition();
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
    FeedPosition start = feed.getPosition();
    feed.poll(this::routeEvent);
    List<Attempt> attempts =
        exchange.pollExecutions().stream()
            .map(execution -> new Attempt(execution, execution.orderDay(), 0))
            .toList();
    while (!attempts.isEmpty()) {
      List<CompletableFuture<Result>> results =
          attempts.stream().map(attempt -> client.submit(attempt.createRequest())).toList();
      List<Attempt> nextAttempts = new ArrayList<>();
      for (int i = 0; i < attempts.size(); i++) {
        findNextAttempt(attempts.get(i), results.get(i).join(), start).ifPresent(nextAttempts::add);
      }
      if (results.stream().anyMatch(result -> isTemporaryFailure(result.join()))) {
        Thread.sleep(RETRY_DELAY);
      }
      attempts = nextAttempts;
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

  /** Any earlier report of the fill follows {@code start} in the feed. */
  private Optional<Attempt> findNextAttempt(Attempt attempt, Result result, FeedPosition start)
      throws IOException, InterruptedException {
    Execution execution = attempt.execution();
    if (result.getOutcome() == Outcome.ACCEPTED) {
      return Optional.empty();
    } else if (isTemporaryFailure(result)) {
      return Optional.of(attempt);
    }
    return switch (result.getReason()) {
      case DAY_CLOSED -> Optional.of(attempt.moveToNextDay());
      case ID_CONFLICT ->
          Optional.of(new Attempt(execution, attempt.tradingDay(), attempt.conflictCount() + 1));
      case DAY_EXPIRED ->
          isReported(attempt, start) ? Optional.empty() : Optional.of(attempt.moveToNextDay());
      case OVERFLOW -> {
        // The decision is final, and the other accounts' orders must still be routed.
        System.err.println("reconcile the rejected fill " + execution + ": " + result);
        yield Optional.empty();
      }
      default -> throw new IllegalStateException("cannot report " + execution + ": " + result);
    };
  }

  private boolean isReported(Attempt attempt, FeedPosition start)
      throws IOException, InterruptedException {
    while (!history.coversDay(attempt.tradingDay())) {
      Result end =
          client.submit(new Request().setAccountQuery(attempt.execution().account())).join();
      if (end.getOutcome().isDecision()) {
        history.searchFeed(start, end.getSequence(), end.getTradingDay());
      } else if (isTemporaryFailure(end)) {
        Thread.sleep(RETRY_DELAY);
      } else {
        throw new IllegalStateException("cannot query the trading day: " + end);
      }
    }
    return history.containsExecution(attempt.execution());
  }

  private static boolean isTemporaryFailure(Result result) {
    return switch (result.getReason()) {
      case TIMEOUT, SESSION_LOST, UNAVAILABLE, OVERLOADED, LOW_DISK -> true;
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
