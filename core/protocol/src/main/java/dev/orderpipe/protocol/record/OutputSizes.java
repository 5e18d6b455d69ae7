package dev.orderpipe.protocol.record;

import dev.orderpipe.protocol.Limits;

/** The longest output of any stage for each type of logged record. */
final class OutputSizes {
  private OutputSizes() {}

  /** It switches on the name, because the constants of {@link RecordType} are being created. */
  static int computeMaxOutputBytes(RecordType type) {
    return switch (type.name()) {
      case "ORDER" -> ForwardedRequest.MAX_ORDER_BYTES;
      case "REPLACE" -> ForwardedRequest.MAX_REPLACE_BYTES;
      case "ACCOUNT_QUERY" -> AccountStateEncoder.BLOCK_LENGTH;
      case "OPEN_ORDERS_QUERY", "POSITIONS_QUERY" -> BatchLayout.MAX_BODY_BYTES;
      case "INSTRUMENT_QUERY" -> InstrumentStateEncoder.BLOCK_LENGTH;
      case "ORDER_STATUS_QUERY" -> OrderStateEncoder.BLOCK_LENGTH + 1 + Limits.MAX_SYMBOL_LENGTH;
      case "CONTROL_QUERY" -> ControlStateEncoder.BLOCK_LENGTH + 1 + Limits.MAX_ID_LENGTH;
      default -> computeMaxForwardedBytes(type);
    };
  }

  private static int computeMaxForwardedBytes(RecordType type) {
    if (type.allowsField(RequestFields.PRICE) && type.hasOrderId()) {
      return ForwardedRequest.MAX_FILL_BYTES;
    }
    return type.hasOrderId() || type.allowsField(RequestFields.SYMBOL)
        ? ForwardedRequest.MAX_CANCEL_BYTES
        : ForwardedRequest.MAX_TRANSFER_BYTES;
  }
}
