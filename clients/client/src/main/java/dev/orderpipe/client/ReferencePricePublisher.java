package dev.orderpipe.client;

import dev.orderpipe.protocol.FieldRules;
import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.Prices;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;

/**
 * Sends reference prices to all partitions, conflated: a symbol has one update in flight, after
 * which only its latest price follows. A failed update is not repeated, because a later copy would
 * make an old price look fresh. Thread-safe.
 */
public final class ReferencePricePublisher {
  private static final long NO_PRICE = 0;

  private final Function<Request, CompletableFuture<List<Result>>> submitter;
  private final LongAdder failureCount = new LongAdder();

  /** For each symbol with an update in flight, the next price or {@link #NO_PRICE}. */
  private final Map<String, Long> nextPrices = new HashMap<>();

  private final Request request = new Request();

  public ReferencePricePublisher(GatewayClient client) {
    this(client::submitToAllPartitions);
  }

  ReferencePricePublisher(Function<Request, CompletableFuture<List<Result>>> submitter) {
    this.submitter = submitter;
  }

  /** Never waits for the cluster. {@code price} is money, or any result of {@link Prices#parse}. */
  public synchronized void publishPrice(String symbol, long price) {
    Arguments.checkPrice("price", price);
    if (!FieldRules.isValidSymbol(symbol)) {
      throw Arguments.createError("symbol", FieldRules.SYMBOL_RULE, "'" + symbol + "'");
    }
    if (nextPrices.put(symbol, price) == null) {
      sendNextPrice(symbol);
    }
  }

  /** Returns the number of updates that some partition did not accept. */
  public long getFailureCount() {
    return failureCount.sum();
  }

  private synchronized void sendNextPrice(String symbol) {
    long price = nextPrices.getOrDefault(symbol, NO_PRICE);
    if (price == NO_PRICE) {
      nextPrices.remove(symbol);
      return;
    }
    nextPrices.put(symbol, NO_PRICE);
    var _ =
        submitter
            .apply(request.setReferencePrice(symbol, price))
            .thenAccept(
                results -> {
                  if (!results.stream()
                      .allMatch(result -> result.getOutcome() == Outcome.ACCEPTED)) {
                    failureCount.increment();
                  }
                  sendNextPrice(symbol);
                });
  }
}
