package dev.orderpipe.gateway.fix;

import dev.orderpipe.client.Result;
import dev.orderpipe.protocol.Reason;
import java.util.HashMap;
import java.util.Map;

/**
 * The retry rules of docs/requests.md for the attempts of one order. As after two busy days, it
 * recognizes no request from before the previous day.
 */
final class SingleIdCluster {
  /** What a retry gets from each day that has the ID. */
  private final Map<Integer, Reason> reasonsByDay = new HashMap<>();

  int currentDay = 5;
  int executionCount;

  /** Uses the ID for a request with other values. */
  void addConflict() {
    reasonsByDay.put(currentDay, Reason.ID_CONFLICT);
  }

  void answerCalls(FakePipeline pipeline) {
    while (!pipeline.calls.isEmpty()) {
      FakePipeline.Call call = pipeline.calls.remove();
      call.listener().onResult(answerCall(call));
    }
  }

  Result answerCall(FakePipeline.Call call) {
    if (call.isStatusQuery()) {
      return createResult(Reason.NOT_FOUND, call.tradingDay());
    }
    boolean isDated = call.tradingDay() > 0;
    int day = call.tradingDay() == 0 ? currentDay : Math.abs(call.tradingDay());
    if (day > currentDay || day < currentDay - 1) {
      return createResult(day > currentDay ? Reason.MALFORMED : Reason.DAY_EXPIRED, day);
    }
    if (!isDated && day < currentDay && !isExecutedOn(day) && isExecutedOn(currentDay)) {
      return repeatDecision(call, currentDay);
    }
    if (reasonsByDay.containsKey(day)) {
      return repeatDecision(call, day);
    }
    Reason previous = !isDated && day == currentDay ? reasonsByDay.get(day - 1) : null;
    if (call.isQuery()) {
      return previous == null || previous == Reason.DAY_CLOSED
          ? createResult(Reason.NOT_FOUND, day)
          : repeatDecision(call, day - 1);
    }
    if (previous == Reason.OK) {
      return createResult(Reason.AMBIGUOUS_DAY, day - 1);
    }
    Reason reason = day == currentDay ? Reason.OK : Reason.DAY_CLOSED;
    reasonsByDay.put(day, reason);
    executionCount += reason == Reason.OK ? 1 : 0;
    return createResult(reason, day);
  }

  private boolean isExecutedOn(int day) {
    return reasonsByDay.get(day) == Reason.OK;
  }

  private Result repeatDecision(FakePipeline.Call call, int day) {
    Reason reason = reasonsByDay.get(day);
    if (reason == Reason.ID_CONFLICT && !call.isQuery()) {
      return createResult(reason, day);
    }
    return Result.create(reason == Reason.ID_CONFLICT ? Reason.OK : reason, 0, day, day, true);
  }

  private static Result createResult(Reason reason, int day) {
    return Result.create(reason, 0, day, day, false);
  }
}
