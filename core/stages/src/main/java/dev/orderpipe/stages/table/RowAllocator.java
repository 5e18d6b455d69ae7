package dev.orderpipe.stages.table;

import static dev.orderpipe.stages.table.Rows.OCCUPIED_MASK;
import static dev.orderpipe.stages.table.Rows.SEGMENT_ROWS;

import java.util.Arrays;
import java.util.BitSet;

/**
 * Tracks which rows are occupied, and allocates the lowest vacant one. That depends on nothing but
 * the occupied rows, so a replica that loaded a snapshot allocates like one that did not.
 */
final class RowAllocator {
  private static final long ALL_ROWS = -1L;

  private final Rows rows;
  private final TableCapture capture;

  /** One bit per segment, set if it has a vacant row. */
  private long[] vacancyWords = new long[1];

  private final BitSet nonZeroVacancyWords = new BitSet();
  private int segmentCount;

  RowAllocator(Rows rows, TableCapture capture) {
    this.rows = rows;
    this.capture = capture;
  }

  int getSegmentCount() {
    return segmentCount;
  }

  int allocateRow() {
    if (nonZeroVacancyWords.isEmpty()) {
      addVacantSegment();
    }
    int word = nonZeroVacancyWords.nextSetBit(0);
    int segment = word * Long.SIZE + Long.numberOfTrailingZeros(vacancyWords[word]);
    long occupiedMask = rows.getHeaderField(segment, OCCUPIED_MASK);
    int row = Rows.getFirstRow(segment, ~occupiedMask);
    rows.setHeaderField(segment, OCCUPIED_MASK, occupiedMask | (1L << row));
    if ((occupiedMask | (1L << row)) == ALL_ROWS) {
      toggleVacancy(segment);
    }
    return row;
  }

  void releaseRow(int row) {
    int segment = Rows.getSegment(row);
    long occupiedMask = rows.getHeaderField(segment, OCCUPIED_MASK);
    rows.setHeaderField(segment, OCCUPIED_MASK, occupiedMask & ~(1L << row));
    if (occupiedMask == ALL_ROWS) {
      toggleVacancy(segment);
    }
  }

  int findOccupiedRow(int fromRow) {
    long searchedMask = ALL_ROWS << fromRow;
    for (int segment = Rows.getSegment(fromRow); segment < segmentCount; segment++) {
      long mask = rows.getHeaderField(segment, OCCUPIED_MASK) & searchedMask;
      if (mask != 0) {
        return Rows.getFirstRow(segment, mask);
      }
      searchedMask = ALL_ROWS;
    }
    return LongTable.ABSENT;
  }

  /** Leaves the rows to a running snapshot: a segment is vacated only when it is used again. */
  void clear() {
    segmentCount = 0;
    Arrays.fill(vacancyWords, 0);
    nonZeroVacancyWords.clear();
  }

  /** Appends a segment that has memory, and whose keys agree with {@code occupiedMask}. */
  void addSegment(long occupiedMask) {
    if (segmentCount == vacancyWords.length * Long.SIZE) {
      vacancyWords = Arrays.copyOf(vacancyWords, 2 * vacancyWords.length);
    }
    rows.setHeaderField(segmentCount, OCCUPIED_MASK, occupiedMask);
    if (occupiedMask != ALL_ROWS) {
      toggleVacancy(segmentCount);
    }
    segmentCount++;
  }

  private void addVacantSegment() {
    rows.requireSegment(segmentCount);
    capture.includeSegment(segmentCount);
    for (int row = segmentCount * SEGMENT_ROWS; row < (segmentCount + 1) * SEGMENT_ROWS; row++) {
      capture.recordChange(row);
      rows.clearKey(row);
    }
    addSegment(0);
  }

  private void toggleVacancy(int segment) {
    int word = segment / Long.SIZE;
    vacancyWords[word] ^= 1L << segment;
    nonZeroVacancyWords.set(word, vacancyWords[word] != 0);
  }
}
