package dev.orderpipe.gateway.fix.order;

import dev.orderpipe.client.Result;
import dev.orderpipe.gateway.dispatch.Pipeline;
import dev.orderpipe.protocol.Reason;

/** The result of a decision query for a closed day, which can arrive after its request's report. */
final class ClosedDayLookup implements Pipeline.Listener {
  private int dayWithoutId;

  @Override
  public void onResult(Result result) {
    if (result.getReason() == Reason.NOT_FOUND) {
      dayWithoutId = result.getTradingDay();
    }
  }

  boolean provesAbsence(int day) {
    return day == dayWithoutId;
  }
}
