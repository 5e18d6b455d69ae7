package dev.orderpipe.client;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.RecordType;

/** Which requests a gateway refuses first. */
final class RequestClasses {
  private RequestClasses() {}

  /** Cancels, venue events, reference prices and operators' commands pass an overload. */
  static boolean isUrgent(Buffer records, int offset) {
    RecordType type = RecordType.fromCode(BatchLayout.getRecordType(records, offset));
    return type == RecordType.CANCEL
        || type == RecordType.MASS_CANCEL
        || type == RecordType.REFERENCE_PRICE
        || type.isVenueEvent()
        || type.getSender() == RecordType.Sender.OPERATOR;
  }

  /** The disk reserve is for cancels, venue events, commands and queries. */
  static boolean needsFreeDisk(Buffer record) {
    return switch (RecordType.fromCode(BatchLayout.getRecordType(record, 0))) {
      case ORDER,
          REPLACE,
          DEPOSIT,
          WITHDRAWAL,
          SETTLEMENT,
          OPEN_ACCOUNT,
          SET_BALANCE,
          SET_POSITION,
          REFERENCE_PRICE,
          GATEWAY_REJECTION ->
          true;
      default -> false;
    };
  }
}
