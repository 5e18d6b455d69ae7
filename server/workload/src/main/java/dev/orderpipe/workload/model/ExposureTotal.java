package dev.orderpipe.workload.model;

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
}
