package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.table.RowPrefetcher.MAX_KEY_COUNT;

import dev.orderpipe.protocol.record.ForwardedRequest;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.stages.table.RowPrefetcher;

/**
 * Continues the {@link BatchPrefetcher} for the tables that plain orders of credit accounts do not
 * use: instruments, positions, replaces and the windows of duplicates.
 */
final class BrokeragePrefetcher {
  private final RiskState state;
  private final RowPrefetcher orders;
  private final RowPrefetcher instruments;
  private final RowPrefetcher positions;
  private final RowPrefetcher replaces;
  private final RowPrefetcher duplicates;
  private final RowPrefetcher fillTotals;
  private final Positions position;

  // Selections of the records. An element is written before it is known to count.
  private final int[] newOrderIndexes = new int[MAX_KEY_COUNT + 1];
  private final int[] namingIndexes = new int[MAX_KEY_COUNT + 1];
  private int newOrderCount;
  private int namingCount;

  private final long[] keys = new long[MAX_KEY_COUNT];
  private final int[] rows = new int[MAX_KEY_COUNT];

  BrokeragePrefetcher(RiskState state) {
    this.state = state;
    orders = new RowPrefetcher(state.tables.orders());
    instruments = new RowPrefetcher(state.tables.instruments());
    positions = new RowPrefetcher(state.tables.positions());
    replaces = new RowPrefetcher(state.tables.replaces());
    duplicates = new RowPrefetcher(state.tables.duplicates());
    fillTotals = new RowPrefetcher(state.tables.fillTotals());
    position = state.createPositionCursor();
  }

  boolean isNeeded() {
    return state.instruments.getCount() > 0
        || state.replaces.getCount() > 0
        || state.controls.mayLimitDuplicates();
  }

  /** The first {@code count} of {@code requests} have their candidates of accounts and orders. */
  void prefetchGroup(PlannedRequest[] requests, int count) {
    selectRequests(requests, count);
    if (state.replaces.getCount() > 0) {
      loadReplaces(requests);
      loadReplaceNames(requests);
    }
    loadInstruments(requests);
    if (state.controls.mayLimitDuplicates()) {
      loadDuplicateWindows(requests);
    }
    if (state.tables.positions().size() > 0) {
      loadNewPositions(requests);
      loadOrderPositions(requests);
    }
  }

  private void selectRequests(PlannedRequest[] requests, int count) {
    int orderCount = 0;
    int otherCount = 0;
    for (int i = 0; i < count; i++) {
      int type = requests[i].type;
      newOrderIndexes[orderCount] = i;
      namingIndexes[otherCount] = i;
      // A load has a symbol and a position, like an order. Branches would be mispredicted.
      orderCount +=
          isEqual(type, ForwardedRequest.ORDER_CODE)
              | isEqual(type, ForwardedRequest.SET_POSITION_CODE);
      otherCount += PlannedRequest.countNaming(type);
    }
    newOrderCount = orderCount;
    namingCount = otherCount;
  }

  /**
   * A new order searches the replaces for its ID, as does a request that has found no order. The
   * latter gets that replace's order as its candidate, and may store the totals of both names.
   */
  private void loadReplaces(PlannedRequest[] requests) {
    for (int i = 0; i < newOrderCount; i++) {
      keys[i] = requests[newOrderIndexes[i]].getKeyHigh();
    }
    replaces.loadIndexEntries(keys, newOrderCount);
    int count = 0;
    for (int i = 0; i < namingCount; i++) {
      PlannedRequest request = requests[namingIndexes[i]];
      keys[count] = request.getKeyHigh();
      rows[count] = namingIndexes[i];
      count += request.orderRow >>> (Integer.SIZE - 1);
    }
    replaces.loadIndexEntries(keys, count);
    fillTotals.loadIndexEntries(keys, count);
    int[] replaceRows = replaces.findCandidateRows();
    replaces.loadRows(replaceRows, count);
    for (int i = 0; i < count; i++) {
      keys[i] = state.replaces.selectRow(replaceRows[i]).getOrderRowKey();
    }
    orders.loadIndexEntries(keys, count);
    fillTotals.loadIndexEntries(keys, count);
    int[] orderRows = orders.findCandidateRows();
    orders.loadRows(orderRows, count);
    for (int i = 0; i < count; i++) {
      requests[rows[i]].orderRow = orderRows[i];
    }
  }

  /** A replace searches both tables for its own ID. */
  private void loadReplaceNames(PlannedRequest[] requests) {
    int replaceCount = 0;
    for (int i = 0; i < namingCount; i++) {
      PlannedRequest request = requests[namingIndexes[i]];
      keys[replaceCount] = OrderRows.toRowKey(request.getOwnKeyHigh());
      replaceCount += isEqual(request.type, ForwardedRequest.REPLACE_CODE);
    }
    orders.loadIndexEntries(keys, replaceCount);
    replaces.loadIndexEntries(keys, replaceCount);
  }

  private void loadInstruments(PlannedRequest[] requests) {
    for (int i = 0; i < newOrderCount; i++) {
      keys[i] = Instruments.toRowKey(requests[newOrderIndexes[i]]);
    }
    instruments.loadIndexEntries(keys, newOrderCount);
    int[] candidateRows = instruments.findCandidateRows();
    instruments.loadRows(candidateRows, newOrderCount);
    for (int i = 0; i < newOrderCount; i++) {
      requests[newOrderIndexes[i]].instrumentRow = candidateRows[i];
    }
  }

  /** {@link #keys} has those of the symbols. */
  private void loadDuplicateWindows(PlannedRequest[] requests) {
    for (int i = 0; i < newOrderCount; i++) {
      PlannedRequest order = requests[newOrderIndexes[i]];
      order.valueHash = DuplicateWindows.hashValues(order, keys[i], order.getSideCode());
      keys[i] = order.valueHash;
    }
    duplicates.loadIndexEntries(keys, newOrderCount);
    state.duplicates.listOldKeys(keys, newOrderCount);
    duplicates.loadIndexEntries(keys, newOrderCount);
  }

  private void loadNewPositions(PlannedRequest[] requests) {
    for (int i = 0; i < newOrderCount; i++) {
      PlannedRequest order = requests[newOrderIndexes[i]];
      boolean isShort = order.getSideCode() == Side.SELL_SHORT.value();
      keys[i] = Positions.toRowKey(order.accountRow, order.instrumentRow, isShort);
    }
    positions.loadIndexEntries(keys, newOrderCount);
    int[] candidateRows = positions.findCandidateRows();
    positions.loadRows(candidateRows, newOrderCount);
    for (int i = 0; i < newOrderCount; i++) {
      requests[newOrderIndexes[i]].positionRow = candidateRows[i];
    }
  }

  /** The end of an order changes its position's row, and may remove it if its quantity is 0. */
  private void loadOrderPositions(PlannedRequest[] requests) {
    for (int i = 0; i < namingCount; i++) {
      rows[i] = requests[namingIndexes[i]].orderRow;
    }
    orders.loadRowEnds(rows, namingCount);
    OpenOrders order = state.orders;
    boolean isCancelPending = state.controls.requiresConfirmation();
    int count = 0;
    for (int i = 0; i < namingCount; i++) {
      order.moveTo(rows[i]);
      rows[count] = order.getPositionRow();
      count +=
          1
              - isEqual(
                  requests[namingIndexes[i]].type,
                  isCancelPending ? ForwardedRequest.CANCEL_CODE : 0);
    }
    positions.loadRows(rows, count);
    positions.loadRowEnds(rows, count);
    int emptyCount = 0;
    for (int i = 0; i < count; i++) {
      keys[emptyCount] = position.moveTo(rows[i]).getValue(0);
      emptyCount += (int) ((position.getQuantity() - 1) >>> (Long.SIZE - 1));
    }
    positions.loadIndexEntries(keys, emptyCount);
  }

  /** Returns 1 or 0, for two codes of types. */
  private static int isEqual(int first, int second) {
    return ((first ^ second) - 1) >>> (Integer.SIZE - 1);
  }
}
