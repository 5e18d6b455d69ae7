package dev.orderpipe.protocol.record;

import dev.orderpipe.protocol.Limits;

/** The longest output of any stage for each type of logged record. */
final class OutputSizes {
  private OutputSizes() {}

  static int computeMaxOutputBytes(RecordType type) {
    if (type == RecordType.ORDER) {
      return OrderFields.MAX_ORDER_BYTES;
    } else if (type == RecordType.CANCEL) {
      return OrderFields.MAX_CANCEL_BYTES;
    } else if (type == RecordType.FILL) {
      return NewFillEncoder.BLOCK_LENGTH;
    } else if (type == RecordType.ACCOUNT_QUERY) {
      return AccountStateEncoder.BLOCK_LENGTH;
    } else if (type == RecordType.ORDER_STATUS_QUERY) {
      return OrderStateEncoder.BLOCK_LENGTH;
    } else if (type == RecordType.CONTROL_QUERY) {
      return ControlStateEncoder.BLOCK_LENGTH + 1 + Limits.MAX_ID_LENGTH;
    }
    return RetryEncoder.BLOCK_LENGTH;
  }
}
