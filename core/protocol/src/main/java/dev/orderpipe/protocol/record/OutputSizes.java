package dev.orderpipe.protocol.record;

import dev.orderpipe.protocol.Limits;

/** The longest output of any stage for each type of logged record. */
final class OutputSizes {
  private OutputSizes() {}

  /** A switch would need the constants of {@link RecordType} while they are being created. */
  static int computeMaxOutputBytes(RecordType type) {
    if (type == RecordType.ORDER) {
      return ForwardedRequest.computeMaxBytes(true, 2, true) + Long.BYTES;
    } else if (type == RecordType.CANCEL) {
      return ForwardedRequest.computeMaxBytes(true, 0, true);
    } else if (type == RecordType.FILL) {
      return ForwardedRequest.computeMaxBytes(true, 2, false);
    } else if (type == RecordType.ACCOUNT_QUERY) {
      return AccountStateEncoder.BLOCK_LENGTH;
    } else if (type == RecordType.ORDER_STATUS_QUERY) {
      return OrderStateEncoder.BLOCK_LENGTH + 1 + Limits.MAX_SYMBOL_LENGTH;
    } else if (type == RecordType.CONTROL_QUERY) {
      return ControlStateEncoder.BLOCK_LENGTH + 1 + Limits.MAX_ID_LENGTH;
    }
    return ForwardedRequest.computeMaxBytes(false, 1, false);
  }
}
