package dev.orderpipe.migration.risk;

import dev.orderpipe.protocol.BatchDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * A map from a non-zero long to a fixed number of longs, with an order-independent content hash.
 * Rows never move, and a new key takes the lowest vacant one. The state depends on those indexes.
 */
final class LongTable {
  static final int ABSENT = -1;

  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int SLAB_SHIFT = 11;
  private static final int MIN_SLOT_COUNT = 16;

  private final long[] columnSeeds;
  private final int width;
  private final List<long[]> slabs = new ArrayList<>();
  private final BitSet occupiedRows = new BitSet();

  /** A linear-probing index of the keys. A slot holds a row plus 1, or 0. */
  private int[] slots = new int[MIN_SLOT_COUNT];

  /** All earlier rows are occupied. */
  private int firstVacantRow;

  private int size;
  private long contentHash;

  LongTable(int tableId, int columnCount) {
    width = 1 + columnCount;
    columnSeeds = new long[columnCount];
    Arrays.setAll(
        columnSeeds, column -> BatchDigest.HASHER.hashIntIntIntToLong(tableId, column, 0));
  }

  RowCursor createCursor() {
    return new RowCursor(this);
  }

  int getColumnCount() {
    return columnSeeds.length;
  }

  long size() {
    return size;
  }

  long getContentHash() {
    return contentHash;
  }

  /** Returns the row of {@code key}, or {@link #ABSENT}. */
  int findRow(long key) {
    return slots[findSlot(key)] - 1;
  }

  /** Returns the first occupied row from {@code fromRow} on, or {@link #ABSENT}. */
  int findNextRow(int fromRow) {
    return occupiedRows.nextSetBit(fromRow);
  }

  /** Adds {@code key}, which must be absent, and returns its row. All its values are 0. */
  int insertRow(long key) {
    firstVacantRow = occupiedRows.nextClearBit(firstVacantRow);
    writeRow(firstVacantRow, key, new long[getColumnCount()]);
    indexRow(firstVacantRow);
    return firstVacantRow;
  }

  /** Adds {@code key} with {@code values}. Returns its row, or {@link #ABSENT} if it had one. */
  int tryInsertRow(long key, long[] values) {
    if (findRow(key) != ABSENT) {
      return ABSENT;
    }
    int row = insertRow(key);
    for (int column = 0; column < values.length; column++) {
      addToValue(row, column, values[column]);
    }
    return row;
  }

  int findOrInsertRow(long key) {
    int row = findRow(key);
    return row == ABSENT ? insertRow(key) : row;
  }

  /** Returns the key of {@code row}, or 0 if the row is {@link #ABSENT}. */
  long getKey(int row) {
    return row == ABSENT ? 0 : getSlab(row)[getOffset(row)];
  }

  /** Returns a value of {@code row}, or 0 if the row is {@link #ABSENT}. */
  long getValue(int row, int column) {
    return row == ABSENT ? 0 : getSlab(row)[getOffset(row) + 1 + column];
  }

  void setValue(int row, int column, long value) {
    addToValue(row, column, value - getValue(row, column));
  }

  void addToValue(int row, int column, long difference) {
    getSlab(row)[getOffset(row) + 1 + column] += difference;
    contentHash += hashValue(getKey(row), column, difference);
  }

  /** Shifts later slots back, so that no probe sequence has a gap. */
  void removeRow(int row) {
    int mask = slots.length - 1;
    int gap = findSlot(getKey(row));
    for (int replicaIndex = (gap + 1) & mask;
        slots[replicaIndex] != 0;
        replicaIndex = (replicaIndex + 1) & mask) {
      if (((replicaIndex - getFirstSlot(getKey(slots[replicaIndex] - 1))) & mask)
          >= ((replicaIndex - gap) & mask)) {
        slots[gap] = slots[replicaIndex];
        gap = replicaIndex;
      }
    }
    slots[gap] = 0;
    contentHash -= hashRow(row);
    occupiedRows.clear(row);
    firstVacantRow = Math.min(firstVacantRow, row);
    size--;
  }

  void clear() {
    slabs.clear();
    finishLoad(0);
  }

  /** Visits and removes all rows, and frees their memory as it goes. No key is found meanwhile. */
  void drainRows(IntConsumer visitor) {
    slots = new int[MIN_SLOT_COUNT];
    int freedCount = 0;
    for (int row = findNextRow(0); row != ABSENT; row = findNextRow(row + 1)) {
      while (freedCount < row >>> SLAB_SHIFT) {
        slabs.set(freedCount++, new long[0]);
      }
      visitor.accept(row);
    }
    clear();
  }

  /** Sets a row during a load, which {@link #finishLoad} ends. */
  void writeRow(int row, long key, long[] values) {
    while (slabs.size() <= row >>> SLAB_SHIFT) {
      slabs.add(new long[width << SLAB_SHIFT]);
    }
    getSlab(row)[getOffset(row)] = key;
    System.arraycopy(values, 0, getSlab(row), getOffset(row) + 1, values.length);
    occupiedRows.set(row);
  }

  /** Vacates a row during a load. */
  void eraseRow(int row) {
    occupiedRows.clear(row);
  }

  /** Keeps the rows before {@code endRow}, and derives the index and the hash from them. */
  void finishLoad(int endRow) {
    occupiedRows.clear(endRow, Math.max(endRow, occupiedRows.length()));
    firstVacantRow = 0;
    contentHash = occupiedRows.stream().mapToLong(this::hashRow).sum();
    size = occupiedRows.cardinality();
    rebuildIndex();
  }

  private void indexRow(int row) {
    if (++size > slots.length / 2) {
      rebuildIndex();
    } else {
      slots[findSlot(getKey(row))] = row + 1;
    }
  }

  private void rebuildIndex() {
    slots = new int[Math.max(MIN_SLOT_COUNT, 4 * Integer.highestOneBit(size))];
    occupiedRows.stream().forEach(row -> slots[findSlot(getKey(row))] = row + 1);
  }

  /** Returns the slot of {@code key}, or the vacant one that ends its search. */
  private int findSlot(long key) {
    int replicaIndex = getFirstSlot(key);
    while (slots[replicaIndex] != 0 && getKey(slots[replicaIndex] - 1) != key) {
      replicaIndex = (replicaIndex + 1) & (slots.length - 1);
    }
    return replicaIndex;
  }

  private int getFirstSlot(long key) {
    return (int) ((key * MULTIPLIER) >>> Long.numberOfLeadingZeros(slots.length - 1L));
  }

  private long hashRow(int row) {
    long hash = 0;
    for (int column = 0; column < columnSeeds.length; column++) {
      hash += hashValue(getKey(row), column, getValue(row, column));
    }
    return hash;
  }

  private long hashValue(long key, int column, long value) {
    long input = key ^ columnSeeds[column];
    return value * ((Math.multiplyHigh(input, MULTIPLIER) ^ (input * MULTIPLIER)) | 1);
  }

  private long[] getSlab(int row) {
    return slabs.get(row >>> SLAB_SHIFT);
  }

  private int getOffset(int row) {
    return (row & ((1 << SLAB_SHIFT) - 1)) * width;
  }
}
