package dev.orderpipe.workload.model;

import dev.orderpipe.protocol.Money;
import dev.orderpipe.protocol.Quantities;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.stream.Stream;

/** The long and the short position of a cash account in one symbol. */
public final class ModelPosition {
  /** One side as a query reports it. {@code name} is "long " or "short ", and the symbol. */
  public record State(String name, long quantity, long claimedQuantity, long collateral) {}

  ModelSymbol symbol;
  final int symbolIndex;
  long longQuantity;
  long claimedLong;
  long shortQuantity;
  long claimedShort;
  long collateral;

  ModelPosition(ModelSymbol symbol) {
    this.symbol = symbol;
    symbolIndex = symbol.index;
  }

  long getUnclaimedLong() {
    return ExactMath.subtractQuantities(longQuantity, claimedLong);
  }

  long getUnclaimedShort() {
    return ExactMath.subtractQuantities(shortQuantity, claimedShort);
  }

  /** Returns the collateral per unit of the short position. */
  BigDecimal computeCredit() {
    return shortQuantity == 0
        ? BigDecimal.ZERO
        : BigDecimal.valueOf(collateral, Money.DECIMALS)
            .divide(Quantities.toDecimal(shortQuantity), ExactMath.MAX_DECIMALS, RoundingMode.DOWN);
  }

  Stream<State> streamSides() {
    return Stream.of(
        new State("long " + symbol.name, longQuantity, claimedLong, 0),
        new State("short " + symbol.name, shortQuantity, claimedShort, collateral));
  }

  void copyFrom(ModelPosition other) {
    longQuantity = other.longQuantity;
    claimedLong = other.claimedLong;
    shortQuantity = other.shortQuantity;
    claimedShort = other.claimedShort;
    collateral = other.collateral;
  }
}
