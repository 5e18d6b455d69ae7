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

  /** The disk reserve is for cancels, venue events, account statuses, commands and queries. */
  static boolean needsFreeDisk(Buffer record) {
    RecordType type = RecordType.fromCode(BatchLayout.getRecordType(record, 0));
    return switch (type) {
      case CANCEL, MASS_CANCEL, SET_ACCOUNT_STATUS -> false;
      case REFERENCE_PRICE, GATEWAY_REJECTION -> true;
      default -> type.isDecidedRequest() && !type.isVenueEvent();
    };
  }
}
