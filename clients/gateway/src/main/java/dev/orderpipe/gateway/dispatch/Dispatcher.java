package dev.orderpipe.gateway.dispatch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.orderpipe.client.GatewayClient;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.client.TradingCalendar;
import dev.orderpipe.gateway.dispatch.Answer.Decided;
import dev.orderpipe.gateway.dispatch.Answer.Undecided;
import dev.orderpipe.protocol.Reason;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the trading day of requests, and submits them. A resend must get the day of its first
 * attempt, or it would be a new request. Gateways share no state, so the day follows only from the
 * request and from what the cluster has recorded. Thread-safe.
 */
public final class Dispatcher {
  /** The last step of a request. Only this step can execute it, so callers order these steps. */
  public interface Submission {
    CompletableFuture<Answer> submit();
  }

  private final CompletableFuture<Void> fenced = new CompletableFuture<>();
  private final GatewayClient client;

  public Dispatcher(GatewayClient client) {
    this.client = client;
  }

  /** Blocks until a request is refused because another process has taken the gateway ID. */
  public void awaitFencing() {
    fenced.join();
  }

  public int getPartitionCount() {
    return client.getPartitionCount();
  }

  public int getPartition(long account) {
    return client.getPartition(account);
  }

  public CompletableFuture<Answer> submitDated(ClientRequest request, int tradingDay) {
    return sendRequest(request.content().setTradingDay(tradingDay));
  }

  /** Returns the decision of an equal request of the previous day, or else submits it for today. */
  public CompletableFuture<Answer> submitUndated(ClientRequest request) {
    TradingCalendar calendar = getCalendar(request.account());
    if (calendar == null) {
      return completedFuture(new Undecided(Reason.UNAVAILABLE));
    }
    int today = calendar.currentDay();
    return findPreviousDayAnswer(request, today)
        .thenCompose(
            answer ->
                answer
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(() -> submitOnOpenDay(request, today)));
  }

  /** Dates a request on the day that was open at {@code creationTime}. */
  public Submission prepareRequest(ClientRequest request, Instant creationTime) {
    TradingCalendar calendar = getCalendar(request.account());
    if (calendar == null) {
      return () -> completedFuture(new Undecided(Reason.UNAVAILABLE));
    }
    int day = calendar.findDay(creationTime);
    return () ->
        day == calendar.currentDay() ? submitOnOpenDay(request, day) : submitDated(request, day);
  }

  /**
   * Like {@link #prepareRequest}, but also searches the previous day if {@code creationTime} is in
   * the current one, because the client's clock may be ahead by {@code maxClockSkew}.
   */
  public CompletableFuture<Submission> prepareResend(
      ClientRequest request, Instant creationTime, Duration maxClockSkew) {
    // Prepared before the calendar is read, so that its day is never later than the searched one.
    Submission submission = prepareRequest(request, creationTime);
    TradingCalendar calendar = getCalendar(request.account());
    if (calendar == null || calendar.findDay(creationTime) < calendar.currentDay()) {
      return completedFuture(submission);
    }
    boolean exceedsSkew =
        calendar.findDay(creationTime.minus(maxClockSkew)) == calendar.currentDay();
    return findPreviousDayAnswer(request, calendar.currentDay())
        .thenApply(
            answer -> {
              if (answer.isEmpty()) {
                return submission;
              }
              boolean isAmbiguous = exceedsSkew && answer.get() instanceof Decided;
              return () -> completedFuture(isAmbiguous ? Undecided.AMBIGUOUS_DAY : answer.get());
            });
  }

  public CompletableFuture<Answer> queryAccount(long account) {
    return sendRequest(new Request().setAccountQuery(account));
  }

  public CompletableFuture<Answer> queryDecision(long account, String id, int tradingDay) {
    return sendRequest(new Request().setDecisionQuery(account, id).setTradingDay(tradingDay));
  }

  /** Searches the current day, and then the previous one. */
  public CompletableFuture<Answer> queryLatestDecision(long account, String id) {
    return queryDecision(account, id, Request.CURRENT_TRADING_DAY)
        .thenCompose(
            answer ->
                answer instanceof Decided(Result result)
                        && answer.hasReason(Reason.NOT_FOUND)
                        && result.getTradingDay() > 1
                    ? queryDecision(account, id, result.getTradingDay() - 1)
                    : completedFuture(answer));
  }

  /**
   * Returns the previous day's decision of {@code request}, or the failure of the search. The
   * result is empty if the request belongs to {@code today}. Executes nothing.
   */
  private CompletableFuture<Optional<Answer>> findPreviousDayAnswer(
      ClientRequest request, int today) {
    if (today == 1) {
      return completedFuture(Optional.empty());
    }
    return queryDecision(request.account(), request.id(), today - 1)
        .thenCompose(
            answer -> {
              if (answer instanceof Undecided) {
                return completedFuture(Optional.of(answer));
              }
              return answer.hasReason(Reason.NOT_FOUND)
                  ? completedFuture(Optional.empty())
                  : compareWithPreviousDay(request, today);
            });
  }

  /** The previous day has the request's ID, but a client may use an ID again on every day. */
  private CompletableFuture<Optional<Answer>> compareWithPreviousDay(
      ClientRequest request, int today) {
    return queryDecision(request.account(), request.id(), today)
        .thenCompose(
            answer -> {
              if (answer.hasReason(Reason.NOT_FOUND)) {
                return submitDated(request, today - 1)
                    .thenApply(
                        retry ->
                            retry.hasReason(Reason.ID_CONFLICT)
                                ? Optional.empty()
                                : Optional.of(retry));
              }
              return completedFuture(
                  answer instanceof Undecided ? Optional.of(answer) : Optional.empty());
            });
  }

  private CompletableFuture<Answer> submitOnOpenDay(ClientRequest request, int today) {
    return submitDated(request, today)
        .thenApply(answer -> answer.hasReason(Reason.DAY_CLOSED) ? Undecided.DAY_CHANGED : answer);
  }

  private CompletableFuture<Answer> sendRequest(Request request) {
    return client
        .submit(request)
        .thenApply(
            result -> {
              if (result.getReason() == Reason.FENCED) {
                fenced.complete(null);
              }
              return Answer.fromResult(result);
            });
  }

  private @Nullable TradingCalendar getCalendar(long account) {
    return client.getCalendar(client.getPartition(account));
  }
}
