package dev.orderpipe.gateway.http;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;

import dev.orderpipe.client.Result;
import dev.orderpipe.gateway.auth.Permissions;
import dev.orderpipe.gateway.dispatch.Answer;
import dev.orderpipe.gateway.dispatch.ClientRequest;
import dev.orderpipe.gateway.dispatch.Dispatcher;
import dev.orderpipe.gateway.input.FieldParser;
import dev.orderpipe.gateway.input.JsonFields;
import dev.orderpipe.protocol.Reason;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The operations of {@code openapi.yaml} for one authenticated client. Each one blocks. */
record Operations(Dispatcher dispatcher, Permissions permissions) {
  private static final String TRADING_DAY = "trading_day";

  Response submitOrder(String json) {
    JsonFields body =
        JsonFields.parse(json, "account", "id", "symbol", "side", "quantity", "price", TRADING_DAY);
    return submitRequest(
        body,
        ClientRequest.createOrder(
            readAccount(body),
            body.getString("id"),
            body.getString("symbol"),
            FieldParser.parseSide(body.getString("side")),
            body.getPositiveLong("quantity"),
            body.getPositiveMoney("price")));
  }

  Response submitCancel(String json) {
    JsonFields body = JsonFields.parse(json, "account", "id", "order_id", TRADING_DAY);
    return submitRequest(
        body,
        ClientRequest.createCancel(
            readAccount(body), body.getString("id"), body.getString("order_id")));
  }

  Response submitDeposit(String json) {
    permissions.checkDeposits();
    JsonFields body = JsonFields.parse(json, "account", "id", "amount", TRADING_DAY);
    return submitRequest(
        body,
        ClientRequest.createDeposit(
            readAccount(body), body.getString("id"), body.getPositiveMoney("amount")));
  }

  Response getAccount(String accountText) {
    long account = parseAccount(accountText);
    Answer answer = dispatcher.queryAccount(account).join();
    if (answer.hasReason(Reason.UNKNOWN_ACCOUNT)) {
      throw new HttpError(HTTP_NOT_FOUND, "account " + account + " does not exist");
    }
    return answer instanceof Answer.Decided(Result state) && answer.hasReason(Reason.OK)
        ? Response.fromAccountState(account, state)
        : Response.fromAnswer(answer);
  }

  Response getDecision(String accountText, String id, @Nullable String query) {
    long account = parseAccount(accountText);
    Answer answer =
        query == null
            ? dispatcher.queryLatestDecision(account, id).join()
            : dispatcher.queryDecision(account, id, parseTradingDay(query)).join();
    if (answer.hasReason(Reason.NOT_FOUND)) {
      throw new HttpError(HTTP_NOT_FOUND, "request '" + id + "' has not been decided");
    }
    return createDecisionResponse(answer);
  }

  private Response submitRequest(JsonFields body, ClientRequest request) {
    CompletableFuture<Answer> answer =
        body.hasField(TRADING_DAY)
            ? dispatcher.submitDated(request, body.getPositiveInt(TRADING_DAY))
            : dispatcher.submitUndated(request);
    return createDecisionResponse(answer.join());
  }

  private static Response createDecisionResponse(Answer answer) {
    // The gateway has validated every other field.
    if (answer.hasReason(Reason.MALFORMED)) {
      throw new IllegalArgumentException(TRADING_DAY + " is later than the current trading day");
    }
    return Response.fromAnswer(answer);
  }

  private long readAccount(JsonFields body) {
    return permissions.checkAccount(body.getPositiveLong("account"));
  }

  private long parseAccount(String text) {
    return permissions.checkAccount(FieldParser.parsePositiveLong("account", text));
  }

  private static int parseTradingDay(String query) {
    String prefix = TRADING_DAY + "=";
    if (!query.startsWith(prefix)) {
      throw new IllegalArgumentException(
          "the query must be " + prefix + "N, but is '" + query + "'");
    }
    return FieldParser.parsePositiveInt(TRADING_DAY, query.substring(prefix.length()));
  }
}
