package dev.orderpipe.stages.table;

import static dev.orderpipe.stages.table.Rows.SEGMENT_ROWS;

import dev.orderpipe.storage.CorruptFileException;
import java.io.IOException;
import java.util.Arrays;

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
  private long[] unsavedMasks = new long[0];

  /** By segment, the hash of its rows when it was last read. */
  private long[] segmentHashes = new long[0];

  TableWriter(LongTable table) {
    capture = table.getCapture();
    hasher = table.getHasher();
    width = table.getRows().getWidth();
    segmentRows = new long[SEGMENT_ROWS * width];
  }

  void setSegmentHashes(long[] loadedHashes) {
    segmentHashes = loadedHashes;
  }

  /** Starts on a new capture, and returns the number of longs in its unsaved rows. */
  long collectChanges() {
    int segmentCount = capture.getSummary().segmentCount();
    if (unsavedMasks.length != segmentCount) {
      unsavedMasks = Arrays.copyOf(unsavedMasks, segmentCount);
      segmentHashes = Arrays.copyOf(segmentHashes, segmentCount);
    }
    capture.moveChangesTo(unsavedMasks);
    long rowCount = 0;
    for (long mask : unsavedMasks) {
      rowCount += Long.bitCount(mask);
    }
    return rowCount * width;
  }

  /** Returns the number of longs in all captured rows. */
  long getTotalSize() {
    return (long) unsavedMasks.length * SEGMENT_ROWS * width;
  }

  /**
   * Writes the unsaved rows, and all rows of {@code stripes}.
   *
   * @throws CorruptFileException if the rows do not add up to the captured hash
   */
  void writeTable(int stripes, PackedLongWriter output) throws IOException {
    TableSummary summary = capture.getSummary();
    output.writeLong(summary.segmentCount());
    output.writeLong(summary.rowCount());
    long hash = 0;
    for (int segment = 0; segment < summary.segmentCount(); segment++) {
      long savedMask = Stripes.containsSegment(stripes, segment) ? -1L : unsavedMasks[segment];
      if (savedMask != 0) {
        writeSegment(segment, savedMask, output);
      }
      hash += segmentHashes[segment];
    }
    output.writeLong(END_OF_TABLE);
    if (hash != summary.contentHash()) {
      throw new CorruptFileException("snapshot", "the rows differ from the state hash");
    }
  }

  void markSaved() {
    Arrays.fill(unsavedMasks, 0);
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
    segmentHashes[segment] = hash;
    return occupiedMask;
  }
}
