package dev.orderpipe.stages.table;

import dev.orderpipe.storage.block.RawMemory;

/**
 * The content hash of each <i>block</i> of {@link #BLOCK_ROWS} rows, as it was last loaded or
 * saved. With them a snapshot proves that its rows add up to the state hash, and reads only the
 * blocks that it writes to. Only the threads that load or save the table use it.
 */
final class BlockHashes {
  static final int BLOCK_ROWS = 4;

  /** The bits of the first block in a mask of rows. */
  static final long BLOCK_MASK = (1 << BLOCK_ROWS) - 1;

  private final LongTable table;
  private final Slabs hashes;
  private int blockCount;

  /** The sum of the hashes of the first {@link #blockCount} blocks. All others are 0. */
  private long sum;

  BlockHashes(LongTable table) {
    this.table = table;
    hashes = new Slabs(table.getSharedState().memory, Long.BYTES);
  }

  long getSum() {
    return sum;
  }

  /** Adds blocks with the hash 0, or removes blocks. */
  void setRowCount(int rowCount) {
    int newCount = Math.ceilDiv(rowCount, BLOCK_ROWS);
    hashes.requireUnit(newCount - 1);
    for (int block = newCount; block < blockCount; block++) {
      setHash(block, 0);
    }
    blockCount = newCount;
  }

  void setHash(int block, long hash) {
    addToSum(exchangeHash(block, hash));
  }

  /**
   * Hashes the blocks from {@code firstRow}, which starts one, to before {@code endRow}, as they
   * are in the table. Threads may do so for different blocks. {@link #addToSum} must get the
   * result.
   */
  long hashLoadedRows(int firstRow, int endRow) {
    long difference = 0;
    for (int row = firstRow; row < endRow; row += BLOCK_ROWS) {
      long hash = table.hashRows(row, Math.min(BLOCK_ROWS, endRow - row));
      difference += exchangeHash(row / BLOCK_ROWS, hash);
    }
    return difference;
  }

  void addToSum(long difference) {
    sum += difference;
  }

  /** Returns the new hash minus the old one. */
  private long exchangeHash(int block, long hash) {
    long address = hashes.getUnitAddress(block);
    long difference = hash - RawMemory.getLong(address);
    RawMemory.putLong(address, hash);
    return difference;
  }
}
