package dev.orderpipe.stages.table;

/**
 * Loads the rows that upcoming operations need into the processor cache. It works on a group of
 * keys in loops that do not branch on what they load, so that the cache misses overlap.
 */
public final class RowPrefetcher {
  /** The operation of {@link LongTable} that follows for each key. */
  public enum Operation {
    FIND,
    INSERT
  }

  private static final int GROUP_SIZE = 256;

  private final LongTable table;
  private final Segments segments;
  private final HashedRows hashedRows;
  private final Operation operation;
  private final long[] keys = new long[GROUP_SIZE];
  private final int[] homeRows = new int[GROUP_SIZE];
  private int keyCount;

  @SuppressWarnings("unused") // Keeps the compiler from removing the loads.
  private long sink;

  public RowPrefetcher(LongTable table, Operation operation) {
    this.table = table;
    this.operation = operation;
    segments = table.getSegments();
    hashedRows = table.getHashedRows();
  }

  public void addKey(long key) {
    keys[keyCount++] = key;
    if (keyCount == GROUP_SIZE) {
      prefetchRows();
    }
  }

  /** Loads the rows for the keys that were added since the last call. */
  public void prefetchRows() {
    sink = prefetchDirectRows() + prefetchHashedRows(collectHomeRows());
    keyCount = 0;
  }

  private long prefetchDirectRows() {
    long sum = 0;
    for (int i = 0; i < keyCount; i++) {
      sum += segments.prefetchRow(table.getDirectRow(keys[i]));
    }
    return sum;
  }

  /** Finds the operations that also access a hashed row, and returns their number. */
  private int collectHomeRows() {
    int count = 0;
    for (int i = 0; i < keyCount; i++) {
      long occupant = segments.getKey(table.getDirectRow(keys[i]));
      if (operation == Operation.FIND && occupant != keys[i]) {
        homeRows[count++] = hashedRows.getHomeRow(keys[i]);
      } else if (operation == Operation.INSERT && occupant != 0) {
        homeRows[count++] = hashedRows.getHomeRow(occupant);
      }
    }
    return count;
  }

  private long prefetchHashedRows(int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += hashedRows.prefetchSearch(homeRows[i]);
    }
    return sum;
  }
}
