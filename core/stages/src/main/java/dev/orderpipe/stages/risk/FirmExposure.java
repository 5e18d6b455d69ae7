package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.risk.OrderExpiry.DAY;
import static dev.orderpipe.stages.risk.OrderExpiry.EARLY;
import static dev.orderpipe.stages.risk.OrderExpiry.LIFETIME_COUNT;

/**
 * The sum of the exposures of the partition's accounts, in 128 bits. It is derived from their rows,
 * so it is in no snapshot. A <i>part</i> is a lifetime of open orders, or {@link #FILLED}.
 */
final class FirmExposure {
  static final int FILLED = LIFETIME_COUNT;
  private static final int TOTAL = FILLED + 1;

  /** The lower and the upper half of each part, and of the result of {@link #computeTotal}. */
  private final long[] words = new long[2 * (TOTAL + 1)];

  void add(int part, long difference) {
    addWide(part, difference, difference >> (Long.SIZE - 1));
  }

  /** Returns {@link Long#MAX_VALUE} for any greater sum. */
  long computeTotal() {
    clearPart(TOTAL);
    for (int part = 0; part < TOTAL; part++) {
      addWide(TOTAL, words[2 * part], words[2 * part + 1]);
    }
    return words[2 * TOTAL + 1] != 0 || words[2 * TOTAL] < 0 ? Long.MAX_VALUE : words[2 * TOTAL];
  }

  void beginDay() {
    addWide(DAY, words[2 * EARLY], words[2 * EARLY + 1]);
    clearPart(EARLY);
  }

  void clearPart(int part) {
    words[2 * part] = 0;
    words[2 * part + 1] = 0;
  }

  private void addWide(int part, long low, long high) {
    long[] sums = words;
    long previous = sums[2 * part];
    long sum = previous + low;
    long carry = ((previous & low) | ((previous | low) & ~sum)) >>> (Long.SIZE - 1);
    sums[2 * part] = sum;
    sums[2 * part + 1] += high + carry;
  }
}
