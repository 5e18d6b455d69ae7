package dev.orderpipe.stages.table;

import static dev.orderpipe.stages.table.BlockHashes.BLOCK_ROWS;
import static dev.orderpipe.stages.table.Rows.SEGMENT_ROWS;

import dev.orderpipe.io.Environment;
import dev.orderpipe.storage.block.RawMemory;
import java.io.IOException;
import java.util.List;

/**
 * Loads what a {@link TableWriter} wrote. It copies each row to its location, without a lookup, so
 * a later file overwrites an earlier one. Columns that a file lacks are 0, so a new version can
 * append columns to a table without converting its snapshots.
 *
 * <p>Once the index and the hashes have been derived, further files update them, so that the time
 * of the load after a preload follows the changes in between.
 */
final class TableReader {
  private final Environment environment;
  private final LongTable table;
  private final BlockHashes blockHashes;
  private TableSummary summary = TableSummary.EMPTY;

  /** The index and the hashes agree with so many rows. If it is 0, they are arbitrary. */
  private int derivedRowCount;

  /** By index of the input. */
  private int[] storedColumnCounts = {};

  TableReader(Environment environment, LongTable table, BlockHashes blockHashes) {
    this.environment = environment;
    this.table = table;
    this.blockHashes = blockHashes;
  }

  /** Must precede the reading of a whole chain. */
  void forgetRows() {
    summary = TableSummary.EMPTY;
    derivedRowCount = 0;
  }

  /**
   * Reads the start of the table's part of consecutive files of a chain, and returns the memory
   * that {@link #readRows} would take. That or {@link #skipRows} must follow.
   */
  long readSummaries(List<PackedLongReader> inputs) throws IOException {
    storedColumnCounts = new int[inputs.size()];
    for (int i = 0; i < inputs.size(); i++) {
      PackedLongReader input = inputs.get(i);
      storedColumnCounts[i] = (int) input.readLong();
      summary =
          new TableSummary((int) input.readLong(), (int) input.readLong(), (int) input.readLong());
      input.checkContent(
          storedColumnCounts[i] > 0
              && storedColumnCounts[i] <= table.getColumnCount()
              && summary.isConsistent());
    }
    return table.computeLoadedBytes(summary.rowCount());
  }

  void skipRows(List<PackedLongReader> inputs) throws IOException {
    for (int i = 0; i < inputs.size(); i++) {
      PackedLongReader input = inputs.get(i);
      for (int segment = readSegmentOrdinal(input, -1);
          segment != TableWriter.END_OF_TABLE;
          segment = readSegmentOrdinal(input, segment)) {
        input.skipLongs(Long.bitCount(input.readLong()) * storedColumnCounts[i]);
      }
    }
  }

  /**
   * Reads the rows of {@code inputs}, whose length is {@code totalBytes}. It completes one segment
   * at a time, so that another thread can take the page faults ahead.
   */
  void readRows(List<PackedLongReader> inputs, long totalBytes) throws IOException {
    while (derivedRowCount > summary.rowCount()) {
      unindexRow(--derivedRowCount);
    }
    // The counts are not verified yet, but nearly every row takes more than four bytes.
    int maxRowCount = Math.clamp(totalBytes / Integer.BYTES, 0, Integer.MAX_VALUE);
    environment.runConcurrently(
        () -> readSegments(inputs.toArray(PackedLongReader[]::new)),
        () -> {
          table.populateUnits(Math.min(summary.rowCount(), maxRowCount));
          table.populateGroups(Math.min(summary.size(), maxRowCount));
        });
  }

  /** Brings the index and the hashes up to date, after the files have been verified. */
  void deriveState() throws IOException {
    int rowCount = summary.rowCount();
    table.requireUnit(rowCount - 1);
    blockHashes.setRowCount(rowCount);
    if (derivedRowCount == 0) {
      new IndexBuilder(table, summary, blockHashes).build(environment);
    } else {
      for (int row = derivedRowCount; row < rowCount; row++) {
        indexRow(row);
      }
      hashBlocks(derivedRowCount & -BLOCK_ROWS, rowCount);
    }
    derivedRowCount = rowCount;
  }

  /** Makes the table usable, after {@link #deriveState}. */
  void finishTable() {
    table.adoptLoadedRows(summary, blockHashes.getSum());
  }

  /** Returns the number of segments through the last one that any file has. */
  private int readSegments(PackedLongReader[] inputs) throws IOException {
    int[] nextSegments = new int[inputs.length];
    for (int i = 0; i < inputs.length; i++) {
      nextSegments[i] = readSegmentOrdinal(inputs[i], -1);
    }
    int segment = 0;
    while (tryMergeSegment(segment, inputs, nextSegments)) {
      segment++;
    }
    return segment;
  }

  /** Returns false if the table has ended in all files. */
  private boolean tryMergeSegment(int segment, PackedLongReader[] inputs, int[] nextSegments)
      throws IOException {
    boolean hasRemaining = false;
    long readMask = 0;
    for (int i = 0; i < inputs.length; i++) {
      hasRemaining |= nextSegments[i] != TableWriter.END_OF_TABLE;
      if (nextSegments[i] == segment) {
        readMask |= readSegment(segment, inputs[i], storedColumnCounts[i]);
        nextSegments[i] = readSegmentOrdinal(inputs[i], segment);
      }
    }
    if ((long) segment * SEGMENT_ROWS < derivedRowCount) {
      for (int offset = 0; offset < SEGMENT_ROWS; offset += BLOCK_ROWS) {
        int row = segment * SEGMENT_ROWS + offset;
        if ((readMask >>> offset & ((1 << BLOCK_ROWS) - 1)) != 0) {
          hashBlocks(row, Math.min(row + BLOCK_ROWS, derivedRowCount));
        }
      }
    }
    return hasRemaining;
  }

  private static int readSegmentOrdinal(PackedLongReader input, int previous) throws IOException {
    int segment = (int) input.readLong();
    // Every file has a stripe, so a corrupt ordinal cannot take much memory.
    input.checkContent(
        segment == TableWriter.END_OF_TABLE
            || (segment > previous && segment <= previous + Stripes.COUNT));
    return segment;
  }

  /** Returns the mask of the rows that the file has. */
  private long readSegment(int segment, PackedLongReader input, int storedColumnCount)
      throws IOException {
    long storedMask = input.readLong();
    int rowCount = summary.countRows(segment);
    for (long mask = storedMask; mask != 0; mask &= mask - 1) {
      int offset = Long.numberOfTrailingZeros(mask);
      if (offset < rowCount) {
        readRow(segment * SEGMENT_ROWS + offset, input, storedColumnCount);
      } else {
        // The rows that a table has dropped count as changed when they return.
        input.skipLongs(storedColumnCount);
      }
    }
    return storedMask;
  }

  private void readRow(int row, PackedLongReader input, int storedColumnCount) throws IOException {
    long address = table.requireUnit(row);
    long key = input.readLong();
    if (row < derivedRowCount && key != Rows.getColumn(address, 0)) {
      unindexRow(row);
      Rows.putColumn(address, 0, key);
      indexRow(row);
    }
    Rows.putColumn(address, 0, key);
    input.readLongs(Rows.getColumnAddress(address, 1), storedColumnCount - 1);
    RawMemory.clearLongs(
        Rows.getColumnAddress(address, storedColumnCount),
        table.getColumnCount() - storedColumnCount);
  }

  private void hashBlocks(int firstRow, int endRow) {
    blockHashes.addToSum(blockHashes.hashLoadedRows(firstRow, endRow));
  }

  private void indexRow(int row) {
    long key = table.getValue(row, 0);
    if (key != 0) {
      table.indexRow(table.hashKey(key), row);
    }
  }

  private void unindexRow(int row) {
    long key = table.getValue(row, 0);
    if (key != 0) {
      table.unindexRow(table.hashKey(key), row);
    }
  }
}
