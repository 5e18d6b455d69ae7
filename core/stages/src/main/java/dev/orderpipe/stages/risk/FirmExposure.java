package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.risk.OrderExpiry.DAY;
import static dev.orderpipe.stages.risk.OrderExpiry.EARLY;
import static dev.orderpipe.stages.risk.OrderExpiry.GTC;
import static dev.orderpipe.stages.risk.OrderExpiry.LIFETIME_COUNT;

/**
 * The sum of the exposures of the partition's accounts, in 128 bits. It is derived from their rows,
 * so it is in no snapshot. A <i>part</i> is a lifetime of open orders, or {@link #FILLED}.
 */
final class FirmExposure {
  static final int FILLED = LIFETIME_COUNT;

  /** By part. That of the day orders is unused, because the total implies it. */
  private final WideSum[] parts = {new WideSum(), new WideSum(), new WideSum(), new WideSum()};

  private final WideSum total = new WideSum();

  private static final class WideSum {
    long low;
    long high;

    void add(long addedLow, long addedHigh) {
      long sum = low + addedLow;
      high += addedHigh + (((low & addedLow) | ((low | addedLow) & ~sum)) >>> (Long.SIZE - 1));
      low = sum;
    }

    void clear() {
      low = 0;
      high = 0;
    }
  }

  void add(int part, long difference) {
    long signBits = difference >> (Long.SIZE - 1);
    total.add(difference, signBits);
    if (part != DAY) {
      parts[part].add(difference, signBits);
    }
  }

  /** Returns {@link Long#MAX_VALUE} for any greater sum. */
  long getTotal() {
    return total.high != 0 || total.low < 0 ? Long.MAX_VALUE : total.low;
  }

  void beginDay() {
    parts[EARLY].clear();
  }

  /** Removes the day orders, or else all orders. */
  void closeOrders(boolean isEndOfDay) {
    if (!isEndOfDay) {
      parts[EARLY].clear();
      parts[GTC].clear();
    }
    total.clear();
    for (WideSum part : parts) {
      total.add(part.low, part.high);
    }
  }
}
