package dev.orderpipe.stages.table;

import java.io.IOException;

/** Loads what a {@link TableWriter} wrote. */
final class TableReader {
  private final LongTable table;
  private final Rows rows;

  TableReader(LongTable table) {
    this.table = table;
    rows = table.getRows();
  }

  void readTable(PackedLongReader input) throws IOException {
    int segmentCount = (int) input.readLong();
    long rowCount = input.readLong();
    for (int segment = 0; segment < segmentCount; segment++) {
      readSegment(segment, input);
    }
    table.adoptLoadedRows(segmentCount, rowCount);
  }

  private void readSegment(int segment, PackedLongReader input) throws IOException {
    rows.requireSegment(segment);
    long occupiedMask = input.readLong();
    for (long mask = ~occupiedMask; mask != 0; mask &= mask - 1) {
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
