package dev.orderpipe.stages.table;

import static dev.orderpipe.stages.table.Rows.SEGMENT_ROWS;

import dev.orderpipe.storage.CorruptFileException;
import java.io.IOException;

/**
 * Writes one table's part of each snapshot file, on a worker. The counts of segments and rows come
 * first. Each segment with saved rows then has its index, the masks of the saved rows and of the
 * occupied ones among them, and those rows. {@link #END_OF_TABLE} follows the last.
 */
final class TableWriter {
  static final int END_OF_TABLE = -1;

  private final TableCapture capture;
  private final RowHasher hasher;
  private final int width;
  private final long[] segmentRows;

  /** By segment, the rows that have changed since the newest file. */
  private final SegmentValues unsavedMasks = new SegmentValues();

  /** By segment, the hash of its rows when it was last read. */
  private final SegmentValues segmentHashes = new SegmentValues();

  private int segmentCount;

  TableWriter(LongTable table) {
    capture = table.getCapture();
    hasher = table.getHasher();
    width = table.getRows().getWidth();
    segmentRows = new long[SEGMENT_ROWS * width];
  }

  void setSegmentHashes(long[] loadedHashes) {
    for (int segment = 0; segment < loadedHashes.length; segment++) {
      segmentHashes.setValue(segment, loadedHashes[segment]);
    }
  }

  /** Starts on a new capture, and returns the number of longs in its unsaved rows. */
  long collectChanges() {
    segmentCount = capture.getSummary().segmentCount();
    capture.moveChangesTo(unsavedMasks);
    long rowCount = 0;
    for (int segment = 0; segment < segmentCount; segment++) {
      rowCount += Long.bitCount(unsavedMasks.getValue(segment));
    }
    return rowCount * width;
  }

  /** Returns the number of longs in all captured rows. */
  long getTotalSize() {
    return (long) segmentCount * SEGMENT_ROWS * width;
  }

  /**
   * Writes the unsaved rows, and all rows of {@code stripes}.
   *
   * @throws CorruptFileException if the rows do not add up to the captured hash
   */
  void writeTable(int stripes, PackedLongWriter output) throws IOException {
    TableSummary summary = capture.getSummary();
    output.writeLong(segmentCount);
    output.writeLong(summary.rowCount());
    long hash = 0;
    for (int segment = 0; segment < segmentCount; segment++) {
      long savedMask =
          Stripes.containsSegment(stripes, segment) ? -1L : unsavedMasks.getValue(segment);
      if (savedMask != 0) {
        writeSegment(segment, savedMask, output);
      }
      hash += segmentHashes.getValue(segment);
    }
    output.writeLong(END_OF_TABLE);
    if (hash != summary.contentHash()) {
      throw new CorruptFileException("snapshot", "the rows differ from the state hash");
    }
  }

  void markSaved() {
    for (int segment = 0; segment < segmentCount; segment++) {
      unsavedMasks.setValue(segment, 0);
    }
  }

  private void writeSegment(int segment, long savedMask, PackedLongWriter output)
      throws IOException {
    long occupiedMask = readSegment(segment) & savedMask;
    output.writeLong(segment);
    output.writeLong(savedMask);
    output.writeLong(occupiedMask);
    for (long mask = occupiedMask; mask != 0; mask &= mask - 1) {
      int offset = Long.numberOfTrailingZeros(mask) * width;
      for (int i = 0; i < width; i++) {
        output.writeLong(segmentRows[offset + i]);
      }
    }
  }

  /** Copies and hashes {@code segment}, and returns the mask of its occupied rows. */
  private long readSegment(int segment) {
    capture.readSegment(segment, segmentRows);
    long occupiedMask = 0;
    long hash = 0;
    for (int i = 0; i < SEGMENT_ROWS; i++) {
      if (segmentRows[i * width] != 0) {
        occupiedMask |= 1L << i;
        hash += hasher.hashRow(segmentRows, i * width);
      }
    }
    segmentHashes.setValue(segment, hash);
    return occupiedMask;
  }
}
