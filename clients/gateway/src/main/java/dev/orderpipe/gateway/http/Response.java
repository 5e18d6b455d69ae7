package dev.orderpipe.gateway.http;

import static java.net.HttpURLConnection.HTTP_GATEWAY_TIMEOUT;
import static java.net.HttpURLConnection.HTTP_GONE;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.orderpipe.client.Result;
import dev.orderpipe.gateway.dispatch.DispatchResult;
import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.Reason;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The status and body of an HTTP response. */
record Response(int status, String contentType, String body, Map<String, String> headers) {
  static final String JSON = "application/json";

  Response(int status, ObjectNode body) {
    this(status, JSON, body + "\n", Map.of());
  }

  static Response fromError(int status, RuntimeException error) {
    return new Response(status, createObject().put("error", error.getMessage()));
  }

  static Response fromAnswer(DispatchResult answer) {
    return switch (answer) {
      case DispatchResult.Decided(Result result) ->
          new Response(HTTP_OK, JSON, formatDecision(result), Map.of());
      case DispatchResult.Undecided(Reason reason) ->
          new Response(selectUndecidedStatus(reason), describeReason(reason));
    };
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

  /** Most responses are decisions. No value needs escaping, and Jackson takes far longer. */
  private static String formatDecision(Result result) {
    return "{\"outcome\":\""
        + result.getOutcome()
        + "\",\"reason\":\""
        + result.getReason()
        + "\",\"partition\":"
        + result.getPartition()
        + ",\"sequence\":"
        + result.getSequence()
        + ",\"duplicate\":"
        + result.isDuplicate()
        + ",\"trading_day\":"
        + result.getTradingDay()
        + "}\n";
  }

  /** Clients retry on 5xx, and no retry can resolve an expired day. */
  private static int selectUndecidedStatus(Reason reason) {
    if (reason.outcome() == Outcome.REFUSED) {
      return HTTP_UNAVAILABLE;
    }
    return reason == Reason.DAY_EXPIRED ? HTTP_GONE : HTTP_GATEWAY_TIMEOUT;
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
