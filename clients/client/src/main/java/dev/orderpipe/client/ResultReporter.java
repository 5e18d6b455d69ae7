package dev.orderpipe.client;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.reply.ReplyRunReader;
import java.util.Objects;

/** Passes one partition's results to the caller, and tracks the trading day that dates them. */
final class ResultReporter {
  private final Result result = new Result();
  private final Result dayChange = new Result();
  private final ReplyDetails details = new ReplyDetails();
  private final int partition;
  private final ResultHandler handler;

  /** Written by the polling thread only. */
  private volatile int tradingDay = Request.CURRENT_TRADING_DAY;

  ResultReporter(int partition, ResultHandler handler) {
    this.partition = partition;
    this.handler = handler;
  }

  int getTradingDay() {
    return tradingDay;
  }

  void advanceTradingDay(int day) {
    if (day > tradingDay) {
      tradingDay = day;
    }
  }

  /**
   * Reports an outcome that the gateway determined itself, for the requests from {@code
   * firstIndex}.
   */
  void reportFailures(RequestBatch batch, int firstIndex, Reason reason) {
    for (int index = firstIndex; index < batch.size(); index++) {
      int requestDay = Request.resolveTradingDay(batch.getTradingDay(index), tradingDay);
      handler.onResult(batch.getTag(index), result.reset(reason, partition, requestDay));
    }
  }

  /** Reports the confirmed reply that {@code reply} is on, for the request at {@code index}. */
  void reportReply(RequestBatch batch, int index, ReplyRunReader reply) {
    Reason reason =
        Objects.requireNonNull(
            Reason.fromCode(reply.getReasonCode()),
            "the cluster sent a reason code that this library version does not know");
    result.reset(reason, partition, Math.abs(batch.getTradingDay(index)));
    if (reason.hasSequence()) {
      result.setDecision(reply.getDecisionSequence(), reply.isDuplicate());
    }
    if (reply.isDuplicate()) {
      result.setTradingDay(reply.getOriginalTradingDay());
    } else if (reply.hasDetail()) {
      details.readDetail(reply.getBuffer(), reply.getDetailOffset(), result);
    }
    boolean isConflictWithClosedDay = reason == Reason.ID_CONFLICT && result.getTradingDay() < 0;
    result.setTradingDay(Math.abs(result.getTradingDay()));
    // The status that announces the next day may be lost, or arrive after this reply.
    if (reason == Reason.DAY_CLOSED
        || reason == Reason.AMBIGUOUS_DAY
        || isConflictWithClosedDay
        || (batch.isEndOfDay(index) && reason == Reason.OK)) {
      advanceTradingDay(result.getTradingDay() + 1);
    }
    boolean isDayAssumed = batch.getTradingDay(index) < 0 && !batch.isEndOfDay(index);
    handler.onResult(
        batch.getTag(index),
        isDayAssumed && isRejectedByClosedDay() ? dayChange.resetToDayChange(result) : result);
  }

  /** Such a rejection does not bind an undated attempt that reaches the next day. */
  private boolean isRejectedByClosedDay() {
    OrderState order = result.getOrderState();
    Reason decision = order == null ? result.getReason() : order.decision();
    return decision == Reason.DAY_CLOSED
        || (decision == Reason.ID_CONFLICT && result.getTradingDay() < tradingDay);
  }
}
