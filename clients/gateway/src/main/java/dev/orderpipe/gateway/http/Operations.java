package dev.orderpipe.gateway.http;

import static dev.orderpipe.gateway.http.Submission.TRADING_DAY;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;

import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.gateway.auth.Client;
import dev.orderpipe.gateway.dispatch.Answer;
import dev.orderpipe.gateway.dispatch.Answer.Decided;
import dev.orderpipe.gateway.dispatch.Answer.Undecided;
import dev.orderpipe.gateway.dispatch.BlockingPipeline;
import dev.orderpipe.gateway.input.FieldParser;
import dev.orderpipe.gateway.input.JsonFields;
import dev.orderpipe.protocol.Reason;

/** The operations of {@code openapi.yaml} for one authenticated client. Each one blocks. */
record Operations(BlockingPipeline pipeline, Client client) {
  private static final int MAX_UNDATED_ATTEMPTS = 3;

  Response submitRequest(Submission submission, byte[] json) {
    JsonFields body = submission.parseBody(json, client.permissions());
    Request request = submission.createRequest(body, client);
    boolean isUndated = !body.hasField(TRADING_DAY);
    int day = isUndated ? Request.CURRENT_TRADING_DAY : body.getTradingDay(TRADING_DAY);
    Answer answer = pipeline.awaitAnswer(request.setTradingDay(day));
    for (int attemptCount = 1;
        isUndated
            && answer instanceof Decided(Result result)
            && hasMissedClose(answer, body.getPositiveLong("account"));
        attemptCount++) {
      // The day closed during this attempt. The next one is only assumed, so earlier days are
      // searched.
      day = -(result.getTradingDay() + 1);
      answer =
          attemptCount < MAX_UNDATED_ATTEMPTS
              ? pipeline.awaitAnswer(request.setTradingDay(day))
              : new Undecided(Reason.TIMEOUT, day);
    }
    if (answer instanceof Undecided(Reason reason, int resultDay) && resultDay == 0) {
      int retryDay =
          day != Request.CURRENT_TRADING_DAY
              ? day
              : -pipeline.getTradingDay(body.getPositiveLong("account"));
      answer = new Undecided(reason, retryDay);
    }
    if (day <= 0 && hasMissedClose(answer, body.getPositiveLong("account"))) {
      return Response.fromMissedClose(answer.reason(), ((Decided) answer).result().getTradingDay());
    }
    return Response.fromSubmission(checkDays(answer), /* isDated= */ day > 0);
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
    if (tradingDay < 0
        && answer instanceof Decided(Result result)
        && answer.reason() == Reason.DAY_CLOSED) {
      return Response.fromMissedClose(Reason.DAY_CLOSED, result.getTradingDay());
    }
    return createDecisionResponse(answer);
  }

  Response getOrder(String accountText, String id, int tradingDay) {
    Request query = new Request().setOrderStatusQuery(parseAccount(accountText), id);
    Answer answer = pipeline.awaitAnswer(query.setTradingDay(tradingDay));
    checkFound(answer, tradingDay, "order '" + id + "'");
    if (tradingDay <= 0
        && answer instanceof Decided(Result result)
        && result.getOrderState() != null
        && result.getOrderState().decision() == Reason.DAY_CLOSED) {
      return Response.fromMissedClose(Reason.DAY_CLOSED, result.getTradingDay());
    }
    return answer instanceof Decided(Result result) && result.getOrderState() != null
        ? Response.fromOrderState(result.getOrderState(), result.getTradingDay())
        : createDecisionResponse(answer);
  }

  /** Such a rejection does not bind an undated attempt, which the next day can still execute. */
  private boolean hasMissedClose(Answer answer, long account) {
    return answer instanceof Decided(Result result)
        && (result.getReason() == Reason.DAY_CLOSED
            || (result.getReason() == Reason.ID_CONFLICT
                && result.getTradingDay() < pipeline.getTradingDay(account)));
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
    return Response.fromAnswer(checkDays(answer));
  }

  private static Answer checkDays(Answer answer) {
    // The gateway has validated every other field.
    if (answer.reason() == Reason.MALFORMED) {
      throw new IllegalArgumentException(
          TRADING_DAY + " or order_day is later than the current trading day");
    }
    return answer;
  }

  private long parseAccount(String text) {
    return client.permissions().checkAccount(FieldParser.parsePositiveLong("account", text));
  }
}
