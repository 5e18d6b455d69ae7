package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.risk.OrderRows.CLAIMS_POSITION;
import static dev.orderpipe.stages.risk.OrderRows.IS_CANCEL_PENDING;
import static dev.orderpipe.stages.risk.OrderRows.IS_CASH;
import static dev.orderpipe.stages.risk.OrderRows.IS_IOC;
import static dev.orderpipe.stages.risk.OrderRows.IS_MARKET;
import static dev.orderpipe.stages.risk.OrderRows.IS_NOTIONAL;
import static dev.orderpipe.stages.risk.OrderRows.IS_REPLACE_PENDING;
import static dev.orderpipe.stages.risk.OrderRows.WAS_CHANGED;
import static dev.orderpipe.stages.table.LongTable.ABSENT;

import dev.orderpipe.protocol.OrderValues;
import dev.orderpipe.protocol.Prices;
import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.CancelDecisions;
import dev.orderpipe.protocol.record.ForwardedRequest;
import dev.orderpipe.protocol.record.RequestVariants;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.protocol.record.StageOutputs;
import dev.orderpipe.protocol.record.TimeInForce;

/**
 * Decides the orders, cancels and replaces of the account that is selected in {@link Accounts}; see
 * {@code docs/reference/trading.md}.
 */
final class OrderRules {
  private final Setting maxOpenOrders;
  private final Accounts accounts;
  private final OpenOrders orders;
  private final Instruments instruments;
  private final Positions position;
  private final Replaces replaces;
  private final Controls controls;
  private final OrderExpiry expiry;
  private final OrderChecks checks;

  OrderRules(RiskState state, OrderChecks checks) {
    maxOpenOrders = state.settings.maxOpenOrders;
    accounts = state.accounts;
    orders = state.orders;
    instruments = state.instruments;
    position = state.createPositionCursor();
    replaces = state.replaces;
    controls = state.controls;
    expiry = state.expiry;
    this.checks = checks;
  }

  Reason decideOrder(PlannedRequest order) {
    if (orders.isNameInUse(order)) {
      return Reason.ID_IN_USE;
    }
    instruments.selectSymbol(order);
    return accounts.isCash() ? decideCashOrder(order) : decideCreditOrder(order);
  }

  /** Appends the decision, which describes the order unless the request implies all of that. */
  void decideCancel(PlannedRequest cancel, BatchWriter output) {
    OpenOrders order = orders;
    Reason reason = selectNamedOrder(cancel);
    if (reason == Reason.OK && controls.requiresConfirmation()) {
      reason = order.hasFlag(IS_CANCEL_PENDING) ? Reason.ORDER_PENDING : Reason.PENDING;
    }
    if (reason == Reason.PENDING) {
      appendAcceptance(reason, cancel, order.getOpenQuantity(), order.getLimitPrice(), output);
      order.setFlag(IS_CANCEL_PENDING | WAS_CHANGED, true);
    } else if (reason == Reason.OK && !isImpliedBy(cancel)) {
      appendAcceptance(reason, cancel, 0, order.getLimitPrice(), output);
    } else {
      StageOutputs.appendDecision(output, reason, /* isOrder= */ false, cancel.isPermanent());
    }
    if (reason == Reason.OK) {
      order.cancelOrder(cancel.sequence);
    }
  }

  /** Like {@link #decideCancel}. */
  void decideReplace(PlannedRequest replace, BatchWriter output) {
    Reason reason =
        orders.selectOrder(replace.getOwnKeyHigh(), replace.getOwnKeyLow(), replace.sequence)
            ? Reason.ID_IN_USE
            : selectNamedOrder(replace);
    if (reason == Reason.OK) {
      reason = addPendingReplace(replace);
    }
    if (reason != Reason.OK) {
      StageOutputs.appendDecision(output, reason, /* isOrder= */ false, replace.isPermanent());
    } else if (controls.requiresConfirmation()) {
      appendAcceptance(
          Reason.PENDING, replace, orders.getOpenQuantity(), orders.getLimitPrice(), output);
    } else {
      appendAcceptance(
          reason, replace, orders.getPendingQuantity(), orders.getPendingPrice(), output);
      orders.resolveReplace(/* isAccepted= */ true, replace.sequence);
    }
  }

  Reason decideMassCancel(long sequence) {
    boolean isRecall = controls.requiresConfirmation();
    orders.endAccountOrders(sequence, isRecall);
    return isRecall && accounts.getOpenOrderCount() > 0 ? Reason.PENDING : Reason.OK;
  }

  private Reason decideCreditOrder(PlannedRequest order) {
    OrderChecks rules = checks;
    Reason reason = rules.checkControls(order, order.getSideCode(), /* isCovering= */ false);
    if (reason == Reason.OK) {
      reason = rules.checkExposure(rules.getValue());
    }
    if (reason != Reason.OK) {
      return reason;
    }
    if (orders.getCount() >= maxOpenOrders.get()
        || (order.getSymbolLength() > Long.BYTES && !instruments.hasRoom(false))) {
      return Reason.TOO_MANY_OPEN_ORDERS;
    }
    return addOrder(order, 0, instruments.acquireCode(), rules.getUnitValue());
  }

  private Reason decideCashOrder(PlannedRequest order) {
    int sideCode = order.getSideCode();
    long millionths = Quantities.toMillionths(order.getQuantity());
    boolean isCovering = OpenOrders.isBuy(sideCode) && selectCoveredPosition(millionths);
    boolean isShort = isCovering || sideCode == Side.SELL_SHORT.value();
    boolean claimsPosition = isCovering || sideCode == Side.SELL.value();
    Reason reason = checks.checkControls(order, sideCode, isCovering);
    if (reason != Reason.OK) {
      return reason;
    }
    if (!isCovering) {
      position.selectPosition(isShort, order.positionRow);
    }
    long unitValue = claimsPosition ? computeClaimingUnitValue() : checks.getUnitValue();
    reason = checkIncrease(claimsPosition ? millionths : 0, order.getQuantity(), unitValue, 0);
    if (reason != Reason.OK) {
      return reason;
    }
    if (orders.getCount() >= maxOpenOrders.get()) {
      return Reason.TOO_MANY_OPEN_ORDERS;
    }
    if (!position.hasRoom(/* mayUseReserve= */ false)) {
      return Reason.TOO_MANY_POSITIONS;
    }
    position.ensureRow(isShort);
    int flags = IS_CASH | (claimsPosition ? CLAIMS_POSITION : 0);
    return addOrder(order, flags, position.getRow(), unitValue);
  }

  private boolean selectCoveredPosition(long millionths) {
    return position.selectShortPosition(ABSENT)
        && millionths > 0
        && millionths <= position.getUnclaimedQuantity();
  }

  /** Returns what a sell or a covering buy of the selected position reserves per share. */
  private long computeClaimingUnitValue() {
    if (!position.isShort()) {
      return 0;
    }
    long credit =
        position.getQuantity() == 0
            ? 0
            : position.computeCollateralShare(
                Decimals.MILLIONTHS_PER_SHARE * Decimals.MILLIONTHS_PER_MONEY_UNIT);
    if (credit < 0) {
      // It exceeds every price whose millionths fit.
      return Prices.toMillionths(checks.getUnitValue()) >= 0 ? 0 : Decimals.INVALID;
    }
    return Decimals.subtractPrices(checks.getUnitValue(), Prices.fromMillionths(credit));
  }

  /** Makes the checks 15 to 17 of a version that follows one with {@code reservedValue}. */
  private Reason checkIncrease(long addedClaim, long quantity, long unitValue, long reservedValue) {
    if (unitValue == Decimals.INVALID) {
      return Reason.OVERFLOW;
    }
    if (addedClaim > 0 && addedClaim > position.getUnclaimedQuantity()) {
      return Reason.INSUFFICIENT_POSITION;
    }
    return checks.checkExposure(OrderValues.multiplyUp(quantity, unitValue) - reservedValue);
  }

  /** {@code symbol} is from {@link Instruments#acquireCode}, or with {@code IS_CASH} a position. */
  private Reason addOrder(PlannedRequest order, int flags, long symbol, long unitValue) {
    boolean isGtc = false;
    if (order.getVariant() != 0) {
      TimeInForce timeInForce = RequestVariants.getTimeInForce(order.getVariant());
      isGtc = timeInForce == TimeInForce.GTC;
      flags |= timeInForce == TimeInForce.IOC ? IS_IOC : 0;
      flags |= RequestVariants.isMarket(order.getVariant()) ? IS_MARKET : 0;
    }
    int day = order.getEpochDay();
    OpenOrders rows = orders;
    rows.insertRow(
        order.keyHash,
        OrderRows.toRowKey(order.getKeyHigh()),
        OrderRows.toSecondKey(accounts.getRow(), order.getKeyLow()),
        OrderRows.encodeAttributes(day, order.getSideCode(), expiry.selectLifetime(day, isGtc))
            | flags,
        order.sequence,
        symbol,
        unitValue,
        order.getQuantity(),
        order.getPriceOrAmount(),
        order.getClientHash());
    rows.openInsertedOrder();
    checks.countOrder();
    return Reason.OK;
  }

  private Reason addPendingReplace(PlannedRequest replace) {
    OpenOrders order = orders;
    if (order.hasFlag(IS_NOTIONAL) || order.getFilledQuantity() == FillTotals.UNKNOWN) {
      return Reason.ORDER_MISMATCH;
    }
    if (order.hasFlag(IS_CANCEL_PENDING | IS_REPLACE_PENDING) || order.isRecalled()) {
      return Reason.ORDER_PENDING;
    }
    order.selectSymbol();
    position.selectRow(order.getPositionRow());
    boolean claimsPosition = order.hasFlag(CLAIMS_POSITION);
    boolean isCovering = claimsPosition && position.isShort();
    Reason reason = checks.checkControls(replace, order.getSideCode(), isCovering);
    if (reason != Reason.OK) {
      return reason;
    }
    long quantity = Decimals.subtractQuantities(replace.getQuantity(), order.getFilledQuantity());
    if (quantity == Decimals.INVALID) {
      return Reason.OVERFLOW;
    }
    long unitValue = claimsPosition ? computeClaimingUnitValue() : checks.getUnitValue();
    long addedClaim = order.computeClaim(quantity, 0) - order.computeClaim();
    reason = checkIncrease(addedClaim, quantity, unitValue, order.computeReservedValue());
    if (reason != Reason.OK) {
      return reason;
    }
    if (!replaces.hasRoom()) {
      return Reason.TOO_MANY_OPEN_ORDERS;
    }
    order.addPendingReplace(replace, quantity, unitValue);
    checks.countOrder();
    return Reason.OK;
  }

  private Reason selectNamedOrder(PlannedRequest request) {
    OpenOrders order = orders;
    if (!order.selectOrder(request) || !matchesNameDay(request, order.getNameDay())) {
      return Reason.UNKNOWN_ORDER;
    }
    return order.matchesRequest(request) ? Reason.OK : Reason.ORDER_MISMATCH;
  }

  private static boolean matchesNameDay(PlannedRequest request, int nameDay) {
    int day = request.getEpochDay();
    return request.isOrderDay()
        ? nameDay == (day == TradingDays.UNDATED_ORDER_EPOCH_DAY ? TradingDays.NONE : day)
        : day == 0 || day >= nameDay;
  }

  /** See {@link CancelDecisions}. */
  private boolean isImpliedBy(PlannedRequest cancel) {
    OpenOrders order = orders;
    return order.isUnchanged()
        && order.getEpochDay() == cancel.getEpochDay()
        && !cancel.isOrderDay();
  }

  private void appendAcceptance(
      Reason reason, PlannedRequest request, long openQuantity, long price, BatchWriter output) {
    boolean isNotional = orders.hasFlag(IS_NOTIONAL);
    CancelDecisions.appendAcceptance(
        output,
        StageOutputs.encodeDecision(
            reason, request.type == ForwardedRequest.REPLACE_CODE, request.isPermanent()),
        orders.getEpochDay(),
        orders.isNamedByReplace(),
        orders.isUnchanged(),
        FillTotals.reportQuantity(orders.getFilledQuantity(), orders.getFilledValue()),
        orders.getFilledValue(),
        isNotional ? 0 : openQuantity,
        isNotional ? 0 : price);
  }
}
