package dev.orderpipe.stages.table;

/**
 * Loads the memory that the next operations on a table need into the processor cache. Java has no
 * prefetch instruction, so it reads the memory of a group of keys in short loops that do not branch
 * on what they read, and whose cache misses therefore overlap. It changes no state.
 */
public final class RowPrefetcher {
  public static final int MAX_KEY_COUNT = 256;

  private final Rows rows;
  private final KeyIndex index;
  private final long[] keys = new long[MAX_KEY_COUNT + 1];
  private final int[] hashes = new int[MAX_KEY_COUNT];
  private final int[] candidateRows = new int[MAX_KEY_COUNT];
  private int keyCount;
  private int takenCount;

  @SuppressWarnings("unused") // Keeps the compiler from removing the loads.
  private long sink;

  public RowPrefetcher(LongTable table) {
    rows = table.getRows();
    index = table.getIndex();
  }

  public void clear() {
    keyCount = 0;
    takenCount = 0;
  }

  /** {@code key} is the value of column 0. */
  public void addKey(long key) {
    keys[keyCount++] = key;
  }

  /** Adds {@code key} if {@code count} is 1, and not if it is 0, without a branch. */
  public void addKey(long key, int count) {
    keys[keyCount] = key;
    keyCount += count;
  }

  /** Loads what an insertion, a removal or an unsuccessful search of each key reads. */
  public void loadIndexEntries() {
    for (int i = 0; i < keyCount; i++) {
      hashes[i] = index.hashKey(keys[i]);
    }
    sink = index.loadEntries(hashes, keyCount);
  }

  /** Follows {@link #loadIndexEntries}: finds and loads the row that each key probably has. */
  public void loadCandidateRows() {
    for (int i = 0; i < keyCount; i++) {
      candidateRows[i] = index.findCandidateRow(hashes[i]);
    }
    loadRows(candidateRows, keyCount);
  }

  /**
   * Returns the candidate row of the next key, or {@link LongTable#ABSENT}. It may have another
   * key, and the table may have changed since the search.
   */
  public int takeCandidateRow() {
    return candidateRows[takenCount++];
  }

  /** Loads the first {@code count} of {@code knownRows}, which may be {@link LongTable#ABSENT}. */
  public void loadRows(int[] knownRows, int count) {
    if (rows.getSlabCount() > 0) {
      sink = rows.loadRows(knownRows, count);
    }
  }
}
