package dev.orderpipe.storage.fill;

import dev.orderpipe.storage.CorruptFileException;
import dev.orderpipe.storage.block.StoreRuntime;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The reusable memory of one run: its fills in the order of arrival, chained by bucket. The polling
 * thread appends, while the writer reads what was appended before its job was submitted.
 */
final class FillBuffer {
  static final int NO_ROW = -1;

  private final ByteBuffer rows;
  private final int[] lastRowsByBucket;
  private final int[] previousRows;
  private int rowCount;
  private long hashSum;

  FillBuffer(StoreRuntime runtime, int capacity) {
    rows = runtime.getMemory().allocate(capacity * FillRows.BYTES);
    lastRowsByBucket = new int[capacity];
    previousRows = new int[capacity];
    clearRows();
  }

  void clearRows() {
    Arrays.fill(lastRowsByBucket, NO_ROW);
    rowCount = 0;
    hashSum = 0;
  }

  ByteBuffer getRows() {
    return rows;
  }

  int getRowCount() {
    return rowCount;
  }

  long getHashSum() {
    return hashSum;
  }

  int getLastRow(int bucket) {
    return lastRowsByBucket[bucket];
  }

  /** Returns the previous row of the same bucket, or {@link #NO_ROW}. */
  int getPreviousRow(int row) {
    return previousRows[row];
  }

  /** Adds the row at {@link #getRowCount}, which the caller has written. */
  void commitRow() {
    int bucket = FillRows.getBucket(FillRows.getKeyHigh(rows, rowCount), previousRows.length);
    hashSum += FillRows.hashRow(rows, rowCount);
    previousRows[rowCount] = lastRowsByBucket[bucket];
    lastRowsByBucket[bucket] = rowCount++;
  }

  void addSelectedFills(FillQuery query, FillSum sum) {
    int bucket = FillRows.getBucket(query.keyHigh(), previousRows.length);
    for (int row = getLastRow(bucket); row != NO_ROW; row = getPreviousRow(row)) {
      FillRows.addIfSelected(rows, row, query, sum);
    }
  }

  void checkHashSum(int checkedRowCount, long expectedSum) throws CorruptFileException {
    long sum = 0;
    for (int row = 0; row < checkedRowCount; row++) {
      sum += FillRows.hashRow(rows, row);
    }
    if (sum != expectedSum) {
      throw new CorruptFileException(FillStore.FILE_PREFIX, "memory differs from the state hash");
    }
  }
}
