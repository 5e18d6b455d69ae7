package dev.orderpipe.gateway.http;

import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import dev.orderpipe.client.OrderState;
import dev.orderpipe.gateway.auth.Client;
import dev.orderpipe.gateway.events.OrderEvents;
import dev.orderpipe.gateway.events.Subscription;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Finds the IDs of listed orders in the gateway's order events, because the cluster's list has only
 * their sequence numbers. {@code diskExecutor} runs the steps, which can block.
 */
record OrderIdFinder(OrderEvents events, Executor diskExecutor) {
  private static final long RETRY_DELAY_MS = 5;
  private static final int MAX_ATTEMPT_COUNT = 1000;

  /**
   * Subscribes {@code client}, and returns the IDs of its open orders in {@code account} by
   * sequence number, once the events include all of {@code orders}. It fails with an {@link
   * HttpError}.
   */
  CompletableFuture<Map<Long, String>> findIds(
      Client client, long account, List<OrderState> orders) {
    long lastSequence = orders.stream().mapToLong(OrderState::sequence).max().orElse(0);
    return CompletableFuture.supplyAsync(() -> subscribeClient(events, client), diskExecutor)
        .thenCompose(subscription -> awaitIds(subscription, account, lastSequence, 1));
  }

  static Subscription subscribeClient(OrderEvents events, Client client) {
    try {
      return events.subscribeClient(client);
    } catch (IOException e) {
      throw new HttpError(
          HTTP_UNAVAILABLE, "cannot follow this client's orders: " + e.getMessage());
    }
  }

  private CompletableFuture<Map<Long, String>> awaitIds(
      Subscription subscription, long account, long lastSequence, int attempt) {
    if (subscription.isCompleteAt(events.getEndOffset())
        && events.getAppliedSequence(events.findLoggingPartition(account, lastSequence))
            >= lastSequence) {
      return CompletableFuture.completedFuture(events.findOpenOrderIds(subscription, account));
    }
    if (attempt == MAX_ATTEMPT_COUNT) {
      throw new HttpError(
          HTTP_UNAVAILABLE,
          "the gateway is still reading this client's orders; repeat the request");
    }
    return CompletableFuture.runAsync(
            () -> {},
            CompletableFuture.delayedExecutor(RETRY_DELAY_MS, TimeUnit.MILLISECONDS, diskExecutor))
        .thenCompose(_ -> awaitIds(subscription, account, lastSequence, attempt + 1));
  }
}
