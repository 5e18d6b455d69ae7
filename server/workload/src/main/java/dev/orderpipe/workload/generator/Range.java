package dev.orderpipe.workload.generator;

/** Consecutive account numbers or gateway IDs. Both ends are inclusive. */
public record Range(int first, int last) {
  public Range {
    if (first < 1 || last < first) {
      throw new IllegalArgumentException(
          "range " + first + "-" + last + " must satisfy 1 <= first <= last");
    }
  }

  public int getCount() {
    return last - first + 1;
  }

  public boolean contains(long value) {
    return value >= first && value <= last;
  }

  @Override
  public String toString() {
    return first + "-" + last;
  }
}
