package dev.orderpipe.stages.table;

import dev.orderpipe.io.Environment;
import java.io.IOException;
import java.util.List;

/**
 * Loads what a {@link TableWriter} wrote. It copies each row to its index, without a lookup, so a
 * later file overwrites an earlier one.
 */
final class TableReader {
  private final Environment environment;
  private final LongTable table;
  private final Rows rows;
  private final SlabSupplier slabs;
  private int segmentCount;
  private long rowCount;

  TableReader(Environment environment, LongTable table) {
    this.environment = environment;
    this.table = table;
    rows = table.getRows();
    slabs = new SlabSupplier(rows);
  }

  /**
   * Reads the start of the table's part of consecutive files of a chain, and returns the heap that
   * {@link #readRows} would take. That or {@link #skipRows} must follow.
   */
  long readCounts(List<PackedLongReader> inputs) throws IOException {
    for (PackedLongReader input : inputs) {
      segmentCount = (int) input.readLong();
      rowCount = input.readLong();
    }
    return table.computeLoadedBytes(segmentCount);
  }

  void skipRows(List<PackedLongReader> inputs) throws IOException {
    for (PackedLongReader input : inputs) {
      for (int segment = readSegmentIndex(input, -1);
          segment != TableWriter.END_OF_TABLE;
          segment = readSegmentIndex(input, segment)) {
        skipSegment(input);
      }
    }
  }

  /**
   * Reads the rows of {@code inputs}, whose length is {@code totalBytes}. It completes one segment
   * at a time, so that another thread can allocate the memory ahead.
   */
  void readRows(List<PackedLongReader> inputs, long totalBytes) throws IOException {
    // The counts are not verified yet, but a row takes more than a long.
    int maxRowCount = Math.clamp(totalBytes / Long.BYTES, 0, Integer.MAX_VALUE);
    environment.runConcurrently(
        () -> readSegments(inputs.toArray(PackedLongReader[]::new)),
        () -> {
          slabs.allocateAhead(Math.clamp(segmentCount, 0, Rows.getSegment(maxRowCount)));
          table.getIndex().reset(Math.clamp(rowCount, 0, maxRowCount));
        });
  }

  /** Makes the table usable after the last file, and returns the hash of each segment. */
  long[] finishTable() {
    return table.adoptLoadedRows(segmentCount, rowCount);
  }

  /** Returns the number of segments through the last one that any file has. */
  private int readSegments(PackedLongReader[] inputs) throws IOException {
    int[] nextSegments = new int[inputs.length];
    for (int i = 0; i < inputs.length; i++) {
      nextSegments[i] = readSegmentIndex(inputs[i], -1);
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
    for (int i = 0; i < inputs.length; i++) {
      hasRemaining |= nextSegments[i] != TableWriter.END_OF_TABLE;
      if (nextSegments[i] == segment) {
        // A segment that the table has lost is saved in full when it returns.
        if (segment < segmentCount) {
          readSegment(segment, inputs[i]);
        } else {
          skipSegment(inputs[i]);
        }
        nextSegments[i] = readSegmentIndex(inputs[i], segment);
      }
    }
    return hasRemaining;
  }

  private static int readSegmentIndex(PackedLongReader input, int previous) throws IOException {
    int segment = (int) input.readLong();
    // Every file has a stripe, so a corrupt index cannot allocate much memory.
    input.checkContent(
        segment == TableWriter.END_OF_TABLE
            || (segment > previous && segment <= previous + Stripes.COUNT));
    return segment;
  }

  private void skipSegment(PackedLongReader input) throws IOException {
    input.readLong();
    long occupiedMask = input.readLong();
    for (int i = Long.bitCount(occupiedMask) * rows.getWidth(); i > 0; i--) {
      input.readLong();
    }
  }

  private void readSegment(int segment, PackedLongReader input) throws IOException {
    slabs.requireSegment(segment);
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
