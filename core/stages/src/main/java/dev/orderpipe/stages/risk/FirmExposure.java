package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.risk.OrderExpiry.DAY;
import static dev.orderpipe.stages.risk.OrderExpiry.EARLY;
import static dev.orderpipe.stages.risk.OrderExpiry.GTC;
import static dev.orderpipe.stages.risk.OrderExpiry.LIFETIME_COUNT;

/**
 * The sum of the exposures of the partition's accounts, in 128 bits. It is derived from their rows,
 * so it is in no snapshot. A <i>part</i> is a lifetime of open orders, or {@link #FILLED}.
 */
final class FirmExposure extends WideSum {
  static final int FILLED = LIFETIME_COUNT;

  /** By part. That of the day orders is unused, because the total implies it. */
  private final WideSum[] parts = {new WideSum(), new WideSum(), new WideSum(), new WideSum()};

  void add(int part, long difference) {
    addToTotal(difference);
    if (part != DAY) {
      parts[part].addToTotal(difference);
    }
  }

  void beginDay() {
    parts[EARLY].clearTotal();
  }

  /** Removes the day orders, or else all orders. */
  void closeOrders(boolean isEndOfDay) {
    if (!isEndOfDay) {
      parts[EARLY].clearTotal();
      parts[GTC].clearTotal();
    }
    clearTotal();
    for (WideSum part : parts) {
      addSum(part);
    }
  }
}
