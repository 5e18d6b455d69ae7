package dev.orderpipe.stages.table;

import java.nio.IntBuffer;

/**
 * Finds the rows of small keys without hashing, through an array of row indexes. Its table must
 * never be cleared or loaded after the first call.
 */
public final class RowCache {
  private static final int SLOT_BITS = 17;

  private final LongTable table;
  private final Rows rows;
  private final RowPrefetcher missPrefetcher;

  /** A row index plus 1. */
  private final IntBuffer slots = KeyIndex.allocateDirectory(SLOT_BITS);

  private final long[] keys = new long[RowPrefetcher.GROUP_SIZE];
  private final int[] cachedRows = new int[RowPrefetcher.GROUP_SIZE];
  private int keyCount;

  @SuppressWarnings("unused") // Keeps the compiler from removing the loads.
  private long sink;

  public RowCache(LongTable table) {
    this.table = table;
    rows = table.getRows();
    missPrefetcher = new RowPrefetcher(table, RowPrefetcher.Operation.FIND);
  }

  /** Like {@link LongTable#findRow}, for a key other than 0. */
  public int findRow(long key) {
    int row = getCachedRow(key);
    if (row == LongTable.ABSENT || rows.getKey(row) != key) {
      row = table.findRow(key);
      if (hasSlot(key)) {
        slots.put((int) key, row + 1);
      }
    }
    return row;
  }

  /** Like {@link RowPrefetcher#addKey}. */
  public void addPrefetchKey(long key) {
    keys[keyCount++] = key;
    if (keyCount == keys.length) {
      prefetchRows();
    }
  }

  public void prefetchRows() {
    for (int i = 0; i < keyCount; i++) {
      cachedRows[i] = getCachedRow(keys[i]);
    }
    for (int i = 0; i < keyCount; i++) {
      if (cachedRows[i] == LongTable.ABSENT) {
        missPrefetcher.addKey(keys[i]);
      } else {
        sink += rows.prefetchRow(cachedRows[i]);
      }
    }
    keyCount = 0;
    missPrefetcher.prefetchRows();
  }

  private int getCachedRow(long key) {
    return hasSlot(key) ? slots.get((int) key) - 1 : LongTable.ABSENT;
  }

  private static boolean hasSlot(long key) {
    return key >>> SLOT_BITS == 0;
  }
}
