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
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Follows one partition's feed, passes open orders to an exchange, and reports their fills. */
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
    List<FeedEvent> events = new ArrayList<>();
    feed.poll(events::add);
    // A retry carries the original's outcome, but must not reach the exchange a second time.
    events.removeIf(event -> !event.isEffective());
    Map<Long, Long> openQuantities = queryOpenQuantities(events);
    events.forEach(event -> routeEvent(event, openQuantities));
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

  /** Returns a result for each request, in any order. */
  private List<Result> submitUntilAnswered(List<Request> requests) throws InterruptedException {
    List<Result> answers = new ArrayList<>();
    List<Request> unanswered = requests;
    while (!unanswered.isEmpty()) {
      List<CompletableFuture<Result>> results = unanswered.stream().map(client::submit).toList();
      List<Request> failed = new ArrayList<>();
      for (int i = 0; i < results.size(); i++) {
        Result result = results.get(i).join();
        if (isTemporaryFailure(result)) {
          failed.add(unanswered.get(i));
        } else if (result.getOutcome().isDecision() || result.getReason() == Reason.DAY_EXPIRED) {
          answers.add(result);
        } else {
          throw new IllegalStateException("the cluster does not answer a query: " + result);
        }
      }
      if (!failed.isEmpty()) {
        Thread.sleep(RETRY_DELAY);
      }
      unanswered = failed;
    }
    return answers;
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
