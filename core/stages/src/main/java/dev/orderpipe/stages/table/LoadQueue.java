package dev.orderpipe.stages.table;

import dev.orderpipe.storage.block.RawMemory;

/**
 * Loads rows and index groups into the processor cache. Java has no prefetch instruction, and a
 * load that misses blocks the retirement of all later instructions. So it collects the addresses,
 * and reads them in a loop that is short enough for the most misses to overlap.
 */
public final class LoadQueue {
  /** A power of two. Further addresses replace earlier ones. */
  private static final int CAPACITY = 2048;

  private static final long OFFSET_MASK = CAPACITY * Long.BYTES - 1;

  private final long start;
  private long length;

  @SuppressWarnings("unused") // Keeps the compiler from removing the loads.
  private long sink;

  LoadQueue(TableMemory memory) {
    start = memory.mapBytes(CAPACITY * Long.BYTES);
  }

  /** Adds what an insertion, a removal or an unsuccessful search of {@code hash} reads. */
  public void addGroup(LongTable table, int hash) {
    addAddress(table.getGroupAddress(hash));
  }

  /** Like {@link #addGroup}, for the keys of up to {@code count} consecutive rows. */
  public void addGroupsOfRows(LongTable table, int firstRow, int count) {
    for (int row = firstRow, end = Math.min(table.getRowCount(), row + count); row < end; row++) {
      addGroup(table, table.hashKey(table.getValue(row, 0)));
    }
  }

  /** Adds the stamp and the first 8 columns of {@code row}, which may be absent. */
  public void addRow(LongTable table, int row) {
    long address = table.getUnitAddress(row);
    addAddress(address);
    addAddress(address + table.loadDistance);
  }

  /** Loads and removes all addresses. */
  public void loadAll() {
    long sum = 0;
    long first = start;
    for (int i = 0, count = (int) Math.min(length / Long.BYTES, CAPACITY); i < count; i++) {
      sum += RawMemory.getLong(RawMemory.getLong(first + (long) i * Long.BYTES));
    }
    sink = sum;
    length = 0;
  }

  public void addAddress(long address) {
    RawMemory.putLong(start + (length & OFFSET_MASK), address);
    length += Long.BYTES;
  }
}
