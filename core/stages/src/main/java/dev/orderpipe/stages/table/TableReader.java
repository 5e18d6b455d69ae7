package dev.orderpipe.stages.table;

import static dev.orderpipe.stages.table.Rows.SEGMENT_ROWS;

import dev.orderpipe.io.Environment;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Loads what a {@link TableWriter} wrote. It copies each row to its location, without a lookup, so
 * a later file overwrites an earlier one. Columns that a file lacks are 0, so a new version can
 * append columns to a table without converting its snapshots.
 */
final class TableReader {
  private final Environment environment;
  private final LongTable table;

  /** By slab index. Another thread takes the page faults of the slabs that the load fills. */
  private final Map<Integer, long[]> allocatedSlabs = new ConcurrentHashMap<>();

  private TableSummary summary = TableSummary.EMPTY;

  /** By index of the input. */
  private int[] storedColumnCounts = {};

  TableReader(Environment environment, LongTable table) {
    this.environment = environment;
    this.table = table;
  }

  /**
   * Reads the start of the table's part of consecutive files of a chain, and returns the heap that
   * {@link #readRows} would take. That or {@link #skipRows} must follow.
   */
  long readSummaries(List<PackedLongReader> inputs) throws IOException {
    storedColumnCounts = new int[inputs.size()];
    for (int i = 0; i < inputs.size(); i++) {
      PackedLongReader input = inputs.get(i);
      storedColumnCounts[i] = (int) input.readLong();
      input.checkContent(
          storedColumnCounts[i] > 0 && storedColumnCounts[i] <= table.getColumnCount());
      summary =
          new TableSummary((int) input.readLong(), (int) input.readLong(), (int) input.readLong());
    }
    return table.computeLoadedBytes(summary.rowCount());
  }

  void skipRows(List<PackedLongReader> inputs) throws IOException {
    for (int i = 0; i < inputs.size(); i++) {
      PackedLongReader input = inputs.get(i);
      for (int segment = readSegmentOrdinal(input, -1);
          segment != TableWriter.END_OF_TABLE;
          segment = readSegmentOrdinal(input, segment)) {
        skipSegment(input, storedColumnCounts[i]);
      }
    }
  }

  /**
   * Reads the rows of {@code inputs}, whose length is {@code totalBytes}. It completes one segment
   * at a time, so that another thread can allocate the memory ahead.
   */
  void readRows(List<PackedLongReader> inputs, long totalBytes) throws IOException {
    // The counts are not verified yet, but nearly every row takes more than four bytes.
    int maxRowCount = Math.clamp(totalBytes / Integer.BYTES, 0, Integer.MAX_VALUE);
    int firstSlabIndex = table.getSlabCount();
    int endSlabIndex = table.countSlabs(Math.clamp(summary.rowCount(), 0, maxRowCount));
    environment.runConcurrently(
        () -> readSegments(inputs.toArray(PackedLongReader[]::new)),
        () -> {
          for (int slabIndex = firstSlabIndex; slabIndex < endSlabIndex; slabIndex++) {
            allocatedSlabs.computeIfAbsent(slabIndex, table::allocateSlab);
          }
          table.getIndex().reset(Math.clamp(summary.size(), 0, maxRowCount));
        });
    allocatedSlabs.clear();
  }

  /** Makes the table usable after the last file, and sets the hash of each segment. */
  void finishTable(SegmentValues segmentHashes) throws IOException {
    table.adoptLoadedRows(
        summary, new IndexBuilder(table, summary, segmentHashes).build(environment));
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
    for (int i = 0; i < inputs.length; i++) {
      hasRemaining |= nextSegments[i] != TableWriter.END_OF_TABLE;
      if (nextSegments[i] == segment) {
        // The rows that a table has dropped count as changed when they return.
        if (segment < summary.getSegmentCount()) {
          readSegment(segment, inputs[i], storedColumnCounts[i]);
        } else {
          skipSegment(inputs[i], storedColumnCounts[i]);
        }
        nextSegments[i] = readSegmentOrdinal(inputs[i], segment);
      }
    }
    return hasRemaining;
  }

  private static int readSegmentOrdinal(PackedLongReader input, int previous) throws IOException {
    int segment = (int) input.readLong();
    // Every file has a stripe, so a corrupt ordinal cannot allocate much memory.
    input.checkContent(
        segment == TableWriter.END_OF_TABLE
            || (segment > previous && segment <= previous + Stripes.COUNT));
    return segment;
  }

  private static void skipSegment(PackedLongReader input, int storedColumnCount)
      throws IOException {
    for (int count = Long.bitCount(input.readLong()) * storedColumnCount; count > 0; count--) {
      input.readLong();
    }
  }

  private void readSegment(int segment, PackedLongReader input, int storedColumnCount)
      throws IOException {
    int firstOrdinal = segment * SEGMENT_ROWS;
    for (int index = table.getSlabCount(); index < table.countSlabs(firstOrdinal + 1); index++) {
      table.addSlab(index, allocatedSlabs.computeIfAbsent(index, table::allocateSlab));
    }
    int firstRow = table.requireUnit(firstOrdinal);
    long[] slab = table.getSlab(firstRow);
    for (long mask = input.readLong(); mask != 0; mask &= mask - 1) {
      int offset = table.getOffset(firstRow + Long.numberOfTrailingZeros(mask));
      input.readLongs(slab, offset, storedColumnCount);
      Arrays.fill(slab, offset + storedColumnCount, offset + table.getColumnCount(), 0);
    }
  }
}
