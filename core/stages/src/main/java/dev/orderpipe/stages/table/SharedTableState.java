package dev.orderpipe.stages.table;

import dev.orderpipe.storage.block.RawMemory;

/**
 * What every change of any table of one {@link TableSet} reads or updates. It is off the heap, so
 * that a change loads no reference.
 */
final class SharedTableState {
  private static final long EPOCH_INCREMENT = 1L << Integer.SIZE;
  private static final int EPOCH_STAMP_OFFSET = Long.BYTES;

  final TableMemory memory = new TableMemory();
  final long address = memory.mapBytes(2 * Long.BYTES);

  SharedTableState() {
    beginEpoch();
  }

  /** A row has changed since the last capture if and only if its stamp is at least this. */
  static long getEpochStamp(long address) {
    return RawMemory.getLong(address + EPOCH_STAMP_OFFSET);
  }

  static void addToContentHash(long address, long difference) {
    RawMemory.putLong(address, RawMemory.getLong(address) + difference);
  }

  /** Returns the sum of the terms of all rows; see {@link RowHasher}. */
  long getContentHash() {
    return RawMemory.getLong(address);
  }

  void beginEpoch() {
    RawMemory.putLong(address + EPOCH_STAMP_OFFSET, getEpochStamp(address) + EPOCH_INCREMENT);
  }

  /** Returns which of a segment's two masks records the changes of the current epoch. */
  int getEpochParity() {
    return (int) (getEpochStamp(address) >>> Integer.SIZE) & 1;
  }
}
