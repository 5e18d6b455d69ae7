package dev.orderpipe.stages.table;

/**
 * Loads the memory that upcoming operations need into the processor cache. It works on a group of
 * keys in loops that do not branch on what they load, so that the cache misses overlap.
 */
public final class RowPrefetcher {
  /** The operation of {@link LongTable} that follows for each key. */
  public enum Operation {
    FIND,
    INSERT
  }

  static final int GROUP_SIZE = 256;

  private final Rows rows;
  private final KeyIndex index;
  private final Operation operation;
  private final int[] hashes = new int[GROUP_SIZE];
  private final int[] candidateRows = new int[GROUP_SIZE];
  private final SlabLoads loads = new SlabLoads();
  private int keyCount;

  public RowPrefetcher(LongTable table, Operation operation) {
    this.operation = operation;
    rows = table.getRows();
    index = table.getIndex();
  }

  public void addKey(long key) {
    hashes[keyCount++] = KeyIndex.hashKey(key);
    if (keyCount == GROUP_SIZE) {
      prefetchRows();
    }
  }

  /** Loads the memory for the keys that were added since the last call. */
  public void prefetchRows() {
    index.prefetchSearches(hashes, keyCount, loads);
    if (operation == Operation.FIND) {
      rows.prefetchRows(candidateRows, collectCandidateRows(), loads);
    }
    keyCount = 0;
  }

  private int collectCandidateRows() {
    int count = 0;
    for (int i = 0; i < keyCount; i++) {
      int row = index.findCandidateRow(hashes[i]);
      if (row != LongTable.ABSENT) {
        candidateRows[count++] = row;
      }
    }
    return count;
  }
}
