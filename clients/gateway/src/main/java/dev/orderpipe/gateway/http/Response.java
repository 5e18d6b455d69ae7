package dev.orderpipe.gateway.http;

import static java.net.HttpURLConnection.HTTP_GATEWAY_TIMEOUT;
import static java.net.HttpURLConnection.HTTP_GONE;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import dev.orderpipe.client.Result;
import dev.orderpipe.gateway.dispatch.Answer;
import dev.orderpipe.protocol.Money;
import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.Reason;
import java.io.IOException;

/** The status and body of an HTTP response. */
record Response(int status, String contentType, String body) {
  static final String JSON = "application/json";

  private Response(int status, ObjectNode body) {
    this(status, JSON, body + "\n");
  }

  static Response fromError(int status, RuntimeException error) {
    return new Response(status, createObject().put("error", error.getMessage()));
  }

  static Response fromAnswer(Answer answer) {
    return switch (answer) {
      case Answer.Decided(Result result) ->
          new Response(
              HTTP_OK,
              createObject()
                  .put("outcome", result.getOutcome().toString())
                  .put("reason", result.getReason().toString())
                  .put("partition", result.getPartition())
                  .put("sequence", result.getSequence())
                  .put("duplicate", result.isDuplicate())
                  .put("trading_day", result.getTradingDay()));
      case Answer.Undecided(Outcome outcome, String reason) ->
          new Response(
              outcome == Outcome.REFUSED ? HTTP_UNAVAILABLE : selectUnknownStatus(answer),
              createObject().put("outcome", outcome.toString()).put("reason", reason));
    };
  }

  static Response fromAccountState(long account, Result state) {
    return new Response(
        HTTP_OK,
        createObject()
            .put("account", account)
            .put("balance", Money.format(state.getBalance()))
            .put("exposure", Money.format(state.getExposure()))
            .put("open_orders", state.getOpenOrderCount())
            .put("trading_day", state.getTradingDay()));
  }

  void writeTo(HttpExchange exchange) throws IOException {
    exchange.getResponseHeaders().set("Content-Type", contentType);
    exchange.getResponseHeaders().set("Cache-Control", "no-store");
    if (exchange.getRequestMethod().equals("HEAD")) {
      exchange.sendResponseHeaders(status, -1);
      return;
    }
    byte[] bytes = body.getBytes(UTF_8);
    exchange.sendResponseHeaders(status, bytes.length);
    exchange.getResponseBody().write(bytes);
  }

  /** Clients retry on 5xx, and no retry can resolve an expired day. */
  private static int selectUnknownStatus(Answer answer) {
    return answer.hasReason(Reason.DAY_EXPIRED) ? HTTP_GONE : HTTP_GATEWAY_TIMEOUT;
  }

  private static ObjectNode createObject() {
    return JsonNodeFactory.instance.objectNode();
  }
}
