package dev.orderpipe.client;

import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.EndOfDayEncoder;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RequestReader;
import java.util.Arrays;

/** Lets a fake pipeline read requests, as the library does. */
public final class LibraryInternals {
  private LibraryInternals() {}

  public static void setOrderState(Result result, OrderState order) {
    result.setOrderState(order);
  }

  public static void setChangedOrder(Result result, OrderState order) {
    result.setFillTotals(order.packedFilledQuantity(), order.packedFilledValue());
    result.setOrderVersion(
        order.packedOpenQuantity(), order.packedPrice(), order.isNamedByReplace());
  }

  public static void setOrderUnchanged(Result result, boolean wasUnchanged) {
    result.setOrderUnchanged(wasUnchanged);
  }

  /** The leader does this when it logs the command. */
  public static void setEndOfDayDate(Request endOfDay, int date) {
    new EndOfDayEncoder()
        .wrap(endOfDay.getRecord(), BatchLayout.RECORD_HEADER_BYTES)
        .tradingDay(TradingDays.toEpochDay(date));
  }

  public static void setPositions(Result result, Page<Position> positions) {
    result.setPositions(positions);
  }

  public static int getTradingDay(Request request) {
    return request.getTradingDay();
  }

  public static long getAccount(Request request) {
    if (getType(request) == RecordType.ACCOUNT_QUERY
        || getType(request) == RecordType.POSITIONS_QUERY) {
      return request.getRecord().getLong(BatchLayout.RECORD_HEADER_BYTES);
    }
    RequestReader reader = new RequestReader();
    reader.wrap(request.getRecord(), 0);
    return reader.getAccount();
  }

  public static RecordType getType(Request request) {
    return RecordType.fromCode(BatchLayout.getRecordType(request.getRecord(), 0));
  }

  public static byte[] copyRecord(Request request) {
    return Arrays.copyOf(
        request.getRecord().byteArray(), BatchLayout.getRecordLength(request.getRecord(), 0));
  }
}
