package dev.orderpipe.client;

import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.RecordType;

/** Lets a fake pipeline read requests, as the library does. */
public final class LibraryInternals {
  private LibraryInternals() {}

  public static void setOrderState(Result result, OrderState order) {
    result.setOrderState(order);
  }

  public static int getTradingDay(Request request) {
    return request.getTradingDay();
  }

  /** The account is the first field of a record, after the trading day if it has one. */
  public static long getAccount(Request request) {
    int dayBytes = getType(request) == RecordType.ACCOUNT_QUERY ? 0 : Integer.BYTES;
    return request.getRecord().getLong(BatchLayout.RECORD_HEADER_BYTES + dayBytes);
  }

  public static RecordType getType(Request request) {
    return RecordType.fromCode(BatchLayout.getRecordType(request.getRecord(), 0));
  }

  public static byte[] copyRecord(Request request) {
    return request.copyRecord().byteArray();
  }
}
