package dev.orderpipe.stages.table;

/** The extent and the hash of a table at a checkpoint. */
record TableSummary(int segmentCount, long rowCount, long contentHash) {
  static final TableSummary EMPTY = new TableSummary(0, 0, 0);
}
