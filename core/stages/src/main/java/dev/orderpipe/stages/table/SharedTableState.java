package dev.orderpipe.stages.table;

/** What every change of any table of one {@link TableSet} reads or updates. */
final class SharedTableState {
  private static final long EPOCH_INCREMENT = 1L << Integer.SIZE;

  /** The sum of the terms of all rows; see {@link RowHasher}. */
  long contentHash;

  /** A row has changed since the last capture if and only if its stamp is at least this. */
  long epochStamp = EPOCH_INCREMENT;

  void beginEpoch() {
    epochStamp += EPOCH_INCREMENT;
  }

  /** Returns which of a segment's two masks records the changes of the current epoch. */
  int getEpochParity() {
    return (int) (epochStamp >>> Integer.SIZE) & 1;
  }
}
