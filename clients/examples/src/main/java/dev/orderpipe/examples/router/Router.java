package dev.orderpipe.examples.router;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.orderpipe.client.GatewayClient;
import dev.orderpipe.client.OrderState;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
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
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Follows the feed of one partition and of those split from it, passes open orders to an exchange,
 * and reports what that does with them.
 */
public final class Router {
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  /** A sequence number alone is not unique after a split. */
  private record OrderKey(long account, long sequence) {}

  private final FeedSubscriber feed;
  private final GatewayClient client;
  private final Exchange exchange;
  private boolean hasWarnedOfConfirmation;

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
      Exchange exchange =
          new DemoExchange(
              Path.of(args[3] + ".exchange"), () -> client.getTradingDay(partition), System.out);
      Router router = new Router(feed, client, exchange);
      while (true) {
        router.routeEvents();
        if (!feed.getPosition().equals(position)) {
          position = feed.getPosition();
          replaceFile(positionFile, (position + "\n").getBytes(UTF_8));
        }
      }
    }
  }

  /** Handles the next events. On return their reports are decided, so the position may be saved. */
  public void routeEvents() throws IOException, InterruptedException {
    List<FeedEvent> events = new ArrayList<>();
    feed.poll(events::add);
    // A retry carries the original's outcome, but must not reach the exchange a second time.
    events.removeIf(event -> !event.isEffective());
    Map<OrderKey, OrderState> openOrders = queryOpenOrders(events);
    events.forEach(event -> routeEvent(event, openOrders));
    submitReports(exchange.fetchReports());
    exchange.acknowledgeReports();
  }

  /**
   * An order's report waits for the decision of its previous one. Otherwise a resent fill could
   * follow the cancel that ended its order, and be late.
   */
  private void submitReports(List<VenueReport> reports) throws InterruptedException {
    Map<OrderKey, Integer> countsByOrder = new HashMap<>();
    Map<Integer, List<VenueReport>> rounds = new TreeMap<>();
    for (VenueReport report : reports) {
      int round =
          countsByOrder.merge(
              new OrderKey(report.account(), report.orderSequence()), 1, Integer::sum);
      rounds.computeIfAbsent(round, _ -> new ArrayList<>()).add(report);
    }
    for (List<VenueReport> round : rounds.values()) {
      List<Result> results =
          submitUntilAnswered(round.stream().map(VenueReport::createRequest).toList());
      for (int i = 0; i < results.size(); i++) {
        checkResult(round.get(i), results.get(i));
      }
    }
  }

  /** No retry changes a result, and the other accounts' orders must still be routed. */
  private static void checkResult(VenueReport report, Result result) {
    // An order that has ended needs no answer to its cancel or replace.
    if (result.getReason() != Reason.OK && result.getReason() != Reason.UNKNOWN_ORDER) {
      System.err.println("reconcile " + report + ": " + result);
    }
  }

  /**
   * Returns the state of each order that is still open. An event can be old, and its order
   * cancelled, filled or expired further on in the feed.
   */
  private Map<OrderKey, OrderState> queryOpenOrders(List<FeedEvent> events)
      throws InterruptedException {
    Map<OrderKey, OrderState> openOrders = new HashMap<>();
    List<FeedEvent> orders =
        events.stream().filter(event -> event.getType() == EventType.ORDER).toList();
    List<Result> results = submitUntilAnswered(orders.stream().map(Router::createQuery).toList());
    for (int index = 0; index < orders.size(); index++) {
      OrderState order = results.get(index).getOrderState();
      if (order != null && order.decimalOpenQuantity().signum() > 0) {
        openOrders.put(new OrderKey(orders.get(index).getAccount(), order.sequence()), order);
      }
    }
    return openOrders;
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

  private void routeEvent(FeedEvent event, Map<OrderKey, OrderState> openOrders) {
    switch (event.getType()) {
      case ORDER -> {
        OrderState state = openOrders.get(new OrderKey(event.getAccount(), event.getSequence()));
        if (state != null) {
          exchange.sendOrder(event, state);
        }
      }
      case CANCEL -> exchange.cancelOrder(checkPending(event));
      case REPLACE -> exchange.replaceOrder(checkPending(event));
      case MASS_CANCEL, KILL_SWITCH, END_OF_DAY -> exchange.cancelOrders(event);
      case REFERENCE_PRICE, INSTRUMENT -> {
        if (event.getDecimalPrice().signum() > 0) {
          exchange.updatePrice(event);
        }
      }
      default -> {}
    }
  }

  private FeedEvent checkPending(FeedEvent change) {
    if (change.getReason() != Reason.PENDING && !hasWarnedOfConfirmation) {
      hasWarnedOfConfirmation = true;
      System.err.println(
          "warning: "
              + change
              + " took effect before the exchange's answer, so a fill can be uncovered; run"
              + " 'orderpipe venue-confirmation DIR enable'");
    }
    return change;
  }

  private static boolean isTemporaryFailure(Result result) {
    return switch (result.getReason()) {
      case TIMEOUT, SESSION_LOST, UNAVAILABLE, OVERLOADED, LOW_DISK, DAY_NOT_STARTED -> true;
      default -> false;
    };
  }

  static void replaceFile(Path file, byte[] content) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    Files.write(
        temporaryFile,
        content,
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.SYNC);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
