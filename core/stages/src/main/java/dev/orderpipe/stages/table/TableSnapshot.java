package dev.orderpipe.stages.table;

import static dev.orderpipe.stages.table.Segments.ROW_COUNT;

/**
 * The copy-on-write snapshots of one table. Each row goes to the output before its first change, or
 * when the sweep reaches it. The output consists of groups: table ID, row count and rows.
 */
final class TableSnapshot {
  private static final int GROUP_HEADER_LENGTH = 2;
  private static final int MAX_GROUP_SIZE = 64;

  private final int tableId;
  private final Segments segments;
  private final SnapshotStream output;
  private final long[] group;
  private int groupSize;

  /** The table's segments, or those that it had when it was cleared during this snapshot. */
  private Segments source;

  private RowHasher hasher;

  /** Only so many segments, from the first on, have rows still to copy. */
  private int unsweptCount;

  private long uncopiedHash;

  TableSnapshot(int tableId, Segments segments, SnapshotStream output) {
    this.tableId = tableId;
    this.segments = segments;
    this.output = output;
    group = new long[getGroupLength(MAX_GROUP_SIZE)];
    setSource(segments);
  }

  /** Starts a snapshot of the current rows, whose hash is {@code contentHash}. */
  void begin(long contentHash) {
    segments.markOccupiedRowsUncopied();
    unsweptCount = segments.getCount();
    uncopiedHash = contentHash;
  }

  /** Must precede every change, move and removal of {@code row}. */
  void preserveRow(int row) {
    int segment = Segments.getSegment(row);
    if (segment < unsweptCount
        && (segments.getHeaderField(segment, Segments.UNCOPIED_MASK) & (1L << row)) != 0) {
      copyRow(row);
    }
  }

  /**
   * Must precede the clearing of the table. It copies only the first {@code reusedRowCount} rows,
   * and takes over the memory of the others, because copying millions would stall every replica.
   */
  void preserveAllRows(int reusedRowCount) {
    if (unsweptCount == 0 || !source.equals(segments)) {
      return;
    }
    int reusedCount = Math.min(unsweptCount, Segments.countSlabSegments(reusedRowCount));
    for (int segment = 0; segment < reusedCount; segment++) {
      copySegment(segment);
    }
    setSource(segments.detachSlabs(reusedRowCount));
  }

  /** Copies at most {@code segmentLimit} segments, and returns whether the snapshot is complete. */
  boolean sweepSegments(int segmentLimit) {
    for (int i = 0; i < segmentLimit && unsweptCount > 0; i++) {
      copySegment(--unsweptCount);
    }
    flushGroup();
    if (unsweptCount == 0 && !source.equals(segments)) {
      setSource(segments);
    }
    return unsweptCount == 0;
  }

  /** Returns whether the rows of the completed snapshot add up to the hash at its beginning. */
  boolean isConsistent() {
    return uncopiedHash == 0;
  }

  private void setSource(Segments newSource) {
    source = newSource;
    hasher = new RowHasher(tableId, newSource);
  }

  private void copySegment(int segment) {
    while (getUncopiedMask(segment) != 0) {
      copyRow(segment * ROW_COUNT + Long.numberOfTrailingZeros(getUncopiedMask(segment)));
    }
  }

  private void copyRow(int row) {
    int segment = Segments.getSegment(row);
    source.setHeaderField(segment, Segments.UNCOPIED_MASK, getUncopiedMask(segment) & ~(1L << row));
    uncopiedHash -= hasher.hashRow(row);
    source.copyRow(row, group, getGroupLength(groupSize));
    if (++groupSize == MAX_GROUP_SIZE) {
      flushGroup();
    }
  }

  private long getUncopiedMask(int segment) {
    return source.getHeaderField(segment, Segments.UNCOPIED_MASK);
  }

  private void flushGroup() {
    if (groupSize > 0) {
      group[0] = tableId;
      group[1] = groupSize;
      output.writeLongs(group, getGroupLength(groupSize));
      groupSize = 0;
    }
  }

  private int getGroupLength(int rowCount) {
    return GROUP_HEADER_LENGTH + rowCount * (1 + segments.getColumnCount());
  }
}
