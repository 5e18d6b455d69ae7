package dev.orderpipe.gateway.fix.order;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.BusinessRejectReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.CxlRejReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.MassCancelRejectReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdRejReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdStatusValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SideValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.TimeInForceValues;
import dev.orderpipe.gateway.auth.PermissionException;
import dev.orderpipe.protocol.OrderStatus;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.protocol.record.TimeInForce;
import org.jspecify.annotations.Nullable;

/** Maps the pipeline's reasons and statuses to FIX codes. Text(58) has the exact reason. */
final class FixCodes {
  private FixCodes() {}

  /** Returns {@code NULL_VAL} for a Side(54) that the pipeline lacks. */
  static Side findSide(char code) {
    return switch (code) {
      case SideValues.Buy -> Side.BUY;
      case SideValues.Sell -> Side.SELL;
      case SideValues.SellShort -> Side.SELL_SHORT;
      default -> Side.NULL_VAL;
    };
  }

  static char getSideCode(Side side) {
    return switch (side) {
      case BUY -> SideValues.Buy;
      case SELL -> SideValues.Sell;
      case SELL_SHORT -> SideValues.SellShort;
      case NULL_VAL -> SideValues.Undisclosed;
    };
  }

  static char getTimeInForceCode(TimeInForce timeInForce) {
    return switch (timeInForce) {
      case DAY -> TimeInForceValues.Day;
      case GTC -> TimeInForceValues.GoodTillCancel;
      case IOC -> TimeInForceValues.ImmediateOrCancel;
    };
  }

  /** Returns the OrdStatus(39) of the order that a status query has found, or not found. */
  static char getOrderStatus(FixAnswer answer) {
    if (answer.isOrderExpired) {
      return OrdStatusValues.DoneForDay;
    }
    if (answer.order == null) {
      return answer.isStatusUnknown ? OrdStatusValues.PendingNew : OrdStatusValues.Rejected;
    }
    return getOrderStatus(answer.order.status());
  }

  static char getOrderStatus(OrderStatus status) {
    return switch (status) {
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

  /** Returns the OrdStatus(39) after a replace has taken effect. */
  static char getReplacedStatus(FixAnswer answer) {
    if (answer.openQuantity == 0) {
      return OrdStatusValues.Filled;
    }
    return answer.filledQuantity == 0 ? OrdStatusValues.New : OrdStatusValues.PartiallyFilled;
  }

  static int getOrderRejectReason(FixAnswer answer) {
    if (answer.error != null) {
      return answer.error instanceof UnsupportedFieldException
          ? OrdRejReasonValues.UnsupportedOrderCharacteristic
          : OrdRejReasonValues.Other;
    }
    return getOrderRejectReason(answer.reason);
  }

  static int getOrderRejectReason(Reason reason) {
    return switch (reason) {
      case INSUFFICIENT_FUNDS,
          OVERFLOW,
          QUANTITY_LIMIT,
          VALUE_LIMIT,
          TOO_MANY_OPEN_ORDERS,
          TOO_MANY_POSITIONS,
          INSUFFICIENT_POSITION,
          GROUP_LIMIT,
          FIRM_LIMIT,
          PRICE_COLLAR,
          THROTTLED ->
          OrdRejReasonValues.OrderExceedsLimit;
      case UNKNOWN_SYMBOL -> OrdRejReasonValues.UnknownSymbol;
      case HALTED_SYMBOL -> OrdRejReasonValues.ExchangeClosed;
      case UNKNOWN_ACCOUNT -> OrdRejReasonValues.UnknownAccount;
      case ID_CONFLICT, ID_IN_USE, POSSIBLE_DUPLICATE, DUPLICATE_ORDER ->
          OrdRejReasonValues.DuplicateOrder;
      case DAY_CLOSED -> OrdRejReasonValues.TooLateToEnter;
      case REQUEST_EXPIRED -> OrdRejReasonValues.StaleOrder;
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
      case ORDER_PENDING -> CxlRejReasonValues.OrderAlreadyInPendingStatus;
      case ID_CONFLICT, ID_IN_USE, POSSIBLE_DUPLICATE -> CxlRejReasonValues.DuplicateClOrdID;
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
    return getBusinessRejectReason(answer.error);
  }

  static int getBusinessRejectReason(@Nullable RuntimeException error) {
    return error instanceof PermissionException
        ? BusinessRejectReasonValues.NotAuthorized
        : BusinessRejectReasonValues.Other;
  }
}
