package dev.orderpipe.gateway.http;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.orderpipe.client.Position;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.gateway.auth.Client;
import dev.orderpipe.gateway.auth.PermissionException;
import dev.orderpipe.gateway.auth.Privilege;
import dev.orderpipe.gateway.dispatch.DispatchResult;
import dev.orderpipe.gateway.dispatch.DispatchResult.Decided;
import dev.orderpipe.gateway.dispatch.Pipeline;
import dev.orderpipe.gateway.dispatch.SharedPipeline;
import dev.orderpipe.gateway.input.FieldParser;
import dev.orderpipe.gateway.input.JsonFields;
import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The operations of {@code openapi.yaml} for one authenticated client. */
record Operations(SharedPipeline pipeline, OrderIdFinder idFinder, Client client) {
  private static final byte[] EMPTY_BODY = {'{', '}'};

  Operation submitRequest(Submission submission, ApiRequest request) {
    submission.checkPrivilege(client.permissions());
    JsonFields fields = null;
    try {
      fields = JsonFields.parse(request.getJsonBody());
      request.checkNoParameters("put every field into the body");
      SubmissionBody body = new SubmissionBody(submission, fields);
      return new Operation(
          body.createRequest(client),
          answer -> {
            if (!Pipeline.mayBeLogged(answer.reason())) {
              recordRejection(body, Outcome.REFUSED + ": " + answer.reason());
            }
            return Response.fromAnswer(answer);
          });
    } catch (IllegalArgumentException | PermissionException | HttpError e) {
      recordRejection(
          new SubmissionBody(submission, fields == null ? JsonFields.parse(EMPTY_BODY) : fields),
          String.valueOf(e.getMessage()));
      throw e;
    }
  }

  /** Sends each price to every partition. */
  Operation setReferencePrices(ApiRequest request) {
    client.permissions().checkMaySubmit();
    client.permissions().checkPrivilege(Privilege.REFERENCE_PRICES);
    request.checkNoParameters("put every field into the body");
    JsonFields prices =
        JsonFields.parse(request.getJsonBody(), List.of("prices")).getObject("prices");
    List<Request> updates = new ArrayList<>();
    for (String symbol : prices.listNames()) {
      long price =
          FieldParser.parsePositivePrice("the price of " + symbol, prices.getNumberText(symbol));
      updates.add(new Request().setReferencePrice(symbol, price).setAllPartitions());
    }
    if (updates.isEmpty()) {
      throw new IllegalArgumentException("prices must have at least one symbol");
    }
    return new Operation(Operation.submitAll(updates), Response::fromAnswer);
  }

  Operation getAccount(String accountText) {
    long account = parseAccount(accountText);
    return new Operation(
        new Request().setAccountQuery(account),
        answer ->
            respondToAccountQuery(
                account,
                answer,
                state -> StateJson.formatAccount(account, state, pipeline.getTradingDay(account))));
  }

  Operation listOpenOrders(String accountText, ApiRequest.OrderListQuery query) {
    long account = parseAccount(accountText);
    var pages =
        new OrderCollector(
            account,
            query.cursor(),
            orders ->
                query.includesIds()
                    ? idFinder.findIds(client, account, orders)
                    : CompletableFuture.completedFuture(Map.of()));
    return new Operation(
        pages,
        answer ->
            respondToAccountQuery(
                account, answer, _ -> StateJson.formatOrderPage(pages.getPage(), pages.getIds())));
  }

  Operation listPositions(String accountText, long cursor) {
    long account = parseAccount(accountText);
    var pages =
        new PageCollector<Position>(
            cursor, next -> new Request().setPositionsQuery(account, next), Result::getPositions);
    return new Operation(
        pages,
        answer ->
            respondToAccountQuery(
                account,
                answer,
                _ ->
                    StateJson.formatPage("positions", pages.getPage(), StateJson::formatPosition)));
  }

  /** Every partition has every instrument. */
  Operation getInstrument(String symbol) {
    return new Operation(
        new Request().setInstrumentQuery(symbol).setPartition(0),
        answer -> {
          if (answer.reason().outcome() == Outcome.REJECTED) {
            throw new HttpError(
                HTTP_NOT_FOUND, "symbol '" + symbol + "' is neither listed nor priced");
          }
          return answer instanceof Decided(Result result) && result.getInstrument() != null
              ? new Response(HTTP_OK, StateJson.formatInstrument(result.getInstrument()))
              : Response.fromAnswer(answer);
        });
  }

  Operation getDecision(String accountText, String id, int tradingDay) {
    Request query = new Request().setDecisionQuery(parseAccount(accountText), id);
    return new Operation(
        query.setTradingDay(tradingDay),
        answer -> {
          checkFound(answer, tradingDay, "request '" + id + "'");
          return Response.fromAnswer(answer);
        });
  }

  Operation getOrder(String accountText, String id, int tradingDay) {
    Request query = new Request().setOrderStatusQuery(parseAccount(accountText), id);
    return new Operation(
        query.setTradingDay(tradingDay),
        answer -> {
          checkFound(answer, tradingDay, "order '" + id + "'");
          return answer instanceof Decided(Result result) && result.getOrderState() != null
              ? new Response(HTTP_OK, StateJson.formatOrder(result.getOrderState()))
              : Response.fromAnswer(answer);
        });
  }

  private static Response respondToAccountQuery(
      long account, DispatchResult answer, Function<Result, ObjectNode> formatter) {
    if (answer.reason() == Reason.UNKNOWN_ACCOUNT) {
      throw new HttpError(
          HTTP_NOT_FOUND, "account " + AccountIds.format(account) + " does not exist");
    }
    return answer instanceof Decided(Result state) && answer.reason() == Reason.OK
        ? new Response(HTTP_OK, formatter.apply(state))
        : Response.fromAnswer(answer);
  }

  private void recordRejection(SubmissionBody body, String cause) {
    if (body.submission() == Submission.ORDER || body.submission() == Submission.REPLACE) {
      pipeline.recordRejection(body.createRejection(client, cause));
    }
  }

  private static void checkFound(DispatchResult answer, int tradingDay, String subject) {
    if (answer.reason() == Reason.NOT_FOUND) {
      throw new HttpError(
          HTTP_NOT_FOUND,
          subject
              + " has no decision "
              + (tradingDay == Request.UNDATED
                  ? "without a trading_day, or in one of the two kept dates"
                  : "with trading_day " + tradingDay));
    }
  }

  private long parseAccount(String text) {
    return client.permissions().checkAccount(FieldParser.parseAccount("account", text));
  }
}
