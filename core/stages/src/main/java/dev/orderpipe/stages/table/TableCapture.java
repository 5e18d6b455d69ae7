package dev.orderpipe.stages.table;

import static dev.orderpipe.stages.table.Rows.SEGMENT_ROWS;
import static dev.orderpipe.stages.table.Rows.STAMP;

import java.lang.invoke.VarHandle;

/**
 * Lets a worker read one table as it was at a checkpoint, while the polling thread changes it.
 * Neither waits for the other, and {@link #begin} takes constant time.
 *
 * <p>An <i>epoch</i> lasts from one capture to the next. A row's first change in an epoch sets its
 * bit in the mask of that epoch's parity, and stamps the row. If the worker has yet to read the
 * row, that change also copies it to the undo log, and the stamp ends with the copy's location.
 */
final class TableCapture {
  private static final int SMALL_SLAB_ENTRIES = 1024;
  private static final int PROGRESS_STEP_SEGMENTS = 64;

  private final Rows rows;
  private final SharedTableState shared;
  private final int columnCount;
  private final Slabs undoLog;
  private int undoEntryCount;

  /** Changed rows whose bits are not set yet. In one loop, the masks' cache misses overlap. */
  private final int[] unmarkedRows = new int[RowPrefetcher.MAX_KEY_COUNT];

  private int unmarkedCount;

  // The state at the last call of begin.
  private TableSummary summary = TableSummary.EMPTY;
  private int capturedEndRow;
  private int maxRowCount;
  private int capturedParity;
  private long firstLaterStamp;

  /** The worker has finished with all earlier rows. */
  private volatile int firstPendingRow = Integer.MAX_VALUE;

  TableCapture(Rows rows, SharedTableState shared) {
    this.rows = rows;
    this.shared = shared;
    columnCount = rows.getColumnCount();
    undoLog =
        new Slabs(SMALL_SLAB_ENTRIES, Rows.LARGE_SLAB_ROWS, entryCount -> entryCount * columnCount);
  }

  Slabs getUndoLog() {
    return undoLog;
  }

  /** Must precede the change of a row whose stamp is below the epoch's. */
  void recordFirstChange(long[] slab, int offset, int row) {
    unmarkedRows[unmarkedCount++] = row;
    if (unmarkedCount == unmarkedRows.length) {
      markRows(shared.getEpochParity());
    }
    long stamp = shared.epochStamp;
    if (row >= firstPendingRow && row < capturedEndRow) {
      int location = undoLog.requireUnit(undoEntryCount++);
      System.arraycopy(
          slab, offset, undoLog.getSlab(location), getUndoOffset(location), columnCount);
      stamp += location;
      VarHandle.storeStoreFence();
    }
    slab[offset + STAMP] = stamp;
    VarHandle.storeStoreFence();
  }

  /**
   * Captures the table, just after a new epoch has begun. A worker must then call {@link
   * #moveChangesTo}, may read segments in ascending order, and must call {@link #end}.
   */
  void begin(TableSummary summary) {
    this.summary = summary;
    capturedEndRow = rows.getLocation(summary.rowCount());
    maxRowCount = rows.getRequiredUnitCount();
    capturedParity = 1 - shared.getEpochParity();
    markRows(capturedParity);
    firstLaterStamp = shared.epochStamp;
    undoEntryCount = 0;
    firstPendingRow = 0;
  }

  TableSummary getSummary() {
    return summary;
  }

  /**
   * Adds the rows that changed in the captured epoch to {@code masks}, of the segments that remain.
   */
  void moveChangesTo(SegmentValues masks) {
    for (int segment = 0; segment < Math.ceilDiv(maxRowCount, SEGMENT_ROWS); segment++) {
      int row = rows.getLocation(segment * SEGMENT_ROWS);
      long[] slab = rows.getPublishedSlab(row);
      int offset = Rows.getMaskOffset(slab, row, capturedParity);
      if (segment >= summary.getSegmentCount()) {
        masks.setValue(segment, 0);
        slab[offset] = 0;
      } else if (slab[offset] != 0) {
        masks.setValue(segment, masks.getValue(segment) | slab[offset]);
        slab[offset] = 0;
      }
    }
  }

  /** Copies the captured rows of {@code segment}, each after an arbitrary stamp. */
  void readSegment(int segment, long[] target) {
    int firstRow = rows.getLocation(segment * SEGMENT_ROWS);
    long[] slab = rows.getPublishedSlab(firstRow);
    int start = rows.getOffset(firstRow) + STAMP;
    int length = summary.countRows(segment) * (1 + columnCount);
    System.arraycopy(slab, start, target, 0, length);
    // A row is stamped before it changes, so these stamps reveal every change in the copy.
    VarHandle.loadLoadFence();
    for (int offset = 0; offset < length; offset += 1 + columnCount) {
      long stamp = slab[start + offset];
      if (stamp >= firstLaterStamp) {
        VarHandle.loadLoadFence();
        int location = (int) stamp;
        System.arraycopy(
            undoLog.getPublishedSlab(location),
            getUndoOffset(location),
            target,
            offset + 1,
            columnCount);
      }
    }
    // Each update costs the polling thread a cache miss.
    if (firstRow - firstPendingRow >= PROGRESS_STEP_SEGMENTS * SEGMENT_ROWS) {
      firstPendingRow = firstRow;
    }
  }

  void end() {
    firstPendingRow = Integer.MAX_VALUE;
  }

  private void markRows(int parity) {
    long[][] slabs = rows.getAllSlabs();
    for (int i = 0; i < unmarkedCount; i++) {
      int row = unmarkedRows[i];
      long[] slab = slabs[row >>> Slabs.UNIT_INDEX_BITS];
      slab[Rows.getMaskOffset(slab, row, parity)] |= 1L << row;
    }
    unmarkedCount = 0;
  }

  private int getUndoOffset(int location) {
    return Slabs.getUnitIndex(location) * columnCount;
  }
}
