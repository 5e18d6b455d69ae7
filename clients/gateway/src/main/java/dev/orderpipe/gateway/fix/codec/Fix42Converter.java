package dev.orderpipe.gateway.fix.codec;

import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.FIXValue;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.ExecTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SideValues;
import com.paritytrading.philadelphia.fix44.FIX44Tags;

/** Expresses the fields of a FIX 4.4 message in FIX 4.2. Text(58) still has the exact reason. */
final class Fix42Converter {
  private static final int EXEC_TRANS_TYPE = 20;
  private static final char TRANSACTION_NEW = '0';
  private static final char TRANSACTION_STATUS = '3';

  /** The highest standard tag of FIX 4.2. */
  private static final int MAX_TAG = 446;

  private static final int MAX_ORDER_REJECT_REASON = 8;
  private static final int MAX_CANCEL_REJECT_REASON = 3;
  private static final int MAX_BUSINESS_REJECT_REASON = 5;
  private static final int MAX_SESSION_REJECT_REASON = 11;

  // The code for "other" or "broker option".
  private static final int OTHER_REASON = 0;
  private static final int OTHER_CANCEL_REASON = 2;

  private Fix42Converter() {}

  static void convertFields(FIXMessage source, FIXMessage target) {
    target.reset();
    for (int index = 0; index < source.getFieldCount(); index++) {
      int tag = source.tagAt(index);
      FIXValue value = source.valueAt(index);
      switch (tag) {
        case FIX44Tags.ExecType -> addExecType(value.asChar(), source, target);
        case FIX44Tags.Side ->
            target
                .addField(tag)
                .setChar(value.asChar() <= '9' ? value.asChar() : SideValues.Undisclosed);
        case FIX44Tags.OrdRejReason ->
            addReason(tag, value, MAX_ORDER_REJECT_REASON, OTHER_REASON, target);
        case FIX44Tags.CxlRejReason ->
            addReason(tag, value, MAX_CANCEL_REJECT_REASON, OTHER_CANCEL_REASON, target);
        case FIX44Tags.BusinessRejectReason ->
            addReason(tag, value, MAX_BUSINESS_REJECT_REASON, OTHER_REASON, target);
        default -> {
          if (tag <= MAX_TAG
              && (tag != FIX44Tags.SessionRejectReason
                  || value.asInt() <= MAX_SESSION_REJECT_REASON)) {
            target.addField(tag).set(value);
          }
        }
      }
    }
  }

  /** FIX 4.2 states a status report and a trade by the order's status. */
  private static void addExecType(char type, FIXMessage source, FIXMessage target) {
    boolean isStatus = type == ExecTypeValues.OrderStatus;
    target.addField(EXEC_TRANS_TYPE).setChar(isStatus ? TRANSACTION_STATUS : TRANSACTION_NEW);
    target
        .addField(FIX44Tags.ExecType)
        .setChar(
            isStatus || type == ExecTypeValues.Trade
                ? source.valueOf(FIX44Tags.OrdStatus).asChar()
                : type);
  }

  private static void addReason(
      int tag, FIXValue reason, int maxReason, int otherReason, FIXMessage target) {
    target.addField(tag).setInt(reason.asInt() <= maxReason ? reason.asInt() : otherReason);
  }
}
