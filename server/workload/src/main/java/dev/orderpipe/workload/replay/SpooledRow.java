package dev.orderpipe.workload.replay;

import dev.orderpipe.client.Request;
import dev.orderpipe.protocol.ByteArrays;
import java.io.IOException;
import java.nio.ByteBuffer;

/** A reusable view of a row in the spool, which holds its request ready for sending. */
final class SpooledRow {
  // The first word has the gateway ID in its low bits, and the row number above them.
  private static final int GATEWAY_BITS = 16;
  private static final int TRADING_DAY_OFFSET = Long.BYTES;
  private static final int REQUEST_OFFSET = TRADING_DAY_OFFSET + Integer.BYTES;

  static final int MAX_BYTES = REQUEST_OFFSET + Request.SAVED_BYTES;

  long rowNumber;
  long timeMicros;
  int gatewayId;
  int tradingDay;

  private byte[] bytes = {};
  private int offset;

  /** Writes {@code row} without its number at {@code offset}, and returns its end. */
  static int encodeRow(RequestRow row, Request scratch, byte[] target, int offset) {
    ByteArrays.putLong(target, offset, row.gatewayId);
    ByteArrays.putInt(target, offset + TRADING_DAY_OFFSET, row.tradingDay);
    return row.toRequest(scratch).saveTo(target, offset + REQUEST_OFFSET);
  }

  /** Completes the encoded row at the position of {@code encoded}, and returns its gateway ID. */
  static int putRowNumber(ByteBuffer encoded, long rowNumber) {
    int start = encoded.arrayOffset() + encoded.position();
    long gatewayId = ByteArrays.getLong(encoded.array(), start);
    ByteArrays.putLong(encoded.array(), start, rowNumber << GATEWAY_BITS | gatewayId);
    return (int) gatewayId;
  }

  /** Moves to the next row of {@code rows}, and is valid until that reads another. */
  SpooledRow readFrom(SpoolReader rows) throws IOException {
    ByteBuffer content = rows.readNext();
    bytes = content.array();
    offset = content.arrayOffset() + content.position();
    long word = ByteArrays.getLong(bytes, offset);
    rowNumber = word >>> GATEWAY_BITS;
    gatewayId = (char) word;
    tradingDay = ByteArrays.getInt(bytes, offset + TRADING_DAY_OFFSET);
    timeMicros = rows.getLastKey();
    return this;
  }

  Request toRequest(Request target) {
    target.restoreFrom(bytes, offset + REQUEST_OFFSET);
    return target;
  }
}
