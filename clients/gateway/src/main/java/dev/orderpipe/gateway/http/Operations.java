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
  Response submitRequest(Submission submission, byte[] json) {
    Request request =
        submission.createRequest(submission.parseBody(json, client.permissions()), client);
    return Response.fromAnswer(pipeline.awaitAnswer(request));
  }

  Response getAccount(String accountText) {
    long account = parseAccount(accountText);
    Answer answer = pipeline.awaitAnswer(new Request().setAccountQuery(account));
    if (answer.reason() == Reason.UNKNOWN_ACCOUNT) {
      throw new HttpError(HTTP_NOT_FOUND, "account " + account + " does not exist");
    }
    return answer instanceof Decided(Result state) && answer.reason() == Reason.OK
        ? Response.fromAccountState(account, state, pipeline.getTradingDay(account))
        : Response.fromAnswer(answer);
  }

  Response getDecision(String accountText, String id, int tradingDay) {
    Request query = new Request().setDecisionQuery(parseAccount(accountText), id);
    Answer answer = pipeline.awaitAnswer(query.setTradingDay(tradingDay));
    checkFound(answer, tradingDay, "request '" + id + "'");
    return Response.fromAnswer(answer);
  }

  Response getOrder(String accountText, String id, int tradingDay) {
    Request query = new Request().setOrderStatusQuery(parseAccount(accountText), id);
    Answer answer = pipeline.awaitAnswer(query.setTradingDay(tradingDay));
    checkFound(answer, tradingDay, "order '" + id + "'");
    return answer instanceof Decided(Result result) && result.getOrderState() != null
        ? Response.fromOrderState(result.getOrderState())
        : Response.fromAnswer(answer);
  }

  private static void checkFound(Answer answer, int tradingDay, String subject) {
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
    return client.permissions().checkAccount(FieldParser.parsePositiveLong("account", text));
  }
}
