package dev.orderpipe.stages.order;

import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.CancelDecoder;
import dev.orderpipe.protocol.record.DecisionQueryDecoder;
import dev.orderpipe.protocol.record.DepositDecoder;
import dev.orderpipe.protocol.record.OrderDecoder;

/**
 * The identity fields of the valid record that a reader is on. All record types with a request ID
 * start with the trading day and the account.
 */
final class RequestFields {
  static final int NO_ID = -1;
  static final int IDENTITY_BYTES = DecisionQueryDecoder.BLOCK_LENGTH;

  private RequestFields() {}

  /** Returns the offset in the body of the request ID's length byte, or {@link #NO_ID}. */
  static int getIdOffset(int recordType) {
    return switch (recordType) {
      case OrderDecoder.TEMPLATE_ID -> OrderDecoder.BLOCK_LENGTH;
      case CancelDecoder.TEMPLATE_ID -> CancelDecoder.BLOCK_LENGTH;
      case DepositDecoder.TEMPLATE_ID -> DepositDecoder.BLOCK_LENGTH;
      case DecisionQueryDecoder.TEMPLATE_ID -> DecisionQueryDecoder.BLOCK_LENGTH;
      default -> NO_ID;
    };
  }

  static int getTradingDay(BatchReader input) {
    return input
        .getBuffer()
        .getInt(input.getBodyOffset() + OrderDecoder.tradingDayEncodingOffset());
  }

  static long getAccount(BatchReader input) {
    return input.getBuffer().getLong(input.getBodyOffset() + OrderDecoder.accountEncodingOffset());
  }
}
