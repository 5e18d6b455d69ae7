package dev.orderpipe.stages.table;

import static dev.orderpipe.stages.table.Rows.SEGMENT_ROWS;
import static dev.orderpipe.stages.table.Rows.STAMP;

import dev.orderpipe.io.Invariants;
import dev.orderpipe.storage.block.RawMemory;
import java.lang.invoke.VarHandle;

/**
 * Lets a worker read one table as it was at a checkpoint, while the polling thread changes it.
 * Neither waits for the other, and {@link #begin} takes constant time.
 *
 * <p>An <i>epoch</i> lasts from one capture to the next. A row's first change in an epoch sets its
 * bit in its segment's mask of that epoch's parity, and stamps the row. If the worker has yet to
 * read the row, that change also copies it to the undo log, and the stamp ends with the copy's
 * index.
 */
final class TableCapture {
  private static final int MAX_UNMARKED_ROWS = 256;
  private static final int PROGRESS_STEP_ROWS = 4096;

  private final Rows rows;
  private final SharedTableState shared;
  private final int columnCount;
  private final Slabs undoLog;
  private int undoEntryCount;

  /** By segment: the masks of both parities. */
  private final Slabs masks;

  /** Changed rows whose bits are not set yet. In one loop, the masks' cache misses overlap. */
  private final int[] unmarkedRows = new int[MAX_UNMARKED_ROWS];

  private int unmarkedCount;

  // The state at the last call of begin.
  private TableSummary summary = TableSummary.EMPTY;
  private int capturedRowCount;
  private int maskCount;
  private int capturedParity;
  private long firstLaterStamp;

  /** The worker has finished with all earlier rows. */
  private volatile int firstPendingRow = Integer.MAX_VALUE;

  TableCapture(Rows rows, SharedTableState shared) {
    this.rows = rows;
    this.shared = shared;
    columnCount = rows.getColumnCount();
    undoLog = new Slabs(shared.memory, columnCount * Long.BYTES);
    masks = new Slabs(shared.memory, 2 * Long.BYTES);
  }

  Slabs getUndoLog() {
    return undoLog;
  }

  Slabs getMasks() {
    return masks;
  }

  /** Must precede the first change of a row below {@code rowCount}, which is positive. */
  void requireMasks(int rowCount) {
    masks.requireUnit((rowCount - 1) / SEGMENT_ROWS);
  }

  /** Must precede the change of a row whose stamp is below the epoch's. */
  void recordFirstChange(long address, int row) {
    Invariants.check(row >= 0, "a changed row is not absent");
    unmarkedRows[unmarkedCount++] = row;
    if (unmarkedCount == unmarkedRows.length) {
      markRows(shared.getEpochParity());
    }
    long stamp = SharedTableState.getEpochStamp(shared.address);
    if (row >= firstPendingRow && row < capturedRowCount) {
      RawMemory.copyLongs(
          Rows.getColumnAddress(address, 0), undoLog.requireUnit(undoEntryCount), columnCount);
      stamp += undoEntryCount++;
      VarHandle.storeStoreFence();
    }
    Rows.putColumn(address, STAMP, stamp);
    VarHandle.storeStoreFence();
  }

  /**
   * Captures the table, just after a new epoch has begun. A worker must then call {@link
   * #moveChangesTo}, may read rows in ascending order, and must call {@link #end}.
   */
  void begin(TableSummary summary) {
    this.summary = summary;
    capturedRowCount = summary.rowCount();
    maskCount = masks.getRequiredUnitCount();
    capturedParity = 1 - shared.getEpochParity();
    markRows(capturedParity);
    firstLaterStamp = SharedTableState.getEpochStamp(shared.address);
    undoEntryCount = 0;
    firstPendingRow = 0;
  }

  TableSummary getSummary() {
    return summary;
  }

  /**
   * Adds the rows that changed in the captured epoch to {@code target}, which has one mask per
   * segment, and clears those of dropped segments. Returns the number of rows in the masks of its
   * first {@code countedSegmentCount} segments.
   */
  long moveChangesTo(Slabs target, int countedSegmentCount) {
    int segmentCount = summary.getSegmentCount();
    long rowCount = 0;
    for (int segment = 0; segment < maskCount; segment++) {
      long source = getMaskAddress(segment, capturedParity);
      long address = target.requireUnit(segment);
      long changes = RawMemory.getLong(source);
      long mask = segment < segmentCount ? RawMemory.getLong(address) | changes : 0;
      RawMemory.putLong(address, mask);
      rowCount += segment < countedSegmentCount ? Long.bitCount(mask) : 0;
      if (changes != 0) {
        RawMemory.putLong(source, 0);
      }
    }
    return rowCount;
  }

  /** Copies the columns of {@code count} captured rows of one segment to {@code target}. */
  void readRows(int firstRow, int count, long[] target) {
    int width = columnCount;
    long start = rows.getUnitAddress(firstRow);
    long rowBytes = rows.unitBytes;
    for (int i = 0; i < count; i++) {
      RawMemory.readLongs(Rows.getColumnAddress(start + i * rowBytes, 0), target, i * width, width);
    }
    // A row is stamped before it changes, so these stamps reveal every change in the copy.
    VarHandle.loadLoadFence();
    for (int i = 0; i < count; i++) {
      long stamp = Rows.getColumn(start + i * rowBytes, STAMP);
      if (stamp >= firstLaterStamp) {
        VarHandle.loadLoadFence();
        RawMemory.readLongs(undoLog.getUnitAddress((int) stamp), target, i * width, width);
      }
    }
    // Each update costs the polling thread a cache miss.
    if (firstRow - firstPendingRow >= PROGRESS_STEP_ROWS) {
      firstPendingRow = firstRow;
    }
  }

  void end() {
    firstPendingRow = Integer.MAX_VALUE;
  }

  private void markRows(int parity) {
    for (int i = 0; i < unmarkedCount; i++) {
      int row = unmarkedRows[i];
      long address = getMaskAddress(row / SEGMENT_ROWS, parity);
      RawMemory.putLong(address, RawMemory.getLong(address) | (1L << row));
    }
    unmarkedCount = 0;
  }

  private long getMaskAddress(int segment, int parity) {
    return masks.getUnitAddress(segment) + (long) parity * Long.BYTES;
  }
}
