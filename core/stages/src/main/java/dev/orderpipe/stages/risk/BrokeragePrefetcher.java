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
import dev.orderpipe.stages.table.LoadQueue;
import dev.orderpipe.stages.table.LongTable;

/**
 * Continues the {@link RequestPlanner} for the tables that plain orders of credit accounts do not
 * use: instruments, positions, replaces, fill totals, controls and the windows of duplicates. The
 * hash of a key is equal in all tables.
 */
final class BrokeragePrefetcher {
  /** A table of up to this many controls stays in the processor cache, and needs no prefetch. */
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

  private final LoadQueue loads;

  BrokeragePrefetcher(RiskState state, PlannedRequest[] requests, int[] namingIndexes) {
    this.state = state;
    this.requests = requests;
    this.namingIndexes = namingIndexes;
    tables = state.tables;
    loads = tables.loads();
  }

  /** The first {@code count} requests have the hashes of their order keys. */
  void addIndexGroups(int count) {
    newOrderCount = 0;
    boolean hasInstruments = tables.instruments().size() > 0;
    boolean hasReplaces = tables.replaces().size() > 0;
    boolean mayLimitDuplicates = state.controls.mayLimitDuplicates();
    if (hasInstruments || hasReplaces || mayLimitDuplicates) {
      selectNewOrders(count);
    }
    if (hasInstruments) {
      addInstrumentGroups();
    }
    if (hasReplaces) {
      addReplaceGroups();
    }
    if (mayLimitDuplicates) {
      addWindowGroups();
      state.duplicates.addOldestGroups(loads, newOrderCount);
    }
    if (hasManyControls()) {
      addControlGroups();
    }
  }

  /**
   * Requires that the index groups are loaded, and that each request has its candidate account row.
   */
  void addInstrumentsAndPositionGroups() {
    if (tables.instruments().size() > 0) {
      addInstruments();
    }
    if (tables.positions().size() > 0) {
      addPositionGroups();
    }
    if (hasManyControls()) {
      addControls();
    }
  }

  /** Requires that the account rows and the candidate order rows are loaded. */
  void loadDependentRows(int namingCount) {
    boolean hasPositions = tables.positions().size() > 0;
    if (hasPositions) {
      addNewPositions();
    }
    if (hasPositions || tables.replaces().size() > 0 || tables.fillTotals().size() > 0) {
      int historyCount = addOrderPositions(selectChangingRequests(namingCount));
      addNameGroups(historyCount);
      loads.loadAll();
      addReplaces(historyCount);
      loads.loadAll();
      addNamedGroups(historyCount);
      loads.loadAll();
      addReplacedOrders(historyCount);
      loads.loadAll();
    }
  }

  private boolean hasManyControls() {
    return state.controls.getRowCount(KillScope.ACCOUNT) > MAX_CACHED_CONTROLS;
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

  private void addInstrumentGroups() {
    LongTable table = tables.instruments();
    LoadQueue queue = loads;
    for (int i = 0; i < newOrderCount; i++) {
      PlannedRequest order = requests[newOrderIndexes[i]];
      order.instrumentHash = table.hashKey(Instruments.toRowKey(order));
      queue.addGroup(table, order.instrumentHash);
    }
  }

  private void addInstruments() {
    LongTable table = tables.instruments();
    LoadQueue queue = loads;
    for (int i = 0; i < newOrderCount; i++) {
      PlannedRequest order = requests[newOrderIndexes[i]];
      order.instrumentRow = table.findCandidateRow(order.instrumentHash);
      queue.addRow(table, order.instrumentRow);
    }
  }

  /** A buy also searches for a short position to cover. */
  private void addPositionGroups() {
    LongTable table = tables.positions();
    LoadQueue queue = loads;
    for (int i = 0; i < newOrderCount; i++) {
      PlannedRequest order = requests[newOrderIndexes[i]];
      int longHash =
          table.hashKey(Positions.toRowKey(order.accountRow, order.instrumentRow, false));
      int shortHash =
          table.hashKey(Positions.toRowKey(order.accountRow, order.instrumentRow, true));
      int sideCode = order.getSideCode();
      order.positionHash = select(isEqual(sideCode, Side.SELL_SHORT.value()), shortHash, longHash);
      queue.addGroup(table, order.positionHash);
      queue.addGroup(table, select(isEqual(sideCode, Side.SELL.value()), longHash, shortHash));
    }
  }

  private void addNewPositions() {
    LongTable table = tables.positions();
    LoadQueue queue = loads;
    for (int i = 0; i < newOrderCount; i++) {
      PlannedRequest order = requests[newOrderIndexes[i]];
      order.positionRow = table.findCandidateRow(order.positionHash);
      queue.addRow(table, order.positionRow);
      addAccountGroup(order);
    }
  }

  /** A new order searches the replaces for its ID. */
  private void addReplaceGroups() {
    LongTable table = tables.replaces();
    LoadQueue queue = loads;
    for (int i = 0; i < newOrderCount; i++) {
      queue.addGroup(table, requests[newOrderIndexes[i]].keyHash);
    }
  }

  private void addWindowGroups() {
    LongTable table = tables.duplicates();
    LoadQueue queue = loads;
    for (int i = 0; i < newOrderCount; i++) {
      PlannedRequest order = requests[newOrderIndexes[i]];
      order.valueHash =
          DuplicateWindows.hashValues(order, Instruments.toRowKey(order), order.getSideCode());
      queue.addGroup(table, table.hashKey(order.valueHash));
    }
  }

  private void addControlGroups() {
    LongTable table = tables.controls();
    for (int i = 0; i < newOrderCount; i++) {
      loads.addGroup(table, table.hashKey(requests[newOrderIndexes[i]].getAccount()));
    }
  }

  private void addControls() {
    LongTable table = tables.controls();
    LoadQueue queue = loads;
    for (int i = 0; i < newOrderCount; i++) {
      int hash = table.hashKey(requests[newOrderIndexes[i]].getAccount());
      queue.addRow(table, table.findCandidateRow(hash));
    }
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

  /** Returns the number of the few that involve fills or replaces, which it selects. */
  private int addOrderPositions(int count) {
    OpenOrders order = state.orders;
    LongTable positions = tables.positions();
    int[] selection = historyIndexes;
    int historyCount = 0;
    LoadQueue queue = loads;
    for (int i = 0; i < count; i++) {
      PlannedRequest request = requests[changingIndexes[i]];
      order.moveTo(request.orderRow);
      queue.addRow(positions, order.getPositionRow());
      addAccountGroup(request);
      selection[historyCount] = changingIndexes[i];
      historyCount +=
          isEqual(request.type, FILL_CODE)
              | isEqual(request.type, REPLACE_CODE)
              | (request.orderRow >>> (Integer.SIZE - 1))
              | order.countHistory();
    }
    state.fills.addOldestGroups(loads, historyCount);
    return historyCount;
  }

  private void addAccountGroup(PlannedRequest request) {
    Accounts account = state.accounts;
    account.moveTo(request.accountRow);
    loads.addRow(tables.groups(), account.getGroupRow());
  }

  private void addNameGroups(int count) {
    LongTable replaces = tables.replaces();
    LoadQueue queue = loads;
    for (int i = 0; i < count; i++) {
      PlannedRequest request = requests[historyIndexes[i]];
      queue.addGroup(tables.fillTotals(), request.keyHash);
      if (request.orderRow == ABSENT) {
        queue.addGroup(replaces, request.keyHash);
      }
      if (request.type == REPLACE_CODE) {
        int hash = state.orders.hashKey(request.getOwnKeyHigh());
        queue.addGroup(replaces, hash);
        queue.addGroup(tables.orders(), hash);
        addReplaceWindowGroup(request);
      }
    }
  }

  /** Adds the replace that an order has, or that a request without an order may name. */
  private void addReplaces(int count) {
    OpenOrders order = state.orders;
    LongTable replaces = tables.replaces();
    for (int i = 0; i < count; i++) {
      PlannedRequest request = requests[historyIndexes[i]];
      order.moveTo(request.orderRow);
      request.replaceRow =
          order.isAbsent() ? replaces.findCandidateRow(request.keyHash) : order.getReplaceRow();
      loads.addRow(replaces, request.replaceRow);
    }
  }

  /** A replace normally repeats its order's symbol and side. */
  private void addReplaceWindowGroup(PlannedRequest replace) {
    LongTable table = tables.duplicates();
    long valueHash =
        DuplicateWindows.hashValues(replace, Instruments.toRowKey(replace), replace.getSideCode());
    loads.addGroup(table, table.hashKey(valueHash));
  }

  /** Adds the group of the order that a replace names, or those that its removal changes. */
  private void addNamedGroups(int count) {
    LongTable orders = tables.orders();
    for (int i = 0; i < count; i++) {
      PlannedRequest request = requests[historyIndexes[i]];
      Replaces replace = state.replaces.selectRow(request.replaceRow);
      if (replace.isAbsent()) {
        continue;
      }
      if (request.orderRow == ABSENT) {
        loads.addGroup(orders, orders.hashKey(replace.getOrderRowKey()));
      } else {
        int hash = orders.hashKey(replace.getRowKey());
        loads.addGroup(tables.replaces(), hash);
        loads.addGroup(tables.fillTotals(), hash);
      }
    }
  }

  private void addReplacedOrders(int count) {
    LongTable orders = tables.orders();
    for (int i = 0; i < count; i++) {
      PlannedRequest request = requests[historyIndexes[i]];
      if (request.orderRow == ABSENT && request.replaceRow != ABSENT) {
        long orderKey = state.replaces.selectRow(request.replaceRow).getOrderRowKey();
        loads.addRow(orders, orders.findCandidateRow(orders.hashKey(orderKey)));
      }
    }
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
