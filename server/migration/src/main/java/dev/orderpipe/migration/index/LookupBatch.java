package dev.orderpipe.migration.index;

import java.util.Arrays;
import java.util.Objects;

/** The reusable lookups of one batch of records. It grows to the size of the largest batch. */
public final class LookupBatch {
  /** Small enough that a group's cache lines stay in the first-level cache. */
  static final int MAX_GROUP_SIZE = 192;

  private Lookup[] lookups = {new Lookup()};
  private int size;
  private int startedCount;

  public void clear() {
    size = 0;
    startedCount = 0;
  }

  /** Adds a lookup of a 96-bit key. Keys must be uniformly distributed, as a keyed hash is. */
  public Lookup add(int day, long keyHigh, int keyLow) {
    if (size == lookups.length) {
      doubleCapacity();
    }
    Lookup lookup = lookups[size++];
    lookup.reset(day, keyHigh, keyLow);
    return lookup;
  }

  public int size() {
    return size;
  }

  public Lookup get(int index) {
    return lookups[Objects.checkIndex(index, size)];
  }

  /** Returns the end of the at most {@code maxSize} lookups of one day from {@code first} on. */
  int findGroupEnd(int first, int maxSize) {
    int day = lookups[first].getDay();
    int limit = Math.min(size, first + maxSize);
    int end = first + 1;
    while (end < limit && lookups[end].getDay() == day) {
      end++;
    }
    return end;
  }

  /** Returns how many of the first lookups are resolved or have a read in progress. */
  int getStartedCount() {
    return startedCount;
  }

  void setStartedCount(int startedCount) {
    this.startedCount = startedCount;
  }

  private void doubleCapacity() {
    lookups = Arrays.copyOf(lookups, 2 * size);
    for (int i = size; i < lookups.length; i++) {
      lookups[i] = new Lookup();
    }
  }
}
