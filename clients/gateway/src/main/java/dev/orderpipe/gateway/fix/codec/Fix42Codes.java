package dev.orderpipe.gateway.fix.codec;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.ExecTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdStatusValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SideValues;
import com.paritytrading.philadelphia.fix44.FIX44Tags;

/** Expresses the codes of FIX 4.4 in FIX 4.2. Text(58) still has the exact reason. */
final class Fix42Codes {
  static final int EXEC_TRANS_TYPE = 20;
  static final int MAX_TAG = 446;
  static final long OMITTED = -1;

  private static final char REPLACED_STATUS = '5';
  private static final int MAX_ORDER_REJECT_REASON = 8;
  private static final int MAX_CANCEL_REJECT_REASON = 3;
  private static final int MAX_BUSINESS_REJECT_REASON = 5;
  private static final int MAX_SESSION_REJECT_REASON = 11;

  // The code for "other" or "broker option".
  private static final int OTHER_REASON = 0;
  private static final int OTHER_CANCEL_REASON = 2;

  private Fix42Codes() {}

  static long convertNumber(int tag, long value) {
    return switch (tag) {
      case FIX44Tags.OrdRejReason -> value <= MAX_ORDER_REJECT_REASON ? value : OTHER_REASON;
      case FIX44Tags.CxlRejReason ->
          value <= MAX_CANCEL_REJECT_REASON ? value : OTHER_CANCEL_REASON;
      case FIX44Tags.BusinessRejectReason ->
          value <= MAX_BUSINESS_REJECT_REASON ? value : OTHER_REASON;
      case FIX44Tags.SessionRejectReason -> value <= MAX_SESSION_REJECT_REASON ? value : OMITTED;
      default -> value;
    };
  }

  static char convertCharacter(int tag, char value) {
    return tag == FIX44Tags.Side && value > '9' ? SideValues.Undisclosed : value;
  }

  /** Returns "status", "cancel" or "new". */
  static char getTransactionType(char execType) {
    return switch (execType) {
      case ExecTypeValues.OrderStatus -> '3';
      case ExecTypeValues.TradeCancel -> '1';
      default -> '0';
    };
  }

  /** In FIX 4.2, a replace gives an order without fills the status Replaced. */
  static char convertOrderStatus(char execType, char orderStatus) {
    return execType == ExecTypeValues.Replaced && orderStatus == OrdStatusValues.New
        ? REPLACED_STATUS
        : orderStatus;
  }

  /** FIX 4.2 describes a status report and a bust by the order's status. */
  static char convertExecType(char execType, char orderStatus) {
    return switch (execType) {
      case ExecTypeValues.OrderStatus, ExecTypeValues.TradeCancel -> orderStatus;
      case ExecTypeValues.Trade ->
          orderStatus == OrdStatusValues.Filled ? orderStatus : OrdStatusValues.PartiallyFilled;
      default -> execType;
    };
  }
}
