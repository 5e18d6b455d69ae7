package dev.orderpipe.stages.table;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * The memory of a {@link LongTable}: rows of a key and its values, in segments of {@link
 * #SEGMENT_ROWS} rows with a header each. A vacant row has the key 0.
 */
final class Rows {
  /** One long has a bit for each row of a segment, and a shift by a row index selects that bit. */
  static final int SEGMENT_ROWS = Long.SIZE;

  // The fields of a segment's header. TableCapture owns the last three.
  static final int OCCUPIED_MASK = 0;
  static final int NEWEST_UNDO_POSITION = 1;
  static final int EVEN_CHANGED_MASK = 2;
  static final int ODD_CHANGED_MASK = 3;
  private static final int HEADER_LENGTH = 4;

  private static final int SEGMENT_SHIFT = Integer.numberOfTrailingZeros(SEGMENT_ROWS);
  private static final int SLAB_SHIFT = 11;
  static final int SLAB_ROWS = 1 << SLAB_SHIFT;
  private static final int SLAB_SEGMENTS = SLAB_ROWS / SEGMENT_ROWS;
  private static final int FIRST_ROW_OFFSET = SLAB_SEGMENTS * HEADER_LENGTH;
  private static final VarHandle ELEMENT = MethodHandles.arrayElementVarHandle(long[].class);

  private final int width;
  private final Slabs slabs;

  Rows(int columnCount) {
    width = 1 + columnCount;
    slabs = new Slabs(FIRST_ROW_OFFSET + SLAB_ROWS * width);
  }

  static int getSegment(int row) {
    return row >>> SEGMENT_SHIFT;
  }

  /** Returns the row of the lowest bit of {@code mask}. */
  static int getFirstRow(int segment, long mask) {
    return segment * SEGMENT_ROWS + Long.numberOfTrailingZeros(mask);
  }

  /** Returns the number of longs in a row, with its key. */
  int getWidth() {
    return width;
  }

  Slabs getSlabs() {
    return slabs;
  }

  /** Ensures that {@code segment} and its predecessors have memory. */
  void requireSegment(int segment) {
    slabs.requireSlab(getSlabIndex(segment));
  }

  long getHeaderField(int segment, int field) {
    return slabs.getSlab(getSlabIndex(segment))[getHeaderOffset(segment, field)];
  }

  void setHeaderField(int segment, int field, long value) {
    slabs.getSlab(getSlabIndex(segment))[getHeaderOffset(segment, field)] = value;
  }

  /** Sets a field after all earlier writes of this thread, and before all later ones. */
  void publishHeaderField(int segment, int field, long value) {
    ELEMENT.setRelease(
        slabs.getSlab(getSlabIndex(segment)), getHeaderOffset(segment, field), value);
    VarHandle.storeStoreFence();
  }

  /** For a worker: returns a field that the polling thread does not use now, and sets it to 0. */
  long takeHeaderField(int segment, int field) {
    long[] slab = slabs.getPublishedSlab(getSlabIndex(segment));
    long value = slab[getHeaderOffset(segment, field)];
    slab[getHeaderOffset(segment, field)] = 0;
    return value;
  }

  /**
   * For a worker: copies the rows of {@code segment} while they may change. Returns its {@link
   * #NEWEST_UNDO_POSITION}, which covers every change that the copy contains.
   */
  long copySegment(int segment, long[] target) {
    long[] slab = slabs.getPublishedSlab(getSlabIndex(segment));
    System.arraycopy(slab, getOffset(segment * SEGMENT_ROWS), target, 0, SEGMENT_ROWS * width);
    VarHandle.loadLoadFence();
    return (long) ELEMENT.getAcquire(slab, getHeaderOffset(segment, NEWEST_UNDO_POSITION));
  }

  long getKey(int row) {
    return getSlab(row)[getOffset(row)];
  }

  void clearKey(int row) {
    getSlab(row)[getOffset(row)] = 0;
  }

  long getValue(int row, int column) {
    return getSlab(row)[getOffset(row) + 1 + column];
  }

  /** Loads all that a change of the first {@code count} of {@code rows} accesses. */
  void prefetchRows(int[] rows, int count, SlabLoads loads) {
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      loads.addLocation(row >>> SLAB_SHIFT, getOffset(row));
      loads.addLocation(row >>> SLAB_SHIFT, getHeaderOffset(getSegment(row), OCCUPIED_MASK));
    }
    loads.loadLocations(slabs.getAllSlabs(), width - 1);
  }

  long[] getSlab(int row) {
    return slabs.getSlab(row >>> SLAB_SHIFT);
  }

  /** Returns the offset of the key of {@code row} in its slab. The values follow. */
  int getOffset(int row) {
    return FIRST_ROW_OFFSET + (row & (SLAB_ROWS - 1)) * width;
  }

  static int getSlabIndex(int segment) {
    return segment >>> (SLAB_SHIFT - SEGMENT_SHIFT);
  }

  static int getHeaderOffset(int segment, int field) {
    return (segment & (SLAB_SEGMENTS - 1)) * HEADER_LENGTH + field;
  }
}
