package dev.orderpipe.stages.table;

/**
 * Loads the memory that the next operations on a table need into the processor cache. Java has no
 * prefetch instruction, so it reads the memory of a group of keys in short loops that do not branch
 * on what they read, and whose cache misses therefore overlap. It changes no state.
 */
public final class RowPrefetcher {
  public static final int MAX_KEY_COUNT = 256;

  private final LongTable table;
  private final KeyIndex index;
  private final int[] hashes = new int[MAX_KEY_COUNT];
  private final long[] groupAddresses = new long[MAX_KEY_COUNT];
  private final int[] candidateRows = new int[MAX_KEY_COUNT];
  private int keyCount;

  @SuppressWarnings("unused") // Keeps the compiler from removing the loads.
  private long sink;

  public RowPrefetcher(LongTable table) {
    this.table = table;
    index = table.getIndex();
  }

  /**
   * Loads what an insertion, a removal or an unsuccessful search reads for the first {@code count}
   * of {@code keys}, which are values of column 0.
   */
  public void loadIndexEntries(long[] keys, int count) {
    keyCount = count;
    index.locateKeys(keys, count, hashes, groupAddresses);
    sink = KeyIndex.loadEntries(groupAddresses, count);
  }

  /** Returns the {@link LongTable#hashKey hash} of each key of {@link #loadIndexEntries}. */
  public int[] getHashes() {
    return hashes;
  }

  /**
   * Returns the row that each key of {@link #loadIndexEntries} probably has, or {@link
   * LongTable#ABSENT}. The row may have another key, and an absent key may be in the table.
   */
  public int[] findCandidateRows() {
    int[] keyHashes = hashes;
    long[] addresses = groupAddresses;
    int[] rows = candidateRows;
    for (int i = 0, count = keyCount; i < count; i++) {
      rows[i] = KeyIndex.findCandidateRow(keyHashes[i], addresses[i]);
    }
    return candidateRows;
  }

  /**
   * Like the other overload, for the keys at the first {@code count} of {@code keyIndexes}. It also
   * stores each result in {@code rowsByKey}, at the index of its key.
   */
  public int[] findCandidateRows(int[] keyIndexes, int count, int[] rowsByKey) {
    int[] keyHashes = hashes;
    long[] addresses = groupAddresses;
    int[] rows = candidateRows;
    for (int i = 0; i < count; i++) {
      int selected = keyIndexes[i];
      int row = KeyIndex.findCandidateRow(keyHashes[selected], addresses[selected]);
      rows[i] = row;
      rowsByKey[selected] = row;
    }
    return candidateRows;
  }

  /** Like {@link #loadRows}, for the columns after the first 8. */
  public void loadRowEnds(int[] rows, int count) {
    sink = table.loadRowEnds(rows, count);
  }

  /** Loads the first {@code count} of {@code rows}, which may be {@link LongTable#ABSENT}. */
  public void loadRows(int[] rows, int count) {
    sink = table.loadRows(rows, count);
  }
}
