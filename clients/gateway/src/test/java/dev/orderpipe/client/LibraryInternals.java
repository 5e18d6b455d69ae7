package dev.orderpipe.client;

import dev.orderpipe.protocol.Reason;

/** Lets a fake pipeline read requests and create results, as the library does. */
public final class LibraryInternals {
  private LibraryInternals() {}

  public static int getTradingDay(Request request) {
    return request.getTradingDay();
  }

  public static byte[] copyRecord(Request request) {
    return request.copyRecord().byteArray();
  }

  public static Result createResult(Reason reason, int tradingDay, boolean isDuplicate) {
    Result result = new Result().reset(reason, 0, tradingDay);
    result.setDecision(7, isDuplicate);
    return result;
  }
}
