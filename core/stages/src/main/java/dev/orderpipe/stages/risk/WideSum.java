package dev.orderpipe.stages.risk;

/** A sum of 128 bits: {@code high * 2^64 + low}, in which both halves are signed. */
class WideSum {
  private long low;
  private long high;

  final void addToTotal(long difference) {
    long sum = low + difference;
    if (((low ^ sum) & (difference ^ sum)) < 0) {
      high += Long.signum(difference);
    }
    low = sum;
  }

  final void addSum(WideSum other) {
    addToTotal(other.low);
    high += other.high;
  }

  /** The sum is not negative. Returns {@link Long#MAX_VALUE} for any greater one. */
  final long getTotal() {
    return high != 0 ? Long.MAX_VALUE : low;
  }

  final void clearTotal() {
    low = 0;
    high = 0;
  }
}
