package dev.orderpipe.stages.table;

import java.io.IOException;

/**
 * Loads what a {@link TableWriter} wrote. It copies each row to its index, without a lookup, so a
 * later file overwrites an earlier one.
 */
final class TableReader {
  private final LongTable table;
  private final Rows rows;
  private int segmentCount;
  private long rowCount;

  TableReader(LongTable table) {
    this.table = table;
    rows = table.getRows();
  }

  /** Reads the table's part of the next file of a chain. */
  void readTable(PackedLongReader input) throws IOException {
    segmentCount = (int) input.readLong();
    rowCount = input.readLong();
    int previous = -1;
    int segment;
    while ((segment = (int) input.readLong()) != TableWriter.END_OF_TABLE) {
      // Every file has a stripe, so a corrupt index cannot allocate much memory.
      input.checkContent(segment > previous && segment <= previous + Stripes.COUNT);
      readSegment(segment, input);
      previous = segment;
    }
  }

  /** Makes the table usable after the last file, and returns the hash of each segment. */
  long[] finishTable() {
    return table.adoptLoadedRows(segmentCount, rowCount);
  }

  private void readSegment(int segment, PackedLongReader input) throws IOException {
    rows.requireSegment(segment);
    long savedMask = input.readLong();
    long occupiedMask = input.readLong();
    for (long mask = savedMask & ~occupiedMask; mask != 0; mask &= mask - 1) {
      rows.clearKey(Rows.getFirstRow(segment, mask));
    }
    for (long mask = occupiedMask; mask != 0; mask &= mask - 1) {
      int row = Rows.getFirstRow(segment, mask);
      long[] slab = rows.getSlab(row);
      int offset = rows.getOffset(row);
      for (int i = 0; i < rows.getWidth(); i++) {
        slab[offset + i] = input.readLong();
      }
    }
  }
}
