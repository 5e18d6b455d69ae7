package dev.orderpipe.stages.table;

import static dev.orderpipe.stages.table.BlockHashes.BLOCK_MASK;
import static dev.orderpipe.stages.table.BlockHashes.BLOCK_ROWS;
import static dev.orderpipe.stages.table.Rows.SEGMENT_ROWS;

import dev.orderpipe.storage.block.RawMemory;
import java.io.IOException;

/**
 * Writes one table's part of each snapshot file, on a worker. The column count and the {@link
 * TableSummary} come first, and then the chunks of a {@link ChunkWriter}.
 */
final class TableWriter {
  /** The changed rows of so many segments are prefetched together. */
  private static final int PREFETCHED_SEGMENTS = 32;

  private static final int CACHE_LINE_BYTES = 64;

  private final LongTable table;
  private final TableCapture capture;
  private final BlockHashes blockHashes;
  private final int columnCount;
  private final long[] blockRows;

  /** By segment, the rows that have changed since the newest file. */
  private final Slabs unsavedMasks;

  private TableSummary summary = TableSummary.EMPTY;

  /** That of the newest file. Later segments are appended, and supersede nothing. */
  private int savedSegmentCount;

  @SuppressWarnings("unused") // Keeps the compiler from removing the loads.
  private long sink;

  TableWriter(LongTable table, BlockHashes blockHashes) {
    this.table = table;
    this.blockHashes = blockHashes;
    capture = table.getCapture();
    columnCount = table.getColumnCount();
    blockRows = new long[BLOCK_ROWS * columnCount];
    unsavedMasks = new Slabs(table.getSharedState().memory, Long.BYTES);
  }

  /**
   * Starts on a new capture, and returns about the number of longs that it supersedes in the chain.
   */
  long collectChanges() {
    summary = capture.getSummary();
    return capture.moveChangesTo(unsavedMasks, savedSegmentCount) * columnCount;
  }

  /** Returns the number of longs in all captured rows. */
  long getTotalSize() {
    return (long) summary.rowCount() * columnCount;
  }

  /** Writes the unsaved rows, and all rows of {@code stripes}. Returns the hash of all rows. */
  long writeTable(Stripes stripes, ChunkWriter output) throws IOException {
    output.writeLong(columnCount);
    output.writeLong(summary.rowCount());
    output.writeLong(summary.size());
    output.writeLong(summary.firstVacantRow());
    blockHashes.setRowCount(summary.rowCount());
    int segmentCount = summary.getSegmentCount();
    for (int segment = 0; segment < segmentCount; segment++) {
      if (segment % PREFETCHED_SEGMENTS == 0) {
        prefetchBlocks(stripes, segment, Math.min(segment + PREFETCHED_SEGMENTS, segmentCount));
      }
      long changedMask = selectRows(stripes, segment);
      if (changedMask != 0) {
        writeSegment(segment, changedMask, output);
      }
    }
    output.endTable();
    return blockHashes.getSum();
  }

  void markLoaded() {
    savedSegmentCount = Math.ceilDiv(table.getRowCount(), SEGMENT_ROWS);
  }

  void markSaved() {
    savedSegmentCount = summary.getSegmentCount();
    for (int segment = 0; segment < summary.getSegmentCount(); segment++) {
      RawMemory.putLong(unsavedMasks.getUnitAddress(segment), 0);
    }
  }

  /**
   * Returns the mask of the rows to write. It may include dropped rows, which keep their memory.
   */
  private long selectRows(Stripes stripes, int segment) {
    return stripes.containsSegment(segment)
        ? -1L >>> (SEGMENT_ROWS - summary.countRows(segment))
        : RawMemory.getLong(unsavedMasks.getUnitAddress(segment));
  }

  /** Reads the blocks to write in a short loop, whose cache misses overlap. */
  private void prefetchBlocks(Stripes stripes, int firstSegment, int endSegment) {
    long blockBytes = BLOCK_ROWS * table.unitBytes;
    long sum = 0;
    for (int segment = firstSegment; segment < endSegment; segment++) {
      for (long mask = selectRows(stripes, segment); mask != 0; ) {
        int index = Long.numberOfTrailingZeros(mask) & -BLOCK_ROWS;
        mask &= ~(BLOCK_MASK << index);
        long address = table.getUnitAddress(segment * SEGMENT_ROWS + index);
        for (long offset = 0; offset < blockBytes; offset += CACHE_LINE_BYTES) {
          sum += RawMemory.getLong(address + offset);
        }
      }
    }
    sink = sum;
  }

  /** {@code changedMask} may include rows that the table has dropped, which changed their block. */
  private void writeSegment(int segment, long changedMask, ChunkWriter output) throws IOException {
    int rowCount = summary.countRows(segment);
    output.beginSegment(segment, changedMask & (-1L >>> (SEGMENT_ROWS - rowCount)));
    for (long mask = changedMask; mask != 0; ) {
      int index = Long.numberOfTrailingZeros(mask) & -BLOCK_ROWS;
      if (index < rowCount) {
        int count = Math.min(BLOCK_ROWS, rowCount - index);
        writeBlock(segment * SEGMENT_ROWS + index, count, mask >>> index, output);
      }
      mask &= ~(BLOCK_MASK << index);
    }
  }

  private void writeBlock(int firstRow, int count, long savedMask, ChunkWriter output) {
    capture.readRows(firstRow, count, blockRows);
    blockHashes.setHash(firstRow / BLOCK_ROWS, table.hashRows(firstRow, count, blockRows));
    for (int i = 0; i < count; i++) {
      if (((savedMask >>> i) & 1) != 0) {
        output.writeRow(blockRows, i * columnCount, columnCount);
      }
    }
  }
}
