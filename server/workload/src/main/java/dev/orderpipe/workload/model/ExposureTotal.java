package dev.orderpipe.workload.model;

import java.math.BigInteger;

/** The sum of the exposures of a group or a partition, in 128 bits, and its limit. */
final class ExposureTotal {
  static final long UNLIMITED = -1;

  long limit = UNLIMITED;
  private long high;
  private long low;

  void addExposure(long change) {
    long sum = low + change;
    high += (change >> (Long.SIZE - 1)) + (Long.compareUnsigned(sum, low) < 0 ? 1 : 0);
    low = sum;
  }

  boolean allowsIncrease(long increase) {
    return limit == UNLIMITED || (high == 0 && low >= 0 && low <= limit - increase);
  }

  BigInteger getSum() {
    return BigInteger.valueOf(high)
        .shiftLeft(Long.SIZE)
        .add(new BigInteger(Long.toUnsignedString(low)));
  }

  /** Gives one half of a split its exposure, and half of what {@code totalExposure} left unused. */
  void divideLimit(BigInteger totalExposure, boolean isChild) {
    if (limit != UNLIMITED) {
      BigInteger whole = BigInteger.valueOf(limit);
      BigInteger unused = whole.subtract(totalExposure);
      BigInteger share = isChild ? unused.shiftRight(1) : unused.subtract(unused.shiftRight(1));
      limit = getSum().add(share).max(BigInteger.ZERO).min(whole).longValueExact();
    }
  }
}
