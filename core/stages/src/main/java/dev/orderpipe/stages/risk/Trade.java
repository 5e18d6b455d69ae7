package dev.orderpipe.stages.risk;

import dev.orderpipe.protocol.OrderValues;
import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.stages.table.LongTable;

/**
 * Plans what a fill or a bust does to the selected account's money and positions, and then applies
 * it. The symbol is selected in {@link Instruments}. The table in {@code docs/reference/trading.md}
 * has the rules.
 */
final class Trade {
  private final Accounts accounts;
  private final Instruments instruments;
  private final Positions longPosition;
  private final Positions shortPosition;
  private final ShortFills shortFills;

  private long price;
  private boolean hasOverflow;
  private boolean isFill;

  // The planned differences. Those of positions are in millionths.
  private long balanceDifference;
  private long longDifference;
  private long shortDifference;

  /** In a cash account, that is the collateral. */
  private long filledExposureDifference;

  /** The millionths of its fill's row in {@link ShortFills} that a bust reverses. */
  private long reversedQuantity;

  Trade(RiskState state) {
    accounts = state.accounts;
    instruments = state.instruments;
    longPosition = state.createPositionCursor();
    shortPosition = state.createPositionCursor();
    shortFills = new ShortFills(state.tables.shortFills(), state.settings);
  }

  /** {@code positionRow} is that of the event's order, or {@link LongTable#ABSENT}. */
  void beginPlan(PlannedRequest event, int positionRow) {
    price = event.getPriceOrAmount();
    hasOverflow = false;
    reversedQuantity = 0;
    balanceDifference = 0;
    longDifference = 0;
    shortDifference = 0;
    filledExposureDifference = 0;
    if (accounts.isCash()) {
      longPosition.selectPosition(/* isShort= */ false, positionRow);
      shortPosition.selectPosition(/* isShort= */ true, positionRow);
    }
  }

  /**
   * @param excessQuantity the part of {@code quantity} that was not open
   * @param releasedValue what the order no longer reserves
   * @param releasedClaim what it no longer claims
   */
  void planFill(
      PlannedRequest fill,
      int sideCode,
      long excessQuantity,
      long releasedValue,
      long releasedClaim) {
    isFill = true;
    long quantity = fill.getQuantity();
    if (!accounts.isCash()) {
      filledExposureDifference = computeValue(quantity);
    } else if (OpenOrders.isBuy(sideCode)) {
      balanceDifference = -computeValue(quantity);
      planCover(toMillionths(quantity), shortPosition.getUnclaimedQuantity() + releasedClaim);
    } else if (sideCode == Side.SELL.value()) {
      balanceDifference = computeProceeds(quantity);
      planSale(toMillionths(quantity));
    } else {
      balanceDifference = computeProceeds(quantity);
      shortDifference = toMillionths(quantity);
      filledExposureDifference =
          addAmounts(addAmounts(balanceDifference, releasedValue), computeValue(excessQuantity));
    }
    if (shortDifference != 0) {
      shortFills.selectFill(fill, instruments.getRowKey(), OpenOrders.isBuy(sideCode));
    }
  }

  void planBust(PlannedRequest bust, int sideCode) {
    isFill = false;
    long quantity = bust.getQuantity();
    if (!accounts.isCash()) {
      filledExposureDifference = -Math.min(computeValue(quantity), accounts.getFilledExposure());
      return;
    }
    long millionths = toMillionths(quantity);
    shortFills.selectFill(bust, instruments.getRowKey(), OpenOrders.isBuy(sideCode));
    reversedQuantity = Math.min(millionths, shortFills.getMillionths());
    long reversedCollateral = shortFills.computeCollateralShare(reversedQuantity);
    if (OpenOrders.isBuy(sideCode)) {
      balanceDifference = computeValue(quantity);
      planSale(millionths - reversedQuantity);
      shortDifference += reversedQuantity;
      filledExposureDifference = addAmounts(filledExposureDifference, reversedCollateral);
      return;
    }
    balanceDifference = -computeProceeds(quantity);
    long shortQuantity = shortPosition.getQuantity();
    planCover(
        millionths,
        sideCode == Side.SELL.value() ? Math.min(reversedQuantity, shortQuantity) : shortQuantity);
    if (-shortDifference == reversedQuantity
        && reversedQuantity < shortQuantity
        && reversedCollateral <= shortPosition.getCollateral()) {
      filledExposureDifference = -reversedCollateral;
    }
  }

  /** {@code reservedDifference} is the change of what the event's order reserves. */
  Reason checkPlan(long reservedDifference) {
    long exposureDifference =
        (filledExposureDifference | reservedDifference) >= 0
            ? addAmounts(filledExposureDifference, reservedDifference)
            : filledExposureDifference + reservedDifference;
    if (hasOverflow
        || !accounts.canAddToBalance(balanceDifference)
        || !accounts.canAddToExposure(exposureDifference)
        || !canAdd(longPosition, longDifference)
        || !canAdd(shortPosition, shortDifference)) {
      return Reason.OVERFLOW;
    }
    return hasRoom(longPosition, longDifference) && hasRoom(shortPosition, shortDifference)
        ? Reason.OK
        : Reason.TOO_MANY_POSITIONS;
  }

  /** Requires that the account has a row. */
  void applyPlan() {
    if (!accounts.isCash()) {
      accounts.addToFilledExposure(filledExposureDifference);
      return;
    }
    accounts.setBalance(accounts.getBalance() + balanceDifference);
    // A row that is removed may take its symbol's row with it, so the new ones come first.
    if (longDifference > 0) {
      longPosition.ensureRow(/* isShort= */ false);
    }
    if (shortDifference > 0) {
      shortPosition.ensureRow(/* isShort= */ true);
    }
    if (longDifference != 0) {
      longPosition.addToPosition(longDifference, 0);
    }
    if (shortDifference != 0) {
      shortPosition.addToPosition(shortDifference, filledExposureDifference);
    }
    if (isFill && shortDifference != 0) {
      shortFills.addFill(Math.abs(shortDifference), Math.abs(filledExposureDifference));
    } else if (reversedQuantity != 0) {
      shortFills.subtractBust(reversedQuantity);
    }
  }

  private void planCover(long millionths, long maxCovered) {
    long covered = Math.min(millionths, Math.max(0, maxCovered));
    shortDifference = -covered;
    filledExposureDifference = -shortPosition.computeCollateralShare(covered);
    longDifference = millionths - covered;
  }

  private void planSale(long millionths) {
    longDifference = -Math.min(millionths, longPosition.getQuantity());
    shortDifference = millionths + longDifference;
    if (shortDifference > 0) {
      long value = computeValue(Quantities.fromMillionths(shortDifference));
      filledExposureDifference = addAmounts(value, value);
    }
  }

  private long computeValue(long quantity) {
    return checkResult(OrderValues.multiplyUp(quantity, price, instruments.getMultiplier()));
  }

  private long computeProceeds(long quantity) {
    return checkResult(OrderValues.multiplyDown(quantity, price, instruments.getMultiplier()));
  }

  private long toMillionths(long quantity) {
    return checkResult(Quantities.toMillionths(quantity));
  }

  private long addAmounts(long first, long second) {
    return checkResult(first + second);
  }

  /** Records an overflow, which is negative, and then returns 0. */
  private long checkResult(long result) {
    hasOverflow |= result < 0;
    return Math.max(0, result);
  }

  private static boolean canAdd(Positions position, long difference) {
    return difference <= 0 || difference <= Long.MAX_VALUE - position.getQuantity();
  }

  private static boolean hasRoom(Positions position, long difference) {
    return difference <= 0 || position.hasRoom(/* mayUseReserve= */ true);
  }
}
