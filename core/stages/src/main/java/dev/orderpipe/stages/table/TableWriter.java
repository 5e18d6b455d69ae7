package dev.orderpipe.stages.table;

import static dev.orderpipe.stages.table.Rows.SEGMENT_ROWS;

import java.io.IOException;

/**
 * Writes one table's part of each snapshot file, on a worker. The column count and the {@link
 * TableSummary} come first. Each segment with saved rows then has its ordinal, the mask of those
 * rows, and their columns. {@link #END_OF_TABLE} follows the last.
 */
final class TableWriter {
  static final int END_OF_TABLE = -1;

  private final LongTable table;
  private final TableCapture capture;
  private final int columnCount;
  private final long[] segmentRows;

  /** By segment, the rows that have changed since the newest file. */
  private final SegmentValues unsavedMasks = new SegmentValues();

  /** By segment, the hash of its rows when it was last read. */
  private final SegmentValues segmentHashes = new SegmentValues();

  private TableSummary summary = TableSummary.EMPTY;

  TableWriter(LongTable table) {
    this.table = table;
    capture = table.getCapture();
    columnCount = table.getColumnCount();
    segmentRows = new long[SEGMENT_ROWS * (1 + columnCount)];
  }

  /** Returns the values that a load must set. */
  SegmentValues getSegmentHashes() {
    return segmentHashes;
  }

  /** Starts on a new capture, and returns the number of longs in its unsaved rows. */
  long collectChanges() {
    summary = capture.getSummary();
    capture.moveChangesTo(unsavedMasks);
    long rowCount = 0;
    for (int segment = 0; segment < summary.getSegmentCount(); segment++) {
      rowCount += Long.bitCount(unsavedMasks.getValue(segment));
    }
    return rowCount * columnCount;
  }

  /** Returns the number of longs in all captured rows. */
  long getTotalSize() {
    return (long) summary.rowCount() * columnCount;
  }

  /** Writes the unsaved rows, and all rows of {@code stripes}. Returns the hash of all rows. */
  long writeTable(int stripes, PackedLongWriter output) throws IOException {
    output.writeLong(columnCount);
    output.writeLong(summary.rowCount());
    output.writeLong(summary.size());
    output.writeLong(summary.firstVacantRow());
    long hash = 0;
    for (int segment = 0; segment < summary.getSegmentCount(); segment++) {
      long changedMask =
          Stripes.containsSegment(stripes, segment) ? -1L : unsavedMasks.getValue(segment);
      if (changedMask != 0) {
        // The mask may include rows that the table has dropped.
        long rowMask = -1L >>> (SEGMENT_ROWS - summary.countRows(segment));
        writeSegment(segment, changedMask & rowMask, output);
      }
      hash += segmentHashes.getValue(segment);
    }
    output.writeLong(END_OF_TABLE);
    return hash;
  }

  void markSaved() {
    for (int segment = 0; segment < summary.getSegmentCount(); segment++) {
      unsavedMasks.setValue(segment, 0);
    }
  }

  private void writeSegment(int segment, long savedMask, PackedLongWriter output)
      throws IOException {
    capture.readSegment(segment, segmentRows);
    int firstRow = table.getRowAt(segment * SEGMENT_ROWS);
    segmentHashes.setValue(
        segment, table.hashRows(firstRow, summary.countRows(segment), segmentRows, 1));
    output.writeLong(segment);
    output.writeLong(savedMask);
    for (long mask = savedMask; mask != 0; mask &= mask - 1) {
      int offset = Long.numberOfTrailingZeros(mask) * (1 + columnCount) + 1;
      output.writeLongs(segmentRows, offset, columnCount);
    }
  }
}
