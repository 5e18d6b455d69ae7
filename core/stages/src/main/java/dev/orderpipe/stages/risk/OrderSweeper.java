package dev.orderpipe.stages.risk;

import dev.orderpipe.stages.table.LoadQueue;
import dev.orderpipe.stages.table.LongTable;

/**
 * Frees the stale rows of {@link OpenOrders}, a group at a time, and shrinks a table that is mostly
 * vacant. Its steps depend on the sequence numbers, and not on the batches. See
 * journal/open-orders.md.
 */
final class OrderSweeper {
  /** The records between two steps, and the rows in a group. */
  static final int STEP_INTERVAL = 64;

  /**
   * A sweep runs while over 1 / {@code SWEEP_RATIO} of the rows are stale. In a full table, a step
   * visits more groups.
   */
  private static final int SWEEP_RATIO = 16;

  /** More rows than the records between two steps can add. */
  private static final int MAX_REMOVALS_PER_STEP = 2 * STEP_INTERVAL;

  /** It always sweeps at this interval, so that the code is compiled before a mass cancel. */
  private static final int IDLE_INTERVAL = 64 * STEP_INTERVAL;

  /**
   * An end of day sweeps a table of up to this many rows at once, because no request may follow to
   * drive the sweep.
   */
  private static final int MAX_SMALL_TABLE_ROWS = 8192;

  /**
   * One factor covers the stale rows at the start of a sweep, and one the orders added during its
   * pass.
   */
  static final double MAX_ROWS_PER_OPEN_ORDER = Math.pow(SWEEP_RATIO / (SWEEP_RATIO - 1.0), 2);

  private final LongTable table;
  private final OpenOrders orders;
  private final RiskSettings settings;
  private final LongTable accountTable;
  private final int[] rows = new int[STEP_INTERVAL];
  private final int[] staleHashes = new int[STEP_INTERVAL];

  private final LoadQueue loads;

  OrderSweeper(RiskState state) {
    table = state.tables.orders();
    orders = state.orders;
    settings = state.settings;
    accountTable = state.tables.accounts();
    loads = state.tables.loads();
  }

  /** Must follow each record whose {@code sequence} is a multiple of {@link #STEP_INTERVAL}. */
  void runStep(long sequence) {
    boolean hasManyStaleRows = settings.staleOrderCount.get() * SWEEP_RATIO > table.size();
    shrinkTable(STEP_INTERVAL);
    if (table.size() == 0 || (!hasManyStaleRows && sequence % IDLE_INTERVAL != 0)) {
      return;
    }
    boolean isUrgent = hasManyStaleRows && table.size() >= settings.maxOpenOrders.get();
    int removalCount = 0;
    for (int i = isUrgent ? SWEEP_RATIO : 1; i > 0 && removalCount < MAX_REMOVALS_PER_STEP; i--) {
      removalCount += sweepGroup(sequence);
    }
  }

  void sweepSmallTable(long sequence) {
    if (table.getRowCount() <= MAX_SMALL_TABLE_ROWS) {
      settings.sweepOrdinal.set(0);
      for (int i = 0; i < table.getRowCount(); i += STEP_INTERVAL) {
        sweepGroup(sequence);
      }
      shrinkTable(MAX_SMALL_TABLE_ROWS);
    }
  }

  /** Keeps the snapshots, and the memory that a load needs, in proportion to the orders. */
  private void shrinkTable(int maxRowCount) {
    for (int i = 0;
        i < maxRowCount && table.getRowCount() > 2L * table.size() + STEP_INTERVAL;
        i++) {
      orders.dropLastRow();
      settings.droppedRowCount.set(settings.droppedRowCount.get() + 1);
    }
  }

  /** Returns the number of rows that it has freed. */
  private int sweepGroup(long sequence) {
    int start = (int) settings.sweepOrdinal.get();
    int end = Math.min(start + STEP_INTERVAL, table.getRowCount());
    settings.sweepOrdinal.set(end == table.getRowCount() ? 0 : end);
    int occupiedCount = 0;
    for (int ordinal = start; ordinal < end; ordinal++) {
      boolean isOccupied = orders.moveToOrdinal(ordinal);
      rows[occupiedCount] = orders.getRow();
      loads.addRow(accountTable, isOccupied ? orders.getAccountRow() : LongTable.ABSENT);
      occupiedCount += isOccupied ? 1 : 0;
    }
    loads.loadAll();
    int staleCount = 0;
    for (int i = 0; i < occupiedCount; i++) {
      orders.moveTo(rows[i]);
      if (orders.isStale()) {
        staleHashes[staleCount] = table.hashKey(orders.getRowKey());
        loads.addGroup(table, staleHashes[staleCount]);
        rows[staleCount++] = rows[i];
      }
    }
    loads.loadAll();
    for (int i = 0; i < staleCount; i++) {
      orders.removeStaleRow(rows[i], staleHashes[i], sequence);
    }
    return staleCount;
  }
}
