package dev.orderpipe.stages.table;

import static dev.orderpipe.stages.table.Rows.EVEN_CHANGED_MASK;
import static dev.orderpipe.stages.table.Rows.ODD_CHANGED_MASK;

/**
 * Lets a worker read one table as it was at a checkpoint, while the polling thread changes it.
 *
 * <p>Each segment has two masks of changed rows, which swap roles at each {@link #begin}: the
 * polling thread fills one, and the worker empties the other. So a checkpoint takes constant time.
 */
final class TableCapture {
  private static final int PROGRESS_STEP_SEGMENTS = 64;

  private final Rows rows;
  private final UndoLog undoLog;
  private int changedMaskField = EVEN_CHANGED_MASK;

  /** The most segments that the table has had. No other segment has a changed row. */
  private int maxSegmentCount;

  // The table at the last call of begin.
  private int capturedMaskField = ODD_CHANGED_MASK;
  private int capturedMaxSegmentCount;
  private TableSummary summary = TableSummary.EMPTY;

  /** The worker has finished with all earlier segments. */
  private volatile int firstPendingSegment = Integer.MAX_VALUE;

  TableCapture(Rows rows) {
    this.rows = rows;
    undoLog = new UndoLog(rows);
  }

  Slabs getSlabs() {
    return undoLog.getSlabs();
  }

  long getUsedBytes() {
    return undoLog.getUsedBytes();
  }

  /** Must precede the first {@link #recordChange} in {@code segment}. */
  void includeSegment(int segment) {
    maxSegmentCount = Math.max(maxSegmentCount, segment + 1);
  }

  /** Declares that {@code segment} equals its content in the loaded snapshot. */
  void markLoaded(int segment) {
    includeSegment(segment);
    rows.setHeaderField(segment, changedMaskField, 0);
  }

  /** Must precede every change of {@code row}, which is in {@code slab}, also of a vacant one. */
  void recordChange(long[] slab, int row) {
    int offset = Rows.getHeaderOffset(Rows.getSegment(row), changedMaskField);
    if ((slab[offset] & (1L << row)) == 0) {
      slab[offset] |= 1L << row;
      saveRowIfPending(row);
    }
  }

  private void saveRowIfPending(int row) {
    int segment = Rows.getSegment(row);
    if (segment >= firstPendingSegment && segment < summary.segmentCount()) {
      undoLog.saveRow(row);
    }
  }

  /**
   * Captures the table. A worker must then call {@link #moveChangesTo}, may read segments in
   * ascending order, and must call {@link #end}.
   */
  void begin(TableSummary summary) {
    this.summary = summary;
    capturedMaxSegmentCount = maxSegmentCount;
    int emptyMaskField = capturedMaskField;
    capturedMaskField = changedMaskField;
    changedMaskField = emptyMaskField;
    undoLog.clear();
    firstPendingSegment = 0;
  }

  TableSummary getSummary() {
    return summary;
  }

  /** Adds the rows that changed before the capture to {@code masks}. */
  void moveChangesTo(SegmentValues masks) {
    for (int segment = 0; segment < capturedMaxSegmentCount; segment++) {
      long mask = rows.takeHeaderField(segment, capturedMaskField);
      if (segment < summary.segmentCount()) {
        masks.setValue(segment, masks.getValue(segment) | mask);
      }
    }
  }

  void readSegment(int segment, long[] target) {
    undoLog.copyOriginalSegment(segment, target);
    // Each update costs the polling thread a cache miss.
    if (segment - firstPendingSegment >= PROGRESS_STEP_SEGMENTS) {
      firstPendingSegment = segment;
    }
  }

  void end() {
    firstPendingSegment = Integer.MAX_VALUE;
  }
}
