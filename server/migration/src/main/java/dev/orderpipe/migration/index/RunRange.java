package dev.orderpipe.migration.index;

/** The 2^level consecutive runs from number {@code first}, which is a multiple of that count. */
record RunRange(int first, int level) {
  int getCount() {
    return 1 << level;
  }

  int getEnd() {
    return first + getCount();
  }

  /** Returns the range that consists of this one and its sibling. */
  RunRange getParent() {
    return new RunRange(first & ~getCount(), level + 1);
  }

  boolean isSiblingOf(RunRange other) {
    return level == other.level && (first ^ other.first) == getCount();
  }

  /**
   * Returns the run of {@code storedValue}, or -1 if its key bits are not those of {@code
   * keyValue}.
   */
  int findRun(int storedValue, int keyValue) {
    int runOffset = storedValue ^ keyValue;
    return runOffset < getCount() ? first + runOffset : -1;
  }
}
