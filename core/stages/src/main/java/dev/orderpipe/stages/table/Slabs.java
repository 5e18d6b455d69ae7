package dev.orderpipe.stages.table;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * A growing sequence of equal units, such as rows, in arrays that are never copied. A unit has an
 * <i>ordinal</i>, which counts from 0, and a <i>location</i>: its slab's index above its index in
 * that slab. Locations ascend with the ordinals, and resolving one takes a shift and a mask.
 *
 * <p>The first {@link #SMALL_SLAB_COUNT} slabs must not exceed 256 KB, and the later ones should
 * exceed 4 MB. ZGC relocates an array between these sizes in any thread that loads it, and may
 * commit 32 MB to do so. Large slabs also keep the array headers, which every bounds check reads,
 * in the processor cache.
 */
class Slabs {
  static final int SMALL_SLAB_COUNT = 512;
  static final int UNIT_INDEX_BITS = 17;
  private static final int UNIT_INDEX_MASK = (1 << UNIT_INDEX_BITS) - 1;

  /** Spares are a quarter of the units, up to so many small slabs. */
  private static final int MAX_SMALL_SPARE_COUNT = 64;

  /** In a large table they are an eighth, up to so many large slabs: about 0.5 s of growth. */
  private static final int MAX_LARGE_SPARE_COUNT = 4;

  /** Limits how long one job for spares delays those of other tables. */
  private static final int MAX_SMALL_SLABS_PER_JOB = 32;

  private final int smallSlabUnits;
  private final int largeSlabUnits;
  private final IntUnaryOperator lengthOfUnits;
  private long[][] slabs = new long[Long.BYTES][];
  private volatile long[][] publishedSlabs = slabs;
  private int slabCount;
  private int requiredUnitCount;

  /** {@code lengthOfUnits} maps a slab's number of units to the length of its array. */
  Slabs(int smallSlabUnits, int largeSlabUnits, IntUnaryOperator lengthOfUnits) {
    this.smallSlabUnits = smallSlabUnits;
    this.largeSlabUnits = largeSlabUnits;
    this.lengthOfUnits = lengthOfUnits;
  }

  static int getUnitIndex(int location) {
    return location & UNIT_INDEX_MASK;
  }

  final long[] getSlab(int location) {
    return slabs[location >>> UNIT_INDEX_BITS];
  }

  /** For a loop, which then need not load the array again. */
  final long[][] getAllSlabs() {
    return slabs;
  }

  /** Like {@link #getSlab}, for a worker. */
  final long[] getPublishedSlab(int location) {
    return publishedSlabs[location >>> UNIT_INDEX_BITS];
  }

  final int getLocation(int ordinal) {
    int largeOrdinal = ordinal - SMALL_SLAB_COUNT * smallSlabUnits;
    return largeOrdinal < 0
        ? computeLocation(0, ordinal, smallSlabUnits)
        : computeLocation(SMALL_SLAB_COUNT, largeOrdinal, largeSlabUnits);
  }

  final int computeOrdinal(int location) {
    int slabIndex = location >>> UNIT_INDEX_BITS;
    return slabIndex < SMALL_SLAB_COUNT
        ? slabIndex * smallSlabUnits + getUnitIndex(location)
        : SMALL_SLAB_COUNT * smallSlabUnits
            + (slabIndex - SMALL_SLAB_COUNT) * largeSlabUnits
            + getUnitIndex(location);
  }

  /** Returns the highest number of units that has been required. */
  final int getRequiredUnitCount() {
    return requiredUnitCount;
  }

  /** Ensures that the unit at {@code ordinal} has memory, and returns its location. */
  final int requireUnit(int ordinal) {
    int location = getLocation(ordinal);
    requiredUnitCount = Math.max(requiredUnitCount, ordinal + 1);
    while (slabCount <= location >>> UNIT_INDEX_BITS) {
      addSlab(slabCount, allocateSlab(slabCount));
    }
    return location;
  }

  /** Frees all slabs. No worker may be reading. */
  final void releaseSlabs() {
    Arrays.fill(slabs, null);
    slabCount = 0;
    requiredUnitCount = 0;
  }

  final int getSlabCount() {
    return slabCount;
  }

  /** Returns the number of slabs that hold {@code unitCount} units. */
  final int countSlabs(int unitCount) {
    return unitCount == 0 ? 0 : (getLocation(unitCount - 1) >>> UNIT_INDEX_BITS) + 1;
  }

  /**
   * Returns how many slabs to add now, so that the polling thread need not allocate one.
   *
   * @param expectedUnitCount is provided for even if fewer units have been required
   */
  final int countMissingSpares(int expectedUnitCount) {
    int unitCount = Math.max(requiredUnitCount, expectedUnitCount);
    int spareCount =
        Math.max(
            Math.clamp(unitCount / 4, smallSlabUnits, MAX_SMALL_SPARE_COUNT * smallSlabUnits),
            Math.min(unitCount / 8, MAX_LARGE_SPARE_COUNT * largeSlabUnits));
    if (countUnits(slabCount) >= unitCount + spareCount - spareCount / 4) {
      return 0;
    }
    int maxCount = Math.clamp(SMALL_SLAB_COUNT - slabCount, 1, MAX_SMALL_SLABS_PER_JOB);
    return Math.min(maxCount, countSlabs(unitCount + spareCount) - slabCount);
  }

  /** Thread-safe. When the heap grows, a slab can take milliseconds on a virtual machine. */
  final long[] allocateSlab(int slabIndex) {
    return new long
        [lengthOfUnits.applyAsInt(slabIndex < SMALL_SLAB_COUNT ? smallSlabUnits : largeSlabUnits)];
  }

  /** Thread-safe. */
  final List<long[]> allocateSlabs(int firstSlabIndex, int count) {
    List<long[]> spares = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      spares.add(allocateSlab(firstSlabIndex + i));
    }
    return spares;
  }

  /** Appends {@code slab}, unless {@code slabIndex} is no longer the next index. */
  final void addSlab(int slabIndex, long[] slab) {
    if (slabIndex != slabCount) {
      return;
    }
    if (slabCount == slabs.length) {
      slabs = Arrays.copyOf(slabs, 2 * slabCount);
    }
    slabs[slabCount++] = slab;
    publishedSlabs = slabs;
  }

  private long countUnits(int slabCount) {
    return (long) Math.min(slabCount, SMALL_SLAB_COUNT) * smallSlabUnits
        + (long) Math.max(0, slabCount - SMALL_SLAB_COUNT) * largeSlabUnits;
  }

  /** {@code slabUnits} is a power of two. */
  private static int computeLocation(int firstSlabIndex, int ordinal, int slabUnits) {
    int slabIndex = firstSlabIndex + (ordinal >>> Integer.numberOfTrailingZeros(slabUnits));
    return (slabIndex << UNIT_INDEX_BITS) | (ordinal & (slabUnits - 1));
  }
}
