package dev.orderpipe.migration.index;

import java.util.Arrays;

/** Turns the blocks of a run, in order, into the blocks of its level-0 locator. */
final class KeySorter {
  /** Four bins per value leave little work for the insertion sort. */
  private static final int EXTRA_BIN_BITS = 2;

  private static final int BIN_SHIFT = LocatorBlock.REMAINDER_BITS - EXTRA_BIN_BITS;

  private final IndexLayout layout;
  private final SegmentBuilder output;
  private final int[] values = new int[IndexLayout.MAX_BLOCK_ENTRIES];
  private final int[] sortedValues = new int[IndexLayout.MAX_BLOCK_ENTRIES];
  private final int[] binStarts;
  private int valueCount;
  private int runBlockCount;

  KeySorter(IndexLayout layout, SegmentBuilder output) {
    this.layout = layout;
    this.output = output;
    binStarts = new int[(1 << (layout.getSlotBits() + EXTRA_BIN_BITS)) + 1];
  }

  void addRunBlock(long[] entryAddresses, int count) {
    for (int i = 0; i < count; i++) {
      values[valueCount + i] = layout.getValue(IndexEntry.getKeyHigh(entryAddresses[i]), 0);
    }
    valueCount += count;
    if (++runBlockCount % (layout.getRunBlockCount() / layout.getSegmentBlockCount()) == 0) {
      countBins();
      distributeValues();
      sortWithinBins();
      output.appendBlock(sortedValues, 0, valueCount);
      valueCount = 0;
    }
  }

  private void countBins() {
    Arrays.fill(binStarts, 0);
    for (int i = 0; i < valueCount; i++) {
      binStarts[(values[i] >>> BIN_SHIFT) + 1]++;
    }
    int sum = 0;
    for (int i = 0; i < binStarts.length; i++) {
      sum += binStarts[i];
      binStarts[i] = sum;
    }
  }

  private void distributeValues() {
    for (int i = 0; i < valueCount; i++) {
      sortedValues[binStarts[values[i] >>> BIN_SHIFT]++] = values[i];
    }
  }

  private void sortWithinBins() {
    for (int i = 1; i < valueCount; i++) {
      int value = sortedValues[i];
      int target = i;
      for (; target > 0 && sortedValues[target - 1] > value; target--) {
        sortedValues[target] = sortedValues[target - 1];
      }
      sortedValues[target] = value;
    }
  }
}
