package dev.orderpipe.stages.table;

/**
 * A map from a non-zero long to a fixed number of longs, with an order-independent content hash and
 * copy-on-write snapshots. A row index is valid until the next insertion or removal.
 *
 * <p>The first rows are direct-mapped: a new key takes the row that its low bits name, and evicts
 * the occupant to the {@link HashedRows}. So dense keys are found without probing, and ascending
 * keys are inserted sequentially in memory.
 */
public final class LongTable {
  public static final int ABSENT = -1;

  private final int directRowCount;
  private final Segments segments;
  private final RowHasher hasher;
  private final TableSnapshot snapshot;
  private final HashedRows hashedRows;
  private long size;
  private long contentHash;

  LongTable(int tableId, int columnCount, int directRowCount, SnapshotStream snapshotOutput) {
    this.directRowCount = directRowCount;
    segments = new Segments(columnCount);
    hasher = new RowHasher(tableId, segments);
    snapshot = new TableSnapshot(tableId, segments, snapshotOutput);
    hashedRows = new HashedRows(segments, snapshot);
    clear();
  }

  public long size() {
    return size;
  }

  /** Returns the row of {@code key}, or {@link #ABSENT}. */
  public int findRow(long key) {
    int row = getDirectRow(key);
    return segments.getKey(row) == key && key != 0 ? row : hashedRows.findRow(key);
  }

  /** Adds {@code key}, which must be absent, and returns its row. All its values are 0. */
  public int insertRow(long key) {
    int row = getDirectRow(key);
    if (segments.getKey(row) != 0) {
      hashedRows.insertRow(row);
    }
    segments.occupyRow(row, key);
    size++;
    return row;
  }

  public int findOrInsertRow(long key) {
    int row = findRow(key);
    return row == ABSENT ? insertRow(key) : row;
  }

  /** Returns a value of {@code row}, or 0 if the row is {@link #ABSENT}. */
  public long getValue(int row, int column) {
    return row == ABSENT ? 0 : segments.getValue(row, column);
  }

  public void setValue(int row, int column, long value) {
    addToValue(row, column, value - getValue(row, column));
  }

  public void addToValue(int row, int column, long difference) {
    snapshot.preserveRow(row);
    segments.addToValue(row, column, difference);
    contentHash += hasher.hashValue(row, column, difference);
  }

  public void removeRow(int row) {
    snapshot.preserveRow(row);
    contentHash -= hasher.hashRow(row);
    segments.clearRow(row);
    if (row >= directRowCount) {
      hashedRows.closeGap(row);
    }
    size--;
  }

  /** Removes all rows. It visits only the direct-mapped ones. */
  public void clear() {
    reset(0);
  }

  /** Removes all rows, and allocates capacity for {@code expectedSize}. */
  void reset(long expectedSize) {
    snapshot.preserveAllRows(directRowCount);
    segments.clear();
    while (segments.getCount() * Segments.ROW_COUNT < directRowCount) {
      segments.addSegment();
    }
    hashedRows.reset(Math.max(0, expectedSize - directRowCount));
    size = 0;
    contentHash = 0;
  }

  /**
   * Adds the key and values at {@code offset}. It evicts nothing, so a snapshot loads in the order
   * of memory.
   */
  void loadRow(long[] source, int offset) {
    long key = source[offset];
    int row =
        segments.isOccupied(getDirectRow(key)) ? hashedRows.findVacantRow(key) : getDirectRow(key);
    segments.loadRow(row, source, offset);
    contentHash += hasher.hashRow(row);
    size++;
  }

  int getDirectRow(long key) {
    return (int) key & (directRowCount - 1);
  }

  Segments getSegments() {
    return segments;
  }

  HashedRows getHashedRows() {
    return hashedRows;
  }

  TableSnapshot getSnapshot() {
    return snapshot;
  }

  long getContentHash() {
    return contentHash;
  }
}
