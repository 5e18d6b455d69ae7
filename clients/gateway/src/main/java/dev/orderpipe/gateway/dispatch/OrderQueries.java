package dev.orderpipe.gateway.dispatch;

import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.protocol.Reason;

/** The rule by which both front ends repeat an order status query. */
public final class OrderQueries {
  private OrderQueries() {}

  /**
   * Returns whether the day before that of {@code result} may have the order. An undated query
   * skips that day if a request of another type has the ID today.
   */
  public static boolean needsPreviousDay(int requestedDay, Result result) {
    return requestedDay == Request.CURRENT_TRADING_DAY
        && result.getReason() == Reason.NOT_FOUND
        && result.getTradingDay() > 1;
  }
}
