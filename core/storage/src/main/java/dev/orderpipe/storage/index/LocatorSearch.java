package dev.orderpipe.storage.index;

import dev.orderpipe.storage.block.RawMemory;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Searches locators for a group of keys.
 *
 * <p>A probe is a chain of three cache misses: block offset, bitmap, remainders. Java has no
 * prefetch instruction, so each link is loaded for all keys in a short loop of its own, in which
 * the processor overlaps the misses. See journal/request-index.md.
 */
final class LocatorSearch {
  private static final int MAX_KEYS = LookupBatch.MAX_GROUP_SIZE;

  private static final int[] ALL_KEY_INDEXES = IntStream.range(0, MAX_KEYS).toArray();

  private final IndexLayout layout;
  private final FilterSearch filterSearch;
  private final int[] passedKeyIndexes = new int[MAX_KEYS];
  private final BitSet matchedKeys = new BitSet(MAX_KEYS);
  private final Candidates[] candidates = new Candidates[MAX_KEYS];

  // The probes of the current locator that may still match.
  private final int[] keyIndexes = new int[MAX_KEYS];
  private final int[] values = new int[MAX_KEYS];
  private final int[] blockIndexes = new int[MAX_KEYS];
  private final int[] slotLocations = new int[MAX_KEYS];
  private final long[] firstBytes = new long[MAX_KEYS];

  /** The address of each probe's segment, then of its block, then of its remainders. */
  private final long[] addresses = new long[MAX_KEYS];

  /** Keeps the compiler from removing the loads that only fill the cache. */
  @SuppressWarnings("unused")
  private int touchedSum;

  LocatorSearch(IndexLayout layout) {
    this.layout = layout;
    filterSearch = new FilterSearch(layout);
    Arrays.setAll(candidates, _ -> new Candidates());
  }

  /**
   * Computes the candidates of the first {@code keyCount} of {@code keys}, at least among the runs
   * before {@code endRun}.
   */
  void search(LocatorSet set, int endRun, long[] keys, int keyCount) {
    matchedKeys.clear();
    set.countSearches(keyCount);
    FilterCoverage coverage = set.getFilterCoverage();
    int passedCount = -1;
    for (int i = 0; i < set.getLocators().size(); i++) {
      Locator locator = set.getLocators().get(i);
      if (locator.getRuns().first() >= endRun) {
        continue;
      }
      if (!coverage.covers(locator.getRuns())) {
        probeLocator(locator, keys, ALL_KEY_INDEXES, keyCount);
        continue;
      }
      if (passedCount < 0) {
        passedCount =
            filterSearch.selectKeys(coverage.getFilter(), keys, keyCount, passedKeyIndexes);
      }
      probeLocator(locator, keys, passedKeyIndexes, passedCount);
    }
  }

  /** Returns the first key index from {@code keyIndex} on that has candidates, or -1. */
  int findNextMatch(int keyIndex) {
    return matchedKeys.nextSetBit(keyIndex);
  }

  Candidates getCandidates(int keyIndex) {
    return candidates[keyIndex];
  }

  private void probeLocator(
      Locator locator, long[] keys, int[] selectedIndexes, int selectedCount) {
    int probeCount = startProbes(locator, keys, selectedIndexes, selectedCount);
    loadBlockAddresses(probeCount);
    touchBitmaps(probeCount);
    probeCount = locateSlots(probeCount);
    loadRemainders(probeCount);
    matchRemainders(locator.getRuns(), probeCount);
  }

  private int startProbes(Locator locator, long[] keys, int[] selectedIndexes, int selectedCount) {
    int level = locator.getRuns().level();
    int probeCount = 0;
    for (int j = 0; j < selectedCount; j++) {
      int i = selectedIndexes[j];
      Segment segment = locator.findSegment(IndexLayout.getLeadingBits(keys[i], level));
      if (segment != null && segment.getMemory() != null) {
        keyIndexes[probeCount] = i;
        values[probeCount] = layout.getValue(keys[i], level);
        blockIndexes[probeCount] = layout.getSegmentBlockIndex(keys[i], level);
        addresses[probeCount++] = segment.getAddress();
      } else if (segment != null) {
        addMatch(i).addEvictedSegment(locator.getRuns(), segment.getFile());
      }
    }
    return probeCount;
  }

  private void loadBlockAddresses(int probeCount) {
    for (int i = 0; i < probeCount; i++) {
      addresses[i] = Segment.getBlockAddress(addresses[i], blockIndexes[i]);
    }
  }

  private void touchBitmaps(int probeCount) {
    int sum = 0;
    for (int i = 0; i < probeCount; i++) {
      sum += RawMemory.getByte(addresses[i]);
      sum += RawMemory.getByte(LocatorBlock.estimateSlotAddress(addresses[i], values[i]));
    }
    touchedSum = sum;
  }

  /** Ends the probes of empty slots, without a branch, and returns the number that remain. */
  private int locateSlots(int probeCount) {
    int remainingCount = 0;
    for (int i = 0; i < probeCount; i++) {
      int location = LocatorBlock.locateSlot(addresses[i], layout.getSlotBits(), values[i]);
      keyIndexes[remainingCount] = keyIndexes[i];
      values[remainingCount] = values[i];
      slotLocations[remainingCount] = location;
      addresses[remainingCount] = LocatorBlock.getRemaindersAddress(addresses[i], location);
      remainingCount += Integer.signum(LocatorBlock.getRemainderCount(location));
    }
    return remainingCount;
  }

  private void loadRemainders(int probeCount) {
    for (int i = 0; i < probeCount; i++) {
      firstBytes[i] = RawMemory.getLong(addresses[i]);
    }
  }

  private void matchRemainders(RunRange runs, int probeCount) {
    int keyMask = LocatorBlock.REMAINDER_MASK & -runs.getCount();
    for (int i = 0; i < probeCount; i++) {
      if (LocatorBlock.mayMatch(firstBytes[i], slotLocations[i], values[i], keyMask)) {
        addMatchingRuns(runs, i);
      }
    }
  }

  private void addMatchingRuns(RunRange runs, int probe) {
    for (int i = 0; i < LocatorBlock.getRemainderCount(slotLocations[probe]); i++) {
      int remainder = LocatorBlock.getRemainder(addresses[probe], slotLocations[probe], i);
      int run = runs.findRun(remainder, values[probe] & LocatorBlock.REMAINDER_MASK);
      if (run >= 0) {
        addMatch(keyIndexes[probe]).getRuns().addInt(run);
      }
    }
  }

  /** Returns the key's candidates, which it clears at the key's first match. */
  private Candidates addMatch(int keyIndex) {
    if (!matchedKeys.get(keyIndex)) {
      matchedKeys.set(keyIndex);
      candidates[keyIndex].clear();
    }
    return candidates[keyIndex];
  }
}
