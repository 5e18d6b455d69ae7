package dev.orderpipe.gateway.http;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;

import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.gateway.auth.Client;
import dev.orderpipe.gateway.dispatch.Answer;
import dev.orderpipe.gateway.dispatch.Answer.Decided;
import dev.orderpipe.gateway.dispatch.SharedPipeline;
import dev.orderpipe.gateway.input.FieldParser;
import dev.orderpipe.protocol.Reason;

/** The operations of {@code openapi.yaml} for one authenticated client. */
record Operations(SharedPipeline pipeline, Client client) {
  Operation submitRequest(Submission submission, byte[] json) {
    Request request =
        submission.createRequest(submission.parseBody(json, client.permissions()), client);
    return new Operation(request, Response::fromAnswer);
  }

  Operation getAccount(String accountText) {
    long account = parseAccount(accountText);
    return new Operation(
        new Request().setAccountQuery(account),
        answer -> {
          if (answer.reason() == Reason.UNKNOWN_ACCOUNT) {
            throw new HttpError(HTTP_NOT_FOUND, "account " + account + " does not exist");
          }
          return answer instanceof Decided(Result state) && answer.reason() == Reason.OK
              ? Response.fromAccountState(account, state, pipeline.getTradingDay(account))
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
              ? Response.fromOrderState(result.getOrderState())
              : Response.fromAnswer(answer);
        });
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
