package dev.orderpipe.gateway.http;

import static dev.orderpipe.gateway.http.Submission.TRADING_DAY;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;

import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.gateway.auth.Client;
import dev.orderpipe.gateway.dispatch.Answer;
import dev.orderpipe.gateway.dispatch.Answer.Decided;
import dev.orderpipe.gateway.dispatch.BlockingPipeline;
import dev.orderpipe.gateway.input.FieldParser;
import dev.orderpipe.gateway.input.JsonFields;
import dev.orderpipe.protocol.Reason;

/** The operations of {@code openapi.yaml} for one authenticated client. Each one blocks. */
record Operations(BlockingPipeline pipeline, Client client) {
  Response submitRequest(Submission submission, byte[] json) {
    JsonFields body = submission.parseBody(json, client.permissions());
    Request request = submission.createRequest(body, client);
    if (body.hasField(TRADING_DAY)) {
      return createDecisionResponse(
          pipeline.awaitAnswer(request.setTradingDay(body.getPositiveInt(TRADING_DAY))));
    }
    Answer answer = pipeline.awaitAnswer(request);
    if (answer instanceof Decided(Result result) && answer.reason() == Reason.DAY_CLOSED) {
      // The day closed during this attempt, and the cluster has found the request on neither day.
      answer = pipeline.awaitAnswer(request.setTradingDay(result.getTradingDay() + 1));
    }
    return createDecisionResponse(answer);
  }

  Response getAccount(String accountText) {
    long account = parseAccount(accountText);
    Answer answer = pipeline.awaitAnswer(new Request().setAccountQuery(account));
    if (answer.reason() == Reason.UNKNOWN_ACCOUNT) {
      throw new HttpError(HTTP_NOT_FOUND, "account " + account + " does not exist");
    }
    return answer instanceof Decided(Result state) && answer.reason() == Reason.OK
        ? Response.fromAccountState(account, state)
        : Response.fromAnswer(answer);
  }

  Response getDecision(String accountText, String id, int tradingDay) {
    Request query = new Request().setDecisionQuery(parseAccount(accountText), id);
    Answer answer = pipeline.awaitAnswer(query.setTradingDay(tradingDay));
    checkFound(answer, tradingDay, "request '" + id + "'");
    return createDecisionResponse(answer);
  }

  Response getOrder(String accountText, String id, int tradingDay) {
    Request query = new Request().setOrderStatusQuery(parseAccount(accountText), id);
    Answer answer = pipeline.awaitAnswer(query.setTradingDay(tradingDay));
    checkFound(answer, tradingDay, "order '" + id + "'");
    return answer instanceof Decided(Result result) && result.getOrderState() != null
        ? Response.fromOrderState(result.getOrderState(), result.getTradingDay())
        : createDecisionResponse(answer);
  }

  private static void checkFound(Answer answer, int tradingDay, String subject) {
    if (answer instanceof Decided(Result result) && answer.reason() == Reason.NOT_FOUND) {
      int lastDay = result.getTradingDay();
      boolean coversTwoDays = tradingDay == Request.CURRENT_TRADING_DAY && lastDay > 1;
      throw new HttpError(
          HTTP_NOT_FOUND,
          subject
              + " has no decision on trading day "
              + (coversTwoDays ? (lastDay - 1) + " or " : "")
              + lastDay
              + (coversTwoDays && lastDay > 2
                  ? "; earlier days are no longer kept, and were not searched"
                  : ""));
    }
  }

  private static Response createDecisionResponse(Answer answer) {
    // The gateway has validated every other field.
    if (answer.reason() == Reason.MALFORMED) {
      throw new IllegalArgumentException(
          TRADING_DAY + " or order_day is later than the current trading day");
    }
    return Response.fromAnswer(answer);
  }

  private long parseAccount(String text) {
    return client.permissions().checkAccount(FieldParser.parsePositiveLong("account", text));
  }
}
