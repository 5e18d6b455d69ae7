package dev.orderpipe.stages.table;

import static dev.orderpipe.io.system.linux.MemoryPages.HUGE_PAGE_BYTES;

import dev.orderpipe.io.Invariants;
import dev.orderpipe.io.system.linux.MemoryPages;
import dev.orderpipe.storage.block.RawMemory;

/**
 * A growing off-heap array of equal units, such as rows, which are initially 0 and never move. It
 * consists of slabs, whose addresses are in a directory. The unit -1 can be read, and is 0.
 *
 * <p>One thread requires units, and another may populate their pages before. All but the first
 * {@link #SMALL_PAGE_BYTES} have huge pages. See journal/off-heap-tables.md.
 */
public class Slabs {
  private static final int UNIT_INDEX_BITS = 18;

  /** A slab of so many longs is one huge page. */
  private static final int SLAB_UNITS = 1 << UNIT_INDEX_BITS;

  private static final int MAX_SLAB_COUNT = 1 << (Integer.SIZE - 1 - UNIT_INDEX_BITS);
  private static final int SMALL_PAGE_BYTES = HUGE_PAGE_BYTES / 2;

  /** Precedes the directory, and holds the unit -1. */
  private static final int ABSENT_UNIT_BYTES = 256;

  // The populated units beyond the required ones are half of those, up to the second constant. In
  // a large array they are a sixteenth, up to the third: 0.3 s of the fastest growth.
  private static final int MIN_SPARE_BYTES = 32 << 10;
  private static final int MEDIUM_SPARE_BYTES = 2 * HUGE_PAGE_BYTES;
  private static final int MAX_SPARE_BYTES = 32 * HUGE_PAGE_BYTES;

  private final TableMemory memory;
  final long directory;
  final long unitBytes;
  private int requiredUnitCount;

  /** So many units have an address, and their final page size. */
  private volatile long mappedUnitCount;

  private volatile int populatedUnitCount;

  /** {@code unitBytes} is a multiple of 8, and at most 128. */
  Slabs(TableMemory memory, int unitBytes) {
    this.memory = memory;
    this.unitBytes = unitBytes;
    long absentUnit = memory.mapBytes(ABSENT_UNIT_BYTES + MAX_SLAB_COUNT * Long.BYTES);
    directory = absentUnit + ABSENT_UNIT_BYTES;
    RawMemory.putLong(directory - Long.BYTES, absentUnit - (SLAB_UNITS - 1L) * unitBytes);
    memory.addSlabs(this);
  }

  /** Like the other overload, for a caller that has copied the two fields. */
  static long getUnitAddress(long directory, long unitBytes, int unit) {
    return RawMemory.getLong(directory + (long) (unit >> UNIT_INDEX_BITS) * Long.BYTES)
        + (unit & (SLAB_UNITS - 1)) * unitBytes;
  }

  /** {@code unit} has been required, or is -1. Otherwise an access may end the process. */
  public final long getUnitAddress(int unit) {
    assertUnit(unit);
    return getUnitAddress(directory, unitBytes, unit);
  }

  final boolean isReadable(int unit) {
    return unit >= -1 && unit < mappedUnitCount;
  }

  /** Ensures that the units through {@code unit} have memory, and returns its address. */
  public final long requireUnit(int unit) {
    if (unit >= requiredUnitCount) {
      requiredUnitCount = unit + 1;
      if (unit >= mappedUnitCount) {
        mapUnits(unit + 1);
      }
    }
    return getUnitAddress(unit);
  }

  /** Returns the address of the first {@code byteCount} bytes, which must fit one slab. */
  public final long requireContiguousBytes(int byteCount) {
    int lastUnit = (int) (byteCount / unitBytes);
    Invariants.check(lastUnit < SLAB_UNITS, "the bytes fit one slab", byteCount, unitBytes);
    requireUnit(lastUnit);
    return getUnitAddress(0);
  }

  /** Returns the highest number of units that has been required. */
  final int getRequiredUnitCount() {
    return requiredUnitCount;
  }

  final long getResidentBytes() {
    return Math.max(requiredUnitCount, populatedUnitCount) * unitBytes;
  }

  /**
   * Returns the argument of the {@link #populateUnits} that is due, or 0.
   *
   * @param expectedUnitCount is provided for even if fewer units have been required
   */
  final int planPopulation(int expectedUnitCount) {
    long usedBytes = Math.max(requiredUnitCount, expectedUnitCount) * unitBytes;
    long spareBytes =
        Math.max(
            Math.clamp(usedBytes / 2, MIN_SPARE_BYTES, MEDIUM_SPARE_BYTES),
            Math.min(usedBytes / 16, MAX_SPARE_BYTES));
    long populatedBytes = populatedUnitCount * unitBytes;
    if (usedBytes == 0 || populatedBytes >= usedBytes + spareBytes - spareBytes / 4) {
      return 0;
    }
    // A short job does not delay those of other arrays.
    long endBytes = Math.min(usedBytes + spareBytes, getResidentBytes() + MEDIUM_SPARE_BYTES);
    return Math.clamp(endBytes / unitBytes, 0, Integer.MAX_VALUE);
  }

  /** Thread-safe and blocking. Makes the first {@code unitCount} units resident, unchanged. */
  final void populateUnits(int unitCount) {
    mapUnits(unitCount);
    for (int unit = populatedUnitCount; unit < unitCount; ) {
      int count = Math.min(unitCount - unit, SLAB_UNITS - unit % SLAB_UNITS);
      MemoryPages.populatePages(getUnitAddress(unit), count * unitBytes);
      unit += count;
      populatedUnitCount = unit;
    }
  }

  /** Returns the physical memory to the system. The units become undefined, and stay mapped. */
  final void discardContent() {
    for (long unit = 0; unit < mappedUnitCount; unit += SLAB_UNITS) {
      MemoryPages.discardPages(getUnitAddress((int) unit), getSlabBytes(unit == 0));
    }
    requiredUnitCount = 0;
    populatedUnitCount = 0;
  }

  /** Is a method of its own, so that its callers stay short enough for C1 to inline. */
  private void assertUnit(int unit) {
    assert isReadable(unit);
  }

  private synchronized void mapUnits(int unitCount) {
    while (mappedUnitCount < unitCount) {
      long count = mappedUnitCount;
      if (count == 0) {
        mapSlab(0, SMALL_PAGE_BYTES);
        mappedUnitCount = SMALL_PAGE_BYTES / unitBytes;
      } else if (count < SLAB_UNITS) {
        // Advice splits a mapping, of which a simulation with many small tables would run out.
        MemoryPages.requestHugePages(getUnitAddress(0) + SMALL_PAGE_BYTES, getSlabBytes(false));
        mappedUnitCount = SLAB_UNITS;
      } else {
        MemoryPages.requestHugePages(mapSlab(count >> UNIT_INDEX_BITS, 0), getSlabBytes(false));
        mappedUnitCount = count + SLAB_UNITS;
      }
    }
  }

  /** Returns the slab's address, which is {@code prefixBytes} before that of a huge page. */
  private long mapSlab(long slabIndex, int prefixBytes) {
    long start = memory.mapBytes(getSlabBytes(slabIndex == 0) + HUGE_PAGE_BYTES);
    long address = start + Math.floorMod(-start - prefixBytes, HUGE_PAGE_BYTES);
    RawMemory.putLong(directory + slabIndex * Long.BYTES, address);
    return address;
  }

  private long getSlabBytes(boolean isFirst) {
    return SLAB_UNITS * unitBytes + (isFirst ? SMALL_PAGE_BYTES : 0);
  }
}
