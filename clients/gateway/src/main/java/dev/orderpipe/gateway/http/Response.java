package dev.orderpipe.gateway.http;

import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.net.HttpURLConnection.HTTP_GATEWAY_TIMEOUT;
import static java.net.HttpURLConnection.HTTP_GONE;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import dev.orderpipe.client.OrderState;
import dev.orderpipe.client.Result;
import dev.orderpipe.gateway.dispatch.Answer;
import dev.orderpipe.protocol.Money;
import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.Reason;
import java.io.IOException;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The status and body of an HTTP response. */
record Response(int status, String contentType, String body, Map<String, String> headers) {
  static final String JSON = "application/json";

  private Response(int status, ObjectNode body) {
    this(status, JSON, body + "\n", Map.of());
  }

  static Response fromError(int status, RuntimeException error) {
    return new Response(status, createObject().put("error", error.getMessage()));
  }

  static Response fromAnswer(Answer answer) {
    return switch (answer) {
      case Answer.Decided(Result result) when result.getReason() == Reason.AMBIGUOUS_DAY ->
          fromAmbiguousDay(result.getTradingDay());
      case Answer.Decided(Result result) ->
          new Response(
              HTTP_OK,
              describeReason(result.getReason())
                  .put("partition", result.getPartition())
                  .put("sequence", result.getSequence())
                  .put("duplicate", result.isDuplicate())
                  .put("trading_day", result.getTradingDay()));
      case Answer.Undecided(Reason reason) ->
          new Response(
              reason.outcome() == Outcome.REFUSED ? HTTP_UNAVAILABLE : selectUnknownStatus(reason),
              describeReason(reason));
    };
  }

  static Response fromAccountState(long account, Result state) {
    return new Response(
        HTTP_OK,
        createObject()
            .put("account", account)
            .put("balance", Money.format(state.getBalance()))
            .put("exposure", Money.format(state.getExposure()))
            .put("filled_exposure", Money.format(state.getFilledExposure()))
            .put("open_orders", state.getOpenOrderCount())
            .put("trading_day", state.getTradingDay()));
  }

  static Response fromOrderState(OrderState order, int tradingDay) {
    ObjectNode body =
        createObject()
            .put("status", order.status().name().toLowerCase(Locale.ROOT))
            .put("reason", order.decision().toString())
            .put("sequence", order.sequence())
            .put("trading_day", tradingDay);
    if (order.hasFillTotals()) {
      body.put("filled_quantity", order.filledQuantity())
          .put("filled_value", Money.format(order.filledValue()));
    }
    if (order.side() != null) {
      body.put("symbol", order.symbol())
          .put("side", order.side().name().toLowerCase(Locale.ROOT))
          .put("price", Money.format(order.price()))
          .put("open_quantity", order.openQuantity());
    }
    return new Response(HTTP_OK, body);
  }

  /** A low disk is status 200, because a load balancer must keep forwarding cancels. */
  static Response fromHealth(@Nullable Reason refusalReason) {
    ObjectNode body = createObject().put("available", refusalReason == null);
    return refusalReason == null
        ? new Response(HTTP_OK, body)
        : new Response(
            refusalReason == Reason.LOW_DISK ? HTTP_OK : HTTP_UNAVAILABLE,
            body.put("reason", refusalReason.toString()));
  }

  void writeTo(HttpExchange exchange) throws IOException {
    exchange.getResponseHeaders().set("Content-Type", contentType);
    exchange.getResponseHeaders().set("Cache-Control", "no-store");
    headers.forEach(exchange.getResponseHeaders()::set);
    if (exchange.getRequestMethod().equals("HEAD")) {
      exchange.sendResponseHeaders(status, -1);
      return;
    }
    byte[] bytes = body.getBytes(UTF_8);
    exchange.sendResponseHeaders(status, bytes.length);
    exchange.getResponseBody().write(bytes);
  }

  /** Clients retry on 5xx, and no retry can resolve an expired day. */
  private static int selectUnknownStatus(Reason reason) {
    return reason == Reason.DAY_EXPIRED ? HTTP_GONE : HTTP_GATEWAY_TIMEOUT;
  }

  /** Not status 200, because a client would take that for the rejection of its earlier attempt. */
  private static Response fromAmbiguousDay(int previousDay) {
    String error =
        "trading day %s has a request with this ID and these values. Set trading_day to %s for its decision, or to %s to execute this one today"
            .formatted(previousDay, previousDay, previousDay + 1);
    return new Response(
        HTTP_CONFLICT,
        describeReason(Reason.AMBIGUOUS_DAY).put("trading_day", previousDay).put("error", error));
  }

  private static ObjectNode describeReason(Reason reason) {
    return createObject()
        .put("outcome", reason.outcome().toString())
        .put("reason", reason.toString());
  }

  private static ObjectNode createObject() {
    return JsonNodeFactory.instance.objectNode();
  }
}
