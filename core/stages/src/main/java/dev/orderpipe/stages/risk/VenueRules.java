package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.risk.OrderRows.IS_CANCEL_PENDING;
import static dev.orderpipe.stages.risk.OrderRows.IS_NOTIONAL;
import static dev.orderpipe.stages.risk.OrderRows.IS_REPLACE_PENDING;
import static dev.orderpipe.stages.risk.OrderRows.WAS_CHANGED;
import static dev.orderpipe.stages.table.LongTable.ABSENT;

import dev.orderpipe.protocol.OrderValues;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.ForwardedRequest;
import dev.orderpipe.protocol.record.RejectSubject;

/** Applies the venue events of the account that is selected in {@link Accounts}. */
final class VenueRules {
  private final Accounts accounts;
  private final OpenOrders orders;
  private final Instruments instruments;
  private final FillTotals fills;
  private final Replaces replaces;
  private final FormerNames formerNames;
  private final Positions position;
  private final Trade trade;

  VenueRules(RiskState state) {
    accounts = state.accounts;
    orders = state.orders;
    instruments = state.instruments;
    fills = state.fills;
    replaces = state.replaces;
    formerNames = state.formerNames;
    position = state.createPositionCursor();
    trade = new Trade(state);
  }

  Reason decideEvent(PlannedRequest event) {
    int type = event.type;
    long sequence = event.sequence;
    boolean isOpen =
        (orders.selectOrder(event) && event.getEpochDay() == orders.getNameDay())
            || selectOrderByFormerName(event);
    if (type == ForwardedRequest.FILL_CODE || type == ForwardedRequest.BUST_CODE) {
      boolean isFill = type == ForwardedRequest.FILL_CODE;
      if (!isOpen || !orders.matchesRequest(event)) {
        return decideWithoutOrder(event, isFill, /* namesOpenOrder= */ isOpen);
      }
      orders.selectSymbol();
      trade.beginPlan(event, orders.getPositionRow());
      return isFill ? decideFill(event, sequence) : decideBust(event);
    }
    if (!isOpen) {
      return Reason.UNKNOWN_ORDER;
    }
    if (type == ForwardedRequest.VENUE_CANCEL_CODE) {
      orders.cancelOrder(sequence);
    } else if (type == ForwardedRequest.VENUE_REJECT_CODE) {
      applyReject(RejectSubject.get(event.getVariant()), sequence);
    } else if (orders.isNamedByPendingReplace()) {
      orders.resolveReplace(/* isAccepted= */ true, sequence);
    }
    return Reason.OK;
  }

  /** An answer to a superseded or dropped replace must not affect the order's later versions. */
  private boolean selectOrderByFormerName(PlannedRequest event) {
    return event.type != ForwardedRequest.VENUE_REPLACE_CODE
        && event.type != ForwardedRequest.VENUE_REJECT_CODE
        && formerNames.selectName(
            OrderRows.toRowKey(event.getKeyHigh()), event.getKeyLow(), event.getEpochDay())
        && orders.selectOrder(
            formerNames.getOrderRowKey(), formerNames.getOrderKeyLow(), event.sequence)
        && orders.getNameDay() == formerNames.getOrderEpochDay();
  }

  private void applyReject(RejectSubject namedSubject, long sequence) {
    boolean mayBeLive =
        orders.hasFlag(IS_CANCEL_PENDING)
            || orders.isRecalled()
            || orders.getFilledQuantity() != 0
            || orders.getReplaceRow() != ABSENT;
    RejectSubject subject = namedSubject.resolve(orders.isNamedByPendingReplace(), mayBeLive);
    if (subject == RejectSubject.ORDER) {
      orders.cancelOrder(sequence);
    } else if (subject == RejectSubject.CANCEL) {
      orders.setFlag(IS_CANCEL_PENDING, false);
    } else if (orders.isNamedByPendingReplace()) {
      orders.resolveReplace(/* isAccepted= */ false, sequence);
    }
  }

  private Reason decideFill(PlannedRequest fill, long sequence) {
    OpenOrders order = orders;
    boolean isNotional = order.hasFlag(IS_NOTIONAL);
    long quantity = fill.getQuantity();
    long consumed =
        isNotional
            ? OrderValues.multiplyUp(quantity, fill.getPriceOrAmount()) & Long.MAX_VALUE
            : quantity;
    long openQuantity = order.getOpenQuantity();
    long pendingQuantity = order.getPendingQuantity();
    long excess =
        Decimals.subtractQuantities(
            consumed, Decimals.selectLargerQuantity(openQuantity, pendingQuantity));
    long newOpen = Decimals.subtractQuantities(openQuantity, consumed);
    long newPending = Decimals.subtractQuantities(pendingQuantity, consumed);
    if (excess == Decimals.INVALID
        || newOpen == Decimals.INVALID
        || newPending == Decimals.INVALID) {
      return Reason.OVERFLOW;
    }
    long releasedValue =
        order.computeReservedValue() - order.computeReservedValue(newOpen, newPending);
    long releasedClaim = order.computeClaim() - order.computeClaim(newOpen, newPending);
    trade.planFill(fill, order.getSideCode(), excess, releasedValue, releasedClaim);
    Reason reason = trade.checkPlan(-releasedValue);
    if (reason != Reason.OK) {
      return reason;
    }
    order.setOpenQuantities(newOpen, newPending);
    order.setFillTotals(
        FillTotals.addQuantity(order.getFilledQuantity(), quantity),
        FillTotals.addValue(order.getFilledValue(), fill));
    trade.applyPlan();
    // A fill above a notional order's value may have a better price, and leave shares open.
    if (!isNotional || excess == 0) {
      order.closeIfFilled(sequence);
    }
    return excess == 0 || isNotional ? Reason.OK : Reason.OVERFILL;
  }

  private Reason decideBust(PlannedRequest bust) {
    OpenOrders order = orders;
    long reopened =
        order.hasFlag(IS_NOTIONAL)
            ? 0
            : Decimals.selectSmallerQuantity(bust.getQuantity(), order.getFilledQuantity());
    long newOpen = reopenQuantity(order.getOpenQuantity(), reopened);
    long newPending =
        order.hasFlag(IS_REPLACE_PENDING)
            ? reopenQuantity(order.getPendingQuantity(), reopened)
            : 0;
    if (newOpen == Decimals.INVALID || newPending == Decimals.INVALID) {
      return Reason.OVERFLOW;
    }
    long reservedValue = order.computeReservedValue(newOpen, newPending);
    long claim = order.computeClaim(newOpen, newPending);
    position.selectRow(order.getPositionRow());
    if ((reservedValue | Decimals.addMillionths(position.getClaim() - order.computeClaim(), claim))
        < 0) {
      return Reason.OVERFLOW;
    }
    trade.planBust(bust, order.getSideCode());
    long reservedDifference = reservedValue - order.computeReservedValue();
    Reason reason = trade.checkPlan(reservedDifference);
    if (reason == Reason.OK) {
      // The release precedes the new reservation, so that no sum overflows in between.
      trade.applyPlan();
      order.setOpenQuantities(newOpen, newPending);
      order.setFlag(WAS_CHANGED, true);
      order.setFillTotals(
          FillTotals.subtractQuantity(order.getFilledQuantity(), bust.getQuantity()),
          FillTotals.subtractValue(order.getFilledValue(), bust));
    }
    return reason;
  }

  /**
   * Returns a version's open quantity after a bust. Fills may have exceeded the smaller version.
   */
  private long reopenQuantity(long openQuantity, long bustedQuantity) {
    if (openQuantity != 0 || !orders.hasFlag(IS_REPLACE_PENDING)) {
      return Decimals.addQuantities(openQuantity, bustedQuantity);
    }
    long filledQuantity = Decimals.subtractQuantities(orders.getFilledQuantity(), bustedQuantity);
    long quantity = replaces.selectRow(orders.getReplaceRow()).getSmallerQuantity();
    return filledQuantity == Decimals.INVALID || quantity == Decimals.INVALID
        ? Decimals.INVALID
        : Decimals.subtractQuantities(quantity, filledQuantity);
  }

  private Reason decideWithoutOrder(PlannedRequest event, boolean isFill, boolean namesOpenOrder) {
    int sideCode = event.getSideCode();
    if (accounts.isCash() && (sideCode == 0 || event.getSymbolLength() == 0)) {
      return Reason.SYMBOL_REQUIRED;
    }
    instruments.selectSymbol(event);
    trade.beginPlan(event, ABSENT);
    if (isFill) {
      trade.planFill(event, sideCode, event.getQuantity(), 0, 0);
    } else {
      trade.planBust(event, sideCode);
    }
    Reason reason = trade.checkPlan(0);
    if (reason != Reason.OK) {
      return reason;
    }
    if (!accounts.ensureRow(event.getAccount())) {
      return Reason.TOO_MANY_ACCOUNTS;
    }
    trade.applyPlan();
    // The totals of an open order must not include an event that does not match it.
    if (!namesOpenOrder) {
      addToClosedTotals(event, isFill);
    }
    return isFill ? Reason.LATE_FILL : Reason.OK;
  }

  /** Follows an unsuccessful {@link #selectOrderByFormerName}. */
  private void addToClosedTotals(PlannedRequest event, boolean isFill) {
    FormerNames name = formerNames;
    if (name.isAbsent()) {
      fills.selectOrder(
          OrderRows.toRowKey(event.getKeyHigh()), event.getKeyLow(), event.getEpochDay());
    } else {
      fills.selectOrder(name.getOrderRowKey(), name.getOrderKeyLow(), name.getOrderEpochDay());
    }
    if (!fills.matchesInstrument(event)) {
      return;
    }
    if (isFill) {
      fills.addLateFill(event, event.sequence);
    } else {
      fills.subtractBust(event);
    }
  }
}
