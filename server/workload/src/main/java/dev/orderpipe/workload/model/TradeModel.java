package dev.orderpipe.workload.model;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.workload.RequestValues;
import dev.orderpipe.workload.model.ModelShortFills.Change;
import dev.orderpipe.workload.model.ModelShortFills.FillKey;

/** Fills, busts and loads of positions. One that overflows is undone. */
final class TradeModel {
  private static final ModelSymbol NO_SYMBOL = new ModelSymbol("", -1);

  private final ModelOrders orders;
  private final ModelControls controls;
  private final ModelShortFills shortFills = new ModelShortFills();
  private final ModelPosition savedPosition = new ModelPosition(NO_SYMBOL);

  /** Stands in for the position of a credit account. */
  private final ModelPosition noPosition = new ModelPosition(NO_SYMBOL);

  TradeModel(ModelOrders orders, ModelControls controls) {
    this.orders = orders;
    this.controls = controls;
  }

  void inheritFills(TradeModel parent) {
    shortFills.inheritFills(parent.shortFills);
  }

  Reason applyTrade(RequestValues event, ModelAccount account) {
    ModelOrder order = orders.findNamedOrder(event);
    if (order != null && !order.matchesInstrument(event)) {
      order = null;
    }
    ModelSymbol symbol = order != null ? order.symbol : findSymbol(event);
    Side side = order != null ? order.side : event.side;
    if (account.isCash && (symbol.equals(NO_SYMBOL) || side == Side.NULL_VAL)) {
      return Reason.SYMBOL_REQUIRED;
    }
    ModelPosition position = account.isCash ? account.getPosition(symbol) : noPosition;
    savedPosition.copyFrom(position);
    long balance = account.balance;
    long exposure = account.getExposure();
    long filledExposure = account.getFilledExposure();
    long filledQuantity = order == null ? 0 : order.filledQuantity;
    long openQuantity = order == null ? 0 : order.getMaxOpenQuantity();
    try {
      if (order != null) {
        changeFilledQuantity(order, event);
      }
      if (!account.isCash) {
        long value = symbol.computeValue(event.quantity, event.priceOrAmount);
        account.addFilledExposure(
            event.type == RecordType.FILL ? value : -Math.min(value, filledExposure));
      } else if (event.type == RecordType.FILL) {
        applyCashFill(
            event, side, account, position, openQuantity, exposure - account.getExposure());
      } else {
        applyCashBust(
            event,
            side,
            account,
            position,
            shortFills.findChange(FillKey.of(event, account, symbol, side)));
      }
      account.addFilledExposure(position.collateral - savedPosition.collateral);
    } catch (ArithmeticException _) {
      position.copyFrom(savedPosition);
      account.balance = balance;
      account.setExposures(exposure, filledExposure);
      if (order != null) {
        order.filledQuantity = filledQuantity;
      }
      return Reason.OVERFLOW;
    }
    if (event.type == RecordType.BUST) {
      if (account.isCash) {
        shortFills.subtractBust(FillKey.of(event, account, symbol, side));
      }
      return Reason.OK;
    }
    if (position.shortQuantity != savedPosition.shortQuantity) {
      shortFills.addFill(
          FillKey.of(event, account, symbol, side), Change.between(savedPosition, position));
    }
    if (order == null) {
      return Reason.LATE_FILL;
    }
    orders.closeIfFilled(order);
    return ExactMath.isGreaterQuantity(event.quantity, openQuantity) ? Reason.OVERFILL : Reason.OK;
  }

  Reason loadPosition(RequestValues load, ModelAccount account) {
    if (!account.isCash) {
      return Reason.WRONG_ACCOUNT_TYPE;
    }
    ModelSymbol symbol = findSymbol(load);
    ModelPosition position = account.getPosition(symbol);
    boolean createsShort =
        load.side == Side.SELL_SHORT && position.shortQuantity == 0 && load.quantity != 0;
    if (createsShort && symbol.referencePrice == 0) {
      return Reason.NO_REFERENCE_PRICE;
    }
    try {
      long quantity = ExactMath.checkPosition(load.quantity);
      if (load.side != Side.SELL_SHORT) {
        position.longQuantity = quantity;
      } else if (createsShort || position.shortQuantity != 0) {
        long collateral =
            createsShort
                ? Math.multiplyExact(symbol.computeValue(quantity, symbol.referencePrice), 2)
                : ExactMath.scaleAmount(position.collateral, quantity, position.shortQuantity);
        account.addFilledExposure(collateral - position.collateral);
        position.collateral = collateral;
        position.shortQuantity = quantity;
      }
      return Reason.OK;
    } catch (ArithmeticException _) {
      return Reason.OVERFLOW;
    }
  }

  private ModelSymbol findSymbol(RequestValues request) {
    return request.symbol == null ? NO_SYMBOL : controls.getSymbol(request.symbol);
  }

  private static void changeFilledQuantity(ModelOrder order, RequestValues event) {
    order.release();
    order.filledQuantity =
        event.type == RecordType.FILL
            ? ExactMath.addQuantities(
                order.filledQuantity,
                ExactMath.minQuantity(event.quantity, order.getMaxOpenQuantity()))
            : ExactMath.subtractQuantities(order.filledQuantity, event.quantity);
    order.reserve();
  }

  /**
   * {@code openQuantity} is that of the order before the fill, which has released {@code
   * releasedAmount}.
   */
  private static void applyCashFill(
      RequestValues fill,
      Side side,
      ModelAccount account,
      ModelPosition position,
      long openQuantity,
      long releasedAmount) {
    ModelSymbol symbol = position.symbol;
    long price = fill.priceOrAmount;
    if (side == Side.BUY) {
      account.balance =
          Math.subtractExact(account.balance, symbol.computeValue(fill.quantity, price));
      addShares(position, fill.quantity, /* coverableQuantity= */ position.getUnclaimedShort());
      return;
    }
    long proceeds = symbol.computeProceeds(fill.quantity, price);
    account.balance = Math.addExact(account.balance, proceeds);
    if (side == Side.SELL) {
      removeShares(position, fill.quantity, price);
    } else {
      long excessValue =
          symbol.computeValue(ExactMath.subtractQuantities(fill.quantity, openQuantity), price);
      addShort(
          position,
          fill.quantity,
          Math.addExact(Math.addExact(proceeds, releasedAmount), excessValue));
    }
  }

  private static void applyCashBust(
      RequestValues bust,
      Side side,
      ModelAccount account,
      ModelPosition position,
      Change recorded) {
    long price = bust.priceOrAmount;
    if (side == Side.BUY) {
      account.balance =
          Math.addExact(account.balance, position.symbol.computeValue(bust.quantity, price));
      removeShares(
          position, ExactMath.subtractQuantities(bust.quantity, recorded.quantity()), price);
      addShort(position, recorded.quantity(), recorded.collateral());
      return;
    }
    account.balance =
        Math.subtractExact(account.balance, position.symbol.computeProceeds(bust.quantity, price));
    long shortQuantity = position.shortQuantity;
    long collateral = position.collateral;
    addShares(
        position,
        bust.quantity,
        side == Side.SELL
            ? ExactMath.minQuantity(recorded.quantity(), shortQuantity)
            : shortQuantity);
    long covered = ExactMath.subtractQuantities(shortQuantity, position.shortQuantity);
    if (covered == recorded.quantity()
        && position.shortQuantity != 0
        && recorded.collateral() <= collateral) {
      position.collateral = collateral - recorded.collateral();
    }
  }

  /** Covers up to {@code coverableQuantity} of the short position. The rest is long. */
  private static void addShares(ModelPosition position, long quantity, long coverableQuantity) {
    long covered = ExactMath.minQuantity(quantity, coverableQuantity);
    if (covered != 0) {
      position.collateral -=
          ExactMath.scaleAmount(position.collateral, covered, position.shortQuantity);
      position.shortQuantity = ExactMath.subtractQuantities(position.shortQuantity, covered);
    }
    long rest = ExactMath.subtractQuantities(quantity, covered);
    position.longQuantity =
        ExactMath.checkPosition(ExactMath.addQuantities(position.longQuantity, rest));
  }

  /** Lowers the long position. The rest is short. */
  private static void removeShares(ModelPosition position, long quantity, long price) {
    long rest = ExactMath.subtractQuantities(quantity, position.longQuantity);
    position.longQuantity = ExactMath.subtractQuantities(position.longQuantity, quantity);
    addShort(position, rest, Math.multiplyExact(position.symbol.computeValue(rest, price), 2));
  }

  private static void addShort(ModelPosition position, long quantity, long collateral) {
    position.shortQuantity =
        ExactMath.checkPosition(ExactMath.addQuantities(position.shortQuantity, quantity));
    position.collateral = Math.addExact(position.collateral, collateral);
  }
}
