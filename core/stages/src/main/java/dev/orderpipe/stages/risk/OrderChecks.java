package dev.orderpipe.stages.risk;

import dev.orderpipe.protocol.OrderValues;
import dev.orderpipe.protocol.Prices;
import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.AccountStatus;
import dev.orderpipe.protocol.record.InstrumentStatus;
import dev.orderpipe.protocol.record.Side;

/**
 * The checks 3 to 17 of {@code docs/reference/trading.md}, which an order and a replace share. The
 * account is selected in {@link Accounts} and the symbol in {@link Instruments}. Only {@link
 * #countOrder} changes the state.
 */
final class OrderChecks {
  private static final long BASIS_POINTS_PER_UNIT = 10_000;

  private final Accounts accounts;
  private final Instruments instruments;
  private final Controls controls;
  private final Clients clients;
  private final DuplicateWindows duplicates;
  private final Setting listedCount;
  private long nowMicros;
  private int sessionId;

  // The results of checkControls.
  private long unitValue;
  private long value;
  private boolean hasClientRow;
  private boolean hasDuplicateLimit;

  OrderChecks(RiskState state) {
    accounts = state.accounts;
    instruments = state.instruments;
    controls = state.controls;
    clients = state.clients;
    duplicates = state.duplicates;
    listedCount = state.settings.listedCount;
  }

  void setTime(long nowMicros) {
    this.nowMicros = nowMicros;
  }

  void setSessionId(int sessionId) {
    this.sessionId = sessionId;
  }

  /**
   * Makes the checks of docs/reference/trading.md through number 14. The request's price is 0 for a
   * market order.
   */
  Reason checkControls(PlannedRequest request, int sideCode, boolean isCovering) {
    if (!accounts.isActive() && !isAllowedByStatus(sideCode, isCovering)) {
      return accounts.getStatus() == AccountStatus.CLOSED
          ? Reason.ACCOUNT_CLOSED
          : Reason.CLOSING_ONLY;
    }
    hasClientRow = clients.selectClient(request.getClientHash());
    boolean hasLimits = !controls.isEmpty();
    if ((hasClientRow && clients.isKilled())
        || (hasLimits && controls.selectAccount(request.getAccount(), sessionId))) {
      return Reason.KILL_SWITCH;
    }
    unitValue = request.getPriceOrAmount();
    if (!instruments.isAbsent() || listedCount.get() > 0 || unitValue == 0 || accounts.isCash()) {
      Reason reason = checkInstrument(request, sideCode);
      if (reason != Reason.OK) {
        return reason;
      }
    }
    value = OrderValues.multiplyUp(request.getQuantity(), unitValue);
    if (value == OrderValues.OVERFLOW) {
      return Reason.OVERFLOW;
    }
    hasDuplicateLimit = false;
    return hasLimits || hasClientRow ? checkLimits(request, sideCode) : Reason.OK;
  }

  /** Returns the price at which the checked order is valued, times the multiplier. */
  long getUnitValue() {
    return unitValue;
  }

  /** Returns the value of the checked order's whole quantity. */
  long getValue() {
    return value;
  }

  /** Makes the checks 16 and 17. {@code addedValue} may be negative. */
  Reason checkExposure(long addedValue) {
    if (addedValue <= 0) {
      return Reason.OK;
    }
    if (!accounts.isAvailable(addedValue)) {
      return Reason.INSUFFICIENT_FUNDS;
    }
    Reason reason = controls.isEmpty() ? Reason.OK : controls.checkExposure(addedValue);
    return reason == Reason.OK && !accounts.canAddToExposure(addedValue) ? Reason.OVERFLOW : reason;
  }

  /** Counts the checked order, which is accepted, in its windows. */
  void countOrder() {
    if (hasDuplicateLimit) {
      duplicates.countOrder(nowMicros);
    }
    if (hasClientRow) {
      clients.countOrder(nowMicros);
    }
  }

  private boolean isAllowedByStatus(int sideCode, boolean isCovering) {
    return accounts.getStatus() == AccountStatus.CLOSING_ONLY
        && (isCovering || sideCode == Side.SELL.value());
  }

  private Reason checkInstrument(PlannedRequest request, int sideCode) {
    Instruments symbol = instruments;
    if (!symbol.isListed() && listedCount.get() > 0) {
      return Reason.UNKNOWN_SYMBOL;
    }
    InstrumentStatus status = symbol.getStatus();
    if (status != InstrumentStatus.ACTIVE) {
      return status == InstrumentStatus.HALTED ? Reason.HALTED_SYMBOL : Reason.RESTRICTED_SYMBOL;
    }
    if (sideCode == Side.SELL_SHORT.value()
        && !symbol.isShortable()
        && (symbol.isListed() || accounts.isCash())) {
      return Reason.NOT_SHORTABLE;
    }
    if (sideCode == Side.SELL_SHORT.value() && accounts.isCash() && symbol.getPrice() == 0) {
      return Reason.NO_REFERENCE_PRICE;
    }
    Reason reason = unitValue == 0 ? valueMarketOrder() : valueLimitOrder(sideCode);
    if (reason != Reason.OK) {
      return reason;
    }
    if (unitValue != Decimals.INVALID && symbol.getMultiplier() != 1) {
      unitValue = Decimals.multiplyPrice(unitValue, symbol.getMultiplier());
    }
    boolean fitsPosition =
        !accounts.isCash() || Quantities.toMillionths(request.getQuantity()) >= 0;
    return unitValue != Decimals.INVALID && fitsPosition ? Reason.OK : Reason.OVERFLOW;
  }

  private Reason valueMarketOrder() {
    if (!instruments.hasFreshPrice(nowMicros, controls.getMaxPriceAgeMicros())) {
      return Reason.NO_REFERENCE_PRICE;
    }
    long collar = controls.getCollarBasisPoints();
    long factorMillionths =
        (BASIS_POINTS_PER_UNIT + collar) * (Decimals.MILLIONTHS_PER_SHARE / BASIS_POINTS_PER_UNIT);
    unitValue =
        Decimals.multiplyPrice(instruments.getPrice(), Quantities.fromMillionths(factorMillionths));
    return collar == 0 ? Reason.COLLAR_REQUIRED : Reason.OK;
  }

  private Reason valueLimitOrder(int sideCode) {
    long limit = unitValue;
    long reference = instruments.getPrice();
    if (!OpenOrders.isBuy(sideCode) && Prices.compare(reference, limit) > 0) {
      unitValue = reference;
    }
    long collar = controls.getCollarBasisPoints();
    return reference == 0 || collar == 0 || isWithinCollar(limit, reference, collar)
        ? Reason.OK
        : Reason.PRICE_COLLAR;
  }

  private Reason checkLimits(PlannedRequest request, int sideCode) {
    long maxQuantity = controls.getMaxQuantity();
    if (maxQuantity != 0 && Quantities.compare(request.getQuantity(), maxQuantity) > 0) {
      return Reason.QUANTITY_LIMIT;
    }
    long maxValue = controls.getMaxValue();
    if (maxValue != 0 && value > maxValue) {
      return Reason.VALUE_LIMIT;
    }
    long maxDuplicates = controls.getMaxDuplicates();
    hasDuplicateLimit = maxDuplicates != 0;
    if (hasDuplicateLimit && countDuplicates(request, sideCode) >= maxDuplicates) {
      return Reason.DUPLICATE_ORDER;
    }
    return hasClientRow && clients.isThrottled(nowMicros) ? Reason.THROTTLED : Reason.OK;
  }

  private long countDuplicates(PlannedRequest request, int sideCode) {
    long valueHash =
        request.valueHash != 0
            ? request.valueHash
            : DuplicateWindows.hashValues(request, instruments.getRowKey(), sideCode);
    return duplicates.selectWindow(request.getAccount(), valueHash, nowMicros);
  }

  private static boolean isWithinCollar(long limit, long reference, long collar) {
    // A collar has 15 bits, so these products fit.
    return (limit | reference) >>> (Long.SIZE - Short.SIZE) == 0
        ? Math.abs(limit - reference) * BASIS_POINTS_PER_UNIT <= reference * collar
        : isLargePriceWithinCollar(limit, reference, collar);
  }

  /** Handles prices whose products overflow, and fractional prices. */
  private static boolean isLargePriceWithinCollar(long limit, long reference, long collar) {
    if ((limit | reference) < 0) {
      // A price whose millionths do not fit is far from any fractional one.
      limit = Prices.toMillionths(limit);
      reference = Prices.toMillionths(reference);
    }
    // The distance is an integer, so rounding the bound down is exact. An overflow is -1.
    return (limit | reference) >= 0
        && Long.compareUnsigned(
                Math.abs(limit - reference),
                Decimals.scaleDown(reference, collar, BASIS_POINTS_PER_UNIT))
            <= 0;
  }
}
