package dev.orderpipe.gateway.fix.order;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import org.jspecify.annotations.Nullable;

/** The supported application messages. */
enum RequestType {
  ORDER(FIX44MsgTypes.NewOrderSingle),
  CANCEL(FIX44MsgTypes.OrderCancelRequest),
  REPLACE(FIX44MsgTypes.OrderCancelReplaceRequest),
  MASS_CANCEL(FIX44MsgTypes.OrderMassCancelRequest),
  STATUS_QUERY(FIX44MsgTypes.OrderStatusRequest);

  private static final RequestType[] ALL = values();

  final char messageType;

  RequestType(char messageType) {
    this.messageType = messageType;
  }

  /** Returns whether the message is about an earlier order, and so may have an OrderID(37). */
  boolean namesOrder() {
    return changesOrder() || this == STATUS_QUERY;
  }

  /** Returns whether the message has an OrigClOrdID(41). */
  boolean changesOrder() {
    return this == CANCEL || this == REPLACE;
  }

  /** Returns whether the message sets a quantity and a price, so the audit must have its row. */
  boolean setsTerms() {
    return this == ORDER || this == REPLACE;
  }

  static @Nullable RequestType findType(char messageType) {
    for (RequestType type : ALL) {
      if (type.messageType == messageType) {
        return type;
      }
    }
    return null;
  }
}
