package dev.orderpipe.gateway.fix.order;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.BusinessRejectReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.CxlRejReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.MassCancelRejectReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdRejReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdStatusValues;
import dev.orderpipe.gateway.auth.PermissionException;

/** Maps the pipeline's reasons and statuses to FIX codes. Text(58) has the exact reason. */
final class FixCodes {
  private FixCodes() {}

  /** Returns the OrdStatus(39) of a rejection or a status report. */
  static char getOrderStatus(FixAnswer answer) {
    if (answer.isOrderExpired) {
      return OrdStatusValues.DoneForDay;
    }
    if (answer.order == null) {
      return answer.isStatusUnknown ? OrdStatusValues.PendingNew : OrdStatusValues.Rejected;
    }
    return switch (answer.order.status()) {
      case OPEN -> OrdStatusValues.New;
      case PARTIALLY_FILLED -> OrdStatusValues.PartiallyFilled;
      case FILLED -> OrdStatusValues.Filled;
      case CANCELLED -> OrdStatusValues.Canceled;
      case REJECTED -> OrdStatusValues.Rejected;
      case CLOSED -> OrdStatusValues.DoneForDay;
      case PENDING_CANCEL -> OrdStatusValues.PendingCancel;
      case PENDING_REPLACE -> OrdStatusValues.PendingReplace;
    };
  }

  static int getOrderRejectReason(FixAnswer answer) {
    if (answer.error != null) {
      return answer.error instanceof UnsupportedFieldException
          ? OrdRejReasonValues.UnsupportedOrderCharacteristic
          : OrdRejReasonValues.Other;
    }
    return switch (answer.reason) {
      case INSUFFICIENT_FUNDS, OVERFLOW, QUANTITY_LIMIT, VALUE_LIMIT, TOO_MANY_OPEN_ORDERS ->
          OrdRejReasonValues.OrderExceedsLimit;
      case UNKNOWN_ACCOUNT -> OrdRejReasonValues.UnknownAccount;
      case ID_CONFLICT, ID_IN_USE, POSSIBLE_DUPLICATE -> OrdRejReasonValues.DuplicateOrder;
      case DAY_CLOSED -> OrdRejReasonValues.TooLateToEnter;
      default -> OrdRejReasonValues.Other;
    };
  }

  static int getCancelRejectReason(FixAnswer answer) {
    return switch (answer.reason) {
      case UNKNOWN_ORDER ->
          switch (getOrderStatus(answer)) {
            case OrdStatusValues.Filled, OrdStatusValues.Canceled, OrdStatusValues.DoneForDay ->
                CxlRejReasonValues.TooLateToCancel;
            default -> CxlRejReasonValues.UnknownOrder;
          };
      case ID_CONFLICT, POSSIBLE_DUPLICATE -> CxlRejReasonValues.DuplicateClOrdID;
      default -> CxlRejReasonValues.Other;
    };
  }

  /** Returns no code for "other": 99 does not fit the field's type, and dictionaries reject it. */
  static String getMassCancelRejectReason(FixAnswer answer) {
    return answer.error instanceof UnsupportedFieldException
        ? MassCancelRejectReasonValues.MassCancelNotSupported
        : "";
  }

  static int getBusinessRejectReason(FixAnswer answer) {
    if (answer.pendingText != null && !answer.isInconclusive) {
      return BusinessRejectReasonValues.ApplicationNotAvailable;
    }
    return answer.error instanceof PermissionException
        ? BusinessRejectReasonValues.NotAuthorized
        : BusinessRejectReasonValues.Other;
  }
}
