package dev.orderpipe.storage.index;

import dev.orderpipe.storage.block.Block;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Merges the segments of one key range of two locators into the two segments that cover that range
 * one level higher. Each value gains a bit of run offset and loses its leading bit to the block
 * index, so the size per value stays the same.
 */
final class SegmentMerger {
  private final IndexLayout layout;
  private final int inputLevel;
  private final Block block = new Block();
  private final int[] olderValues = new int[IndexLayout.MAX_BLOCK_ENTRIES];
  private final int[] newerValues = new int[IndexLayout.MAX_BLOCK_ENTRIES];
  private final int[] mergedValues = new int[2 * IndexLayout.MAX_BLOCK_ENTRIES];

  SegmentMerger(IndexLayout layout, int inputLevel) {
    this.layout = layout;
    this.inputLevel = inputLevel;
  }

  /** Returns the segments of the lower and the upper half of the key range. Blocking. */
  List<Segment> merge(
      Segment older,
      Segment newer,
      ByteBuffer lowerMemory,
      ByteBuffer upperMemory,
      WorkSlicer slicer)
      throws IOException {
    SegmentBuilder lower = new SegmentBuilder(layout, lowerMemory);
    SegmentBuilder upper = new SegmentBuilder(layout, upperMemory);
    for (int blockIndex = 0; blockIndex < layout.getSegmentBlockCount(); blockIndex++) {
      int count =
          readValues(older, blockIndex, 0, olderValues)
              + readValues(newer, blockIndex, 1 << inputLevel, newerValues);
      int firstHalfCount = mergeValues(count);
      (lower.isComplete() ? upper : lower).appendBlock(mergedValues, 0, firstHalfCount);
      (lower.isComplete() ? upper : lower)
          .appendBlock(mergedValues, firstHalfCount, count - firstHalfCount);
      slicer.countEntries(count);
    }
    return List.of(lower.build(), upper.build());
  }

  /** Decodes a block, widens its run offsets by one bit, and appends a sentinel. */
  private int readValues(Segment segment, int blockIndex, int firstRunOffset, int[] target)
      throws IOException {
    segment.readBlock(blockIndex, block);
    int count = LocatorBlock.decode(block, layout.getSlotBits(), target);
    int runMask = (1 << inputLevel) - 1;
    for (int i = 0; i < count; i++) {
      target[i] = ((target[i] & ~runMask) << 1) | firstRunOffset | (target[i] & runMask);
    }
    target[count] = Integer.MAX_VALUE;
    return count;
  }

  /** Merges without unpredictable branches. Returns the number of values with a leading zero. */
  private int mergeValues(int count) {
    int valueBits = layout.getValueBits();
    int olderIndex = 0;
    int secondHalfCount = 0;
    for (int i = 0; i < count; i++) {
      int olderValue = olderValues[olderIndex];
      int newerValue = newerValues[i - olderIndex];
      olderIndex += (olderValue - newerValue) >>> (Integer.SIZE - 1);
      mergedValues[i] = Math.min(olderValue, newerValue);
      secondHalfCount += mergedValues[i] >>> valueBits;
    }
    return count - secondHalfCount;
  }
}
