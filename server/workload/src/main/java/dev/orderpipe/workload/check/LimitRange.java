package dev.orderpipe.workload.check;

/** The lowest and the highest value that a logged limit had during a run. One thread writes it. */
final class LimitRange {
  private volatile long lowest;
  private volatile long highest;
  private boolean isObserved;

  /** {@code initialLimit} holds until the first {@link #observeLimit}, which replaces it. */
  LimitRange(long initialLimit) {
    lowest = initialLimit;
    highest = initialLimit;
  }

  void observeLimit(long limit) {
    if (isObserved && limit >= lowest && limit <= highest) {
      return;
    }
    lowest = isObserved ? Math.min(lowest, limit) : limit;
    highest = isObserved ? Math.max(highest, limit) : limit;
    isObserved = true;
  }

  long getLowest() {
    return lowest;
  }

  long getHighest() {
    return highest;
  }
}
