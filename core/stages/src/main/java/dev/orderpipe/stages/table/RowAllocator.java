package dev.orderpipe.stages.table;

import static dev.orderpipe.stages.table.Rows.OCCUPIED_MASK;
import static dev.orderpipe.stages.table.Rows.SEGMENT_ROWS;

import java.util.Arrays;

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

  /** One bit per element of {@link #vacancyWords}, set if that is not 0. */
  private long[] summaryWords = new long[1];

  /** All earlier summary words are 0. */
  private int firstSummaryIndex;

  private int segmentCount;

  RowAllocator(Rows rows, TableCapture capture) {
    this.rows = rows;
    this.capture = capture;
  }

  int getSegmentCount() {
    return segmentCount;
  }

  int allocateRow() {
    if (summaryWords[firstSummaryIndex] == 0) {
      findOrAddVacancy();
    }
    int word = findFirstBit(summaryWords, firstSummaryIndex);
    int segment = findFirstBit(vacancyWords, word);
    long occupiedMask = rows.getHeaderField(segment, OCCUPIED_MASK);
    int row = Rows.getFirstRow(segment, ~occupiedMask);
    occupiedMask |= 1L << row;
    rows.setHeaderField(segment, OCCUPIED_MASK, occupiedMask);
    vacancyWords[word] ^= testZero(~occupiedMask) << segment;
    summaryWords[firstSummaryIndex] ^= testZero(vacancyWords[word]) << word;
    return row;
  }

  void releaseRow(long[] slab, int row) {
    int segment = Rows.getSegment(row);
    slab[Rows.getHeaderOffset(segment, OCCUPIED_MASK)] &= ~(1L << row);
    markVacancy(segment);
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
    Arrays.fill(summaryWords, 0);
  }

  /** Appends a segment that has memory, and whose keys agree with {@code occupiedMask}. */
  void addSegment(long occupiedMask) {
    if (segmentCount == vacancyWords.length * Long.SIZE) {
      vacancyWords = Arrays.copyOf(vacancyWords, 2 * vacancyWords.length);
      summaryWords = Arrays.copyOf(summaryWords, Math.ceilDiv(vacancyWords.length, Long.SIZE));
    }
    rows.setHeaderField(segmentCount, OCCUPIED_MASK, occupiedMask);
    if (occupiedMask != ALL_ROWS) {
      markVacancy(segmentCount);
    }
    segmentCount++;
  }

  private void addVacantSegment() {
    rows.requireSegment(segmentCount);
    capture.includeSegment(segmentCount);
    for (int row = segmentCount * SEGMENT_ROWS; row < (segmentCount + 1) * SEGMENT_ROWS; row++) {
      capture.recordChange(rows.getSlab(row), row);
      rows.clearKey(row);
    }
    addSegment(0);
  }

  private void findOrAddVacancy() {
    while (summaryWords[firstSummaryIndex] == 0 && firstSummaryIndex < summaryWords.length - 1) {
      firstSummaryIndex++;
    }
    if (summaryWords[firstSummaryIndex] == 0) {
      addVacantSegment();
    }
  }

  private void markVacancy(int segment) {
    int word = segment / Long.SIZE;
    vacancyWords[word] |= 1L << segment;
    summaryWords[word / Long.SIZE] |= 1L << word;
    firstSummaryIndex = Math.min(firstSummaryIndex, word / Long.SIZE);
  }

  private static int findFirstBit(long[] words, int wordIndex) {
    return wordIndex * Long.SIZE + Long.numberOfTrailingZeros(words[wordIndex]);
  }

  /** Returns 1 if {@code value} is 0, and otherwise 0. A branch on it would be mispredicted. */
  private static long testZero(long value) {
    return ((value - 1) & ~value) >>> (Long.SIZE - 1);
  }
}
