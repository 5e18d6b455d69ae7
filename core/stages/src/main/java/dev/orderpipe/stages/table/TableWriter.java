package dev.orderpipe.stages.table;

import static dev.orderpipe.stages.table.Rows.SEGMENT_ROWS;

import dev.orderpipe.storage.CorruptFileException;
import java.io.IOException;

/**
 * Writes one table's part of a snapshot file, on a worker: the counts of segments and rows, and
 * then each segment's mask of occupied rows, followed by those rows.
 */
final class TableWriter {
  private final TableCapture capture;
  private final RowHasher hasher;
  private final int width;
  private final long[] segmentRows;

  TableWriter(LongTable table) {
    capture = table.getCapture();
    hasher = table.getHasher();
    width = table.getRows().getWidth();
    segmentRows = new long[SEGMENT_ROWS * width];
  }

  /**
   * Writes the captured rows.
   *
   * @throws CorruptFileException if they do not add up to the captured hash
   */
  void writeTable(PackedLongWriter output) throws IOException {
    TableSummary summary = capture.getSummary();
    output.writeLong(summary.segmentCount());
    output.writeLong(summary.rowCount());
    long hash = 0;
    for (int segment = 0; segment < summary.segmentCount(); segment++) {
      capture.readSegment(segment, segmentRows);
      hash += writeSegment(output);
    }
    if (hash != summary.contentHash()) {
      throw new CorruptFileException("snapshot", "the rows differ from the state hash");
    }
  }

  /** Returns the hash of the segment's rows. */
  private long writeSegment(PackedLongWriter output) throws IOException {
    long occupiedMask = 0;
    long hash = 0;
    for (int i = 0; i < SEGMENT_ROWS; i++) {
      if (segmentRows[i * width] != 0) {
        occupiedMask |= 1L << i;
        hash += hasher.hashRow(segmentRows, i * width);
      }
    }
    output.writeLong(occupiedMask);
    for (long mask = occupiedMask; mask != 0; mask &= mask - 1) {
      int offset = Long.numberOfTrailingZeros(mask) * width;
      for (int i = 0; i < width; i++) {
        output.writeLong(segmentRows[offset + i]);
      }
    }
    return hash;
  }
}
