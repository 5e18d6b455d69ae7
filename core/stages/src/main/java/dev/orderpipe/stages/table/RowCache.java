package dev.orderpipe.stages.table;

/**
 * Finds the rows of small keys without hashing, through an array of row indexes. Its table must
 * never be cleared or loaded after the first call.
 */
public final class RowCache {
  private static final int SLOT_BITS = 17;

  /** Keeps each array within the size limit of {@link Slabs}. */
  private static final int CHUNK_BITS = 15;

  private static final int CHUNK_MASK = (1 << CHUNK_BITS) - 1;

  private final LongTable table;
  private final Rows rows;
  private final RowPrefetcher missPrefetcher;

  /** A row index plus 1. */
  private final int[][] slots = new int[1 << (SLOT_BITS - CHUNK_BITS)][1 << CHUNK_BITS];

  private final long[] keys = new long[RowPrefetcher.GROUP_SIZE];
  private final int[] cachedRows = new int[RowPrefetcher.GROUP_SIZE];
  private final SlabLoads loads = new SlabLoads();
  private int keyCount;

  public RowCache(LongTable table) {
    this.table = table;
    rows = table.getRows();
    missPrefetcher = new RowPrefetcher(table, RowPrefetcher.Operation.FIND);
  }

  /** Moves {@code cursor} to the row of {@code key}, which must not be 0, and returns it. */
  public RowCursor findRow(long key, RowCursor cursor) {
    return cursor.moveTo(getCachedRow(key)).getKey() == key
        ? cursor
        : cursor.moveTo(findAndCacheRow(key));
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
    int hitCount = 0;
    for (int i = 0; i < keyCount; i++) {
      if (cachedRows[i] == LongTable.ABSENT) {
        missPrefetcher.addKey(keys[i]);
      } else {
        cachedRows[hitCount++] = cachedRows[i];
      }
    }
    rows.prefetchRows(cachedRows, hitCount, loads);
    keyCount = 0;
    missPrefetcher.prefetchRows();
  }

  private int findAndCacheRow(long key) {
    int row = table.findRow(key);
    if (hasSlot(key)) {
      slots[(int) key >>> CHUNK_BITS][(int) key & CHUNK_MASK] = row + 1;
    }
    return row;
  }

  private int getCachedRow(long key) {
    return hasSlot(key)
        ? slots[(int) key >>> CHUNK_BITS][(int) key & CHUNK_MASK] - 1
        : LongTable.ABSENT;
  }

  private static boolean hasSlot(long key) {
    return key >>> SLOT_BITS == 0;
  }
}
