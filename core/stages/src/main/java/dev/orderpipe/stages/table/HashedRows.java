package dev.orderpipe.stages.table;

import static dev.orderpipe.stages.table.Segments.ROW_COUNT;

import dev.orderpipe.protocol.BatchDigest;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;

/**
 * Assigns rows to keys by extendible hashing: a directory maps the high bits of a key's hash to a
 * linear-probing segment. A full segment splits alone, so the table never rehashes in one step.
 */
final class HashedRows {
  private static final int ROW_MASK = ROW_COUNT - 1;
  private static final int MAX_SEGMENT_SIZE = ROW_COUNT * 5 / 8;
  private static final int MEAN_INITIAL_SEGMENT_SIZE = MAX_SEGMENT_SIZE * 3 / 4;

  private final Segments segments;
  private final TableSnapshot snapshot;

  /**
   * Has {@code initialSegmentCount << directoryDepth} elements. Each split halves the part that a
   * segment fills. It is off the heap, where ZGC would commit 32 MB for an array of more than 256
   * KB.
   */
  private IntBuffer directory = allocateDirectory(0);

  private int initialSegmentCount;
  private int directoryDepth;

  HashedRows(Segments segments, TableSnapshot snapshot) {
    this.segments = segments;
    this.snapshot = snapshot;
  }

  /** Starts with new segments for {@code expectedSize} keys. Must precede the other methods. */
  void reset(long expectedSize) {
    initialSegmentCount = 1 + (int) (expectedSize / MEAN_INITIAL_SEGMENT_SIZE);
    directoryDepth = 0;
    directory = allocateDirectory(initialSegmentCount);
    for (int i = 0; i < directory.capacity(); i++) {
      directory.put(i, addSegment(directoryDepth));
    }
  }

  /** Returns the row at which the search for {@code key} starts. */
  int getHomeRow(long key) {
    long hash = hashKey(key);
    return directory.get(getPrefix(hash, directoryDepth)) * ROW_COUNT + ((int) hash & ROW_MASK);
  }

  /** Like {@link Segments#prefetchRow}, for the first rows of a search. */
  long prefetchSearch(int homeRow) {
    return segments.getKey(homeRow)
        + segments.prefetchRow(advanceRow(homeRow, 2))
        + getOccupiedMask(homeRow);
  }

  int findRow(long key) {
    long found;
    for (int row = getHomeRow(key); (found = segments.getKey(row)) != 0; row = advanceRow(row, 1)) {
      if (found == key) {
        return row;
      }
    }
    return LongTable.ABSENT;
  }

  /** Moves {@code sourceRow}, whose key {@link #findRow} does not find, to its hashed position. */
  void insertRow(int sourceRow) {
    moveRow(sourceRow, findVacantRow(segments.getKey(sourceRow)));
  }

  /** Returns the row for a new {@code key}, after splitting its segment if that is full. */
  int findVacantRow(long key) {
    int homeRow = getHomeRow(key);
    while (Long.bitCount(getOccupiedMask(homeRow)) == MAX_SEGMENT_SIZE) {
      splitSegment(hashKey(key));
      homeRow = getHomeRow(key);
    }
    int distance = Long.numberOfTrailingZeros(~Long.rotateRight(getOccupiedMask(homeRow), homeRow));
    return advanceRow(homeRow, distance);
  }

  /** Shifts the rows after {@code clearedRow} back, so that no probe sequence has a gap. */
  void closeGap(int clearedRow) {
    int gap = clearedRow;
    long occupiedMask = getOccupiedMask(gap);
    for (int row = advanceRow(gap, 1);
        (occupiedMask & (1L << row)) != 0;
        row = advanceRow(row, 1)) {
      if (((row - (int) hashKey(segments.getKey(row))) & ROW_MASK) >= ((row - gap) & ROW_MASK)) {
        moveRow(row, gap);
        gap = row;
      }
    }
  }

  /** Moves the upper half of the hash range of the segment that holds {@code hash} to a new one. */
  private void splitSegment(long hash) {
    int segment = directory.get(getPrefix(hash, directoryDepth));
    int depth = (int) segments.getHeaderField(segment, Segments.DEPTH) + 1;
    segments.setHeaderField(segment, Segments.DEPTH, depth);
    if (depth > directoryDepth) {
      doubleDirectory();
    }
    int upperSegment = addSegment(depth);
    int upperPrefix = getPrefix(hash, depth) | 1;
    int spanBits = directoryDepth - depth;
    for (int i = upperPrefix << spanBits; i < (upperPrefix + 1) << spanBits; i++) {
      directory.put(i, upperSegment);
    }
    for (int row = segment * ROW_COUNT; row < (segment + 1) * ROW_COUNT; row++) {
      long key;
      while ((key = segments.getKey(row)) != 0 && getPrefix(hashKey(key), depth) == upperPrefix) {
        insertRow(row);
        closeGap(row);
      }
    }
  }

  private void doubleDirectory() {
    IntBuffer previous = directory;
    directory = allocateDirectory(2 * previous.capacity());
    directoryDepth++;
    for (int i = 0; i < directory.capacity(); i++) {
      directory.put(i, previous.get(i / 2));
    }
  }

  private static IntBuffer allocateDirectory(int length) {
    return ByteBuffer.allocateDirect(Integer.BYTES * length)
        .order(ByteOrder.nativeOrder())
        .asIntBuffer();
  }

  private int addSegment(int depth) {
    int segment = segments.addSegment();
    segments.setHeaderField(segment, Segments.DEPTH, depth);
    return segment;
  }

  private void moveRow(int sourceRow, int targetRow) {
    snapshot.preserveRow(sourceRow);
    segments.moveRow(sourceRow, targetRow);
  }

  private long getOccupiedMask(int row) {
    return segments.getOccupiedMask(Segments.getSegment(row));
  }

  /** Wraps around at the end of the segment. */
  private static int advanceRow(int row, int distance) {
    return (row & ~ROW_MASK) | ((row + distance) & ROW_MASK);
  }

  /** Returns the index of {@code hash} in a directory of {@code depth}. */
  private int getPrefix(long hash, int depth) {
    return (int) (((hash >>> Integer.SIZE) * initialSegmentCount) >>> (Integer.SIZE - depth));
  }

  private static long hashKey(long key) {
    return BatchDigest.HASHER.hashLongLongToLong(key, 1);
  }
}
