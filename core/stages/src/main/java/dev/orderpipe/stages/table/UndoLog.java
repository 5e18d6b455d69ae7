package dev.orderpipe.stages.table;

import static dev.orderpipe.stages.table.Rows.NEWEST_UNDO_POSITION;
import static dev.orderpipe.stages.table.Rows.SEGMENT_ROWS;

/**
 * The former content of the rows that have changed during a snapshot: at most one entry per row.
 * The polling thread appends while a worker reads, and neither waits.
 *
 * <p>An entry is the position of its segment's previous entry, the row's index in the segment, and
 * the row. Positions are never reused, so those of earlier snapshots expire without being cleared.
 */
final class UndoLog {
  private static final int SLAB_ENTRIES = 1024;

  private final Rows rows;
  private final int entryLength;
  private final Slabs slabs;
  private long firstPosition = 1;
  private long nextPosition = firstPosition;

  UndoLog(Rows rows) {
    this.rows = rows;
    entryLength = getEntryLength(rows.getWidth());
    slabs = new Slabs(SLAB_ENTRIES * entryLength);
  }

  static int getEntryLength(int rowWidth) {
    return 1 + rowWidth;
  }

  Slabs getSlabs() {
    return slabs;
  }

  /** Returns the heap of all slabs but the first. */
  long getUsedBytes() {
    return (long) slabs.getLastRequiredIndex() * SLAB_ENTRIES * entryLength * Long.BYTES;
  }

  /** No worker may be reading. */
  void clear() {
    firstPosition = nextPosition;
  }

  void saveRow(int row) {
    int segment = Rows.getSegment(row);
    slabs.requireSlab(getSlabIndex(nextPosition));
    long[] slab = slabs.getSlab(getSlabIndex(nextPosition));
    int offset = getOffset(nextPosition);
    slab[offset] =
        rows.getHeaderField(segment, NEWEST_UNDO_POSITION) * SEGMENT_ROWS + row % SEGMENT_ROWS;
    System.arraycopy(rows.getSlab(row), rows.getOffset(row), slab, offset + 1, rows.getWidth());
    rows.publishHeaderField(segment, NEWEST_UNDO_POSITION, nextPosition++);
  }

  /** For a worker: copies the rows of {@code segment} as they were at the last {@link #clear}. */
  void copyOriginalSegment(int segment, long[] target) {
    int width = rows.getWidth();
    long position = rows.copySegment(segment, target);
    while (position >= firstPosition) {
      long[] slab = slabs.getPublishedSlab(getSlabIndex(position));
      int offset = getOffset(position);
      System.arraycopy(
          slab, offset + 1, target, (int) (slab[offset] % SEGMENT_ROWS) * width, width);
      position = slab[offset] / SEGMENT_ROWS;
    }
  }

  private int getSlabIndex(long position) {
    return (int) (position - firstPosition) / SLAB_ENTRIES;
  }

  private int getOffset(long position) {
    return (int) (position - firstPosition) % SLAB_ENTRIES * entryLength;
  }
}
