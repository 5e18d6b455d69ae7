package dev.orderpipe.stages.risk;

import static dev.orderpipe.protocol.record.ForwardedRequest.CANCEL_CODE;
import static dev.orderpipe.protocol.record.ForwardedRequest.FILL_CODE;
import static dev.orderpipe.protocol.record.ForwardedRequest.ORDER_CODE;
import static dev.orderpipe.protocol.record.ForwardedRequest.REPLACE_CODE;
import static dev.orderpipe.protocol.record.ForwardedRequest.SET_POSITION_CODE;
import static dev.orderpipe.stages.risk.RequestPlanner.MAX_GROUP_SIZE;
import static dev.orderpipe.stages.table.LongTable.ABSENT;

import dev.orderpipe.protocol.record.KillScope;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.stages.table.LongTable;

/**
 * Continues the {@link RequestPlanner} for the tables that plain orders of credit accounts do not
 * use: instruments, positions, replaces, fill totals, controls and the windows of duplicates. The
 * hash of a key is equal in all tables.
 */
final class BrokeragePrefetcher {
  /** So few rows stay in the processor cache. */
  private static final int MAX_CACHED_CONTROLS = 1024;

  private final RiskState state;
  private final RiskTables tables;
  private final PlannedRequest[] requests;

  // Selections of the requests. An element is written before it is known to count.
  private final int[] namingIndexes;
  private final int[] newOrderIndexes = new int[MAX_GROUP_SIZE + 1];
  private final int[] changingIndexes = new int[MAX_GROUP_SIZE + 1];
  private final int[] historyIndexes = new int[MAX_GROUP_SIZE + 1];
  private int newOrderCount;

  @SuppressWarnings("unused") // Keeps the compiler from removing the loads.
  private long sink;

  BrokeragePrefetcher(RiskState state, PlannedRequest[] requests, int[] namingIndexes) {
    this.state = state;
    this.requests = requests;
    this.namingIndexes = namingIndexes;
    tables = state.tables;
  }

  /** The first {@code count} requests have their candidates of accounts and orders. */
  void prefetchGroup(int count, int namingCount) {
    boolean hasPositions = tables.positions().size() > 0;
    boolean hasReplaces = tables.replaces().size() > 0;
    if (hasReplaces || tables.instruments().size() > 0 || !state.controls.isEmpty()) {
      selectNewOrders(count);
      prefetchNewOrders(hasPositions, hasReplaces);
    }
    if (hasPositions || hasReplaces || tables.fillTotals().size() > 0) {
      prefetchChangedOrders(selectChangingRequests(namingCount));
    }
    if (hasPositions) {
      loadNewPositions();
    }
  }

  private void prefetchNewOrders(boolean hasPositions, boolean hasReplaces) {
    if (tables.instruments().size() > 0) {
      loadInstruments();
    }
    if (hasPositions) {
      loadPositionGroups();
    }
    if (hasReplaces) {
      loadReplaceGroups();
    }
    if (state.controls.mayLimitDuplicates()) {
      loadWindowGroups();
      sink = state.duplicates.loadOldestGroups(newOrderCount);
    }
    if (state.controls.getRowCount(KillScope.ACCOUNT) > MAX_CACHED_CONTROLS) {
      loadControls();
    }
  }

  /** A load has a symbol and a position, like an order. */
  private void selectNewOrders(int count) {
    PlannedRequest[] planned = requests;
    int[] selection = newOrderIndexes;
    int selectedCount = 0;
    for (int i = 0; i < count; i++) {
      int type = planned[i].type;
      selection[selectedCount] = i;
      selectedCount += isEqual(type, ORDER_CODE) | isEqual(type, SET_POSITION_CODE);
    }
    newOrderCount = selectedCount;
  }

  private void loadInstruments() {
    LongTable table = tables.instruments();
    long sum = 0;
    for (int i = 0; i < newOrderCount; i++) {
      PlannedRequest order = requests[newOrderIndexes[i]];
      order.instrumentRow = table.findCandidateRow(table.hashKey(Instruments.toRowKey(order)));
      sum += table.loadRow(order.instrumentRow);
    }
    sink = sum;
  }

  /** A buy also searches for a short position to cover. */
  private void loadPositionGroups() {
    LongTable table = tables.positions();
    long sum = 0;
    for (int i = 0; i < newOrderCount; i++) {
      PlannedRequest order = requests[newOrderIndexes[i]];
      int longHash =
          table.hashKey(Positions.toRowKey(order.accountRow, order.instrumentRow, false));
      int shortHash =
          table.hashKey(Positions.toRowKey(order.accountRow, order.instrumentRow, true));
      int sideCode = order.getSideCode();
      order.positionHash = select(isEqual(sideCode, Side.SELL_SHORT.value()), shortHash, longHash);
      sum += table.loadGroup(order.positionHash);
      sum += table.loadGroup(select(isEqual(sideCode, Side.SELL.value()), longHash, shortHash));
    }
    sink = sum;
  }

  private void loadNewPositions() {
    LongTable table = tables.positions();
    long sum = 0;
    for (int i = 0; i < newOrderCount; i++) {
      PlannedRequest order = requests[newOrderIndexes[i]];
      order.positionRow = table.findCandidateRow(order.positionHash);
      sum += table.loadRow(order.positionRow);
    }
    sink = sum;
  }

  /** A new order searches the replaces for its ID. */
  private void loadReplaceGroups() {
    LongTable table = tables.replaces();
    long sum = 0;
    for (int i = 0; i < newOrderCount; i++) {
      sum += table.loadGroup(requests[newOrderIndexes[i]].keyHash);
    }
    sink = sum;
  }

  private void loadWindowGroups() {
    LongTable table = tables.duplicates();
    long sum = 0;
    for (int i = 0; i < newOrderCount; i++) {
      PlannedRequest order = requests[newOrderIndexes[i]];
      order.valueHash =
          DuplicateWindows.hashValues(order, Instruments.toRowKey(order), order.getSideCode());
      sum += table.loadGroup(table.hashKey(order.valueHash));
    }
    sink = sum;
  }

  private void loadControls() {
    LongTable table = tables.controls();
    long sum = 0;
    for (int i = 0; i < newOrderCount; i++) {
      int hash = table.hashKey(requests[newOrderIndexes[i]].getAccount());
      sum += table.loadRow(table.findCandidateRow(hash));
    }
    sink = sum;
  }

  /** Omits the cancels that stay pending, and returns the number of the others. */
  private int selectChangingRequests(int namingCount) {
    int pendingType = state.controls.requiresConfirmation() ? CANCEL_CODE : 0;
    int[] selection = changingIndexes;
    int count = 0;
    for (int i = 0; i < namingCount; i++) {
      selection[count] = namingIndexes[i];
      count += 1 - isEqual(requests[namingIndexes[i]].type, pendingType);
    }
    return count;
  }

  /** Loads their positions, and then more for the few that involve fills or replaces. */
  private void prefetchChangedOrders(int count) {
    OpenOrders order = state.orders;
    LongTable positions = tables.positions();
    int[] selection = historyIndexes;
    int historyCount = 0;
    long sum = 0;
    for (int i = 0; i < count; i++) {
      PlannedRequest request = requests[changingIndexes[i]];
      order.moveTo(request.orderRow);
      sum += positions.loadRow(order.getPositionRow());
      selection[historyCount] = changingIndexes[i];
      historyCount +=
          isEqual(request.type, FILL_CODE)
              | isEqual(request.type, REPLACE_CODE)
              | (request.orderRow >>> (Integer.SIZE - 1))
              | order.countHistory();
    }
    sink = sum + state.fills.loadOldestGroups(historyCount);
    loadNames(historyCount);
    loadNamedRows(historyCount);
  }

  /**
   * Loads the groups of the totals and of a replace's own ID, and the replace that an order has or
   * that a request without an order may name.
   */
  private void loadNames(int count) {
    OpenOrders order = state.orders;
    LongTable replaces = tables.replaces();
    long sum = 0;
    for (int i = 0; i < count; i++) {
      PlannedRequest request = requests[historyIndexes[i]];
      order.moveTo(request.orderRow);
      request.replaceRow =
          order.isAbsent() ? replaces.findCandidateRow(request.keyHash) : order.getReplaceRow();
      sum += replaces.loadRow(request.replaceRow) + tables.fillTotals().loadGroup(request.keyHash);
      if (request.type == REPLACE_CODE) {
        int hash = order.hashKey(request.getOwnKeyHigh());
        sum += replaces.loadGroup(hash) + tables.orders().loadGroup(hash);
        sum += loadReplaceWindowGroup(request);
      }
    }
    sink = sum;
  }

  /** A replace normally repeats its order's symbol and side. */
  private long loadReplaceWindowGroup(PlannedRequest replace) {
    LongTable table = tables.duplicates();
    long valueHash =
        DuplicateWindows.hashValues(replace, Instruments.toRowKey(replace), replace.getSideCode());
    return table.loadGroup(table.hashKey(valueHash));
  }

  /** Follows each replace to the order that it names, or to the groups that its removal changes. */
  private void loadNamedRows(int count) {
    Replaces replace = state.replaces;
    LongTable orders = tables.orders();
    long sum = 0;
    for (int i = 0; i < count; i++) {
      PlannedRequest request = requests[historyIndexes[i]];
      if (request.replaceRow == ABSENT) {
        continue;
      }
      replace.selectRow(request.replaceRow);
      if (request.orderRow == ABSENT) {
        sum += orders.loadRow(orders.findCandidateRow(orders.hashKey(replace.getOrderRowKey())));
      } else {
        int hash = orders.hashKey(replace.getRowKey());
        sum += tables.replaces().loadGroup(hash) + tables.fillTotals().loadGroup(hash);
      }
    }
    sink = sum;
  }

  /** Returns 1 or 0, for two arguments that are not negative. A branch would be mispredicted. */
  private static int isEqual(int first, int second) {
    return ((first ^ second) - 1) >>> (Integer.SIZE - 1);
  }

  /** {@code condition} is 1 or 0. */
  private static int select(int condition, int ifTrue, int ifFalse) {
    return ifFalse ^ ((ifTrue ^ ifFalse) & -condition);
  }
}
