package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.table.LongTable.ABSENT;

import dev.orderpipe.protocol.Flags;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.ControlStateEncoder;
import dev.orderpipe.protocol.record.ForwardedRequest;
import dev.orderpipe.protocol.record.KillScope;
import dev.orderpipe.stages.table.LongTable;
import dev.orderpipe.stages.table.RowCursor;

/** The kill switches and order limits: at most one row per account and gateway, and the firm's. */
final class Controls {
  /** The account, the gateway ID, or {@link #FIRM_TARGET}. */
  private static final int TARGET = 0;

  private static final int SCOPE = 1;
  static final int KEY_COLUMN_COUNT = 2;
  private static final int KILL_SWITCH = 2;
  private static final int MAX_QUANTITY = 3;
  private static final int MAX_VALUE = 4;
  static final int COLUMN_COUNT = 5;

  private static final long FIRM_TARGET = -1;

  /** A control query's cursor is an ordinal of this table, or this plus one of the clients'. */
  private static final long FIRST_CLIENT_CURSOR = Integer.MAX_VALUE;

  private final LongTable table;
  private final RowCursor cursor;
  private final ClientSwitches clients;
  private final Accounts accounts;
  private final RiskSettings settings;

  // Derived from the table, so that an order searches only the scopes that have rows.
  private int firmRow;
  private int gatewayRowCount;
  private int accountRowCount;
  private long engagedSwitchCount;

  /** {@code table} has been loaded. */
  Controls(LongTable table, ClientSwitches clients, Accounts accounts, RiskSettings settings) {
    this.table = table;
    cursor = table.createCursor();
    this.clients = clients;
    this.accounts = accounts;
    this.settings = settings;
    firmRow = findRow(KillScope.FIRM, 0);
    for (int ordinal = 0; ordinal < table.getRowCount(); ordinal++) {
      countRow(table.getRowAt(ordinal), 1);
    }
  }

  /** {@code scope} is not {@code CLIENT}, and {@code target} is 0 for the firm. */
  Reason decideKillSwitch(KillScope scope, long target, boolean isEngaged) {
    int row = findRow(scope, target);
    return decideControl(
        scope,
        target,
        isEngaged,
        table.getValue(row, MAX_QUANTITY),
        table.getValue(row, MAX_VALUE));
  }

  /** {@code account} is 0 for the firm's default. A maximum of 0 is not set. */
  Reason decideOrderLimit(long account, long maxQuantity, long maxValue) {
    KillScope scope = account == 0 ? KillScope.FIRM : KillScope.ACCOUNT;
    return decideControl(scope, account, isKilled(findRow(scope, account)), maxQuantity, maxValue);
  }

  int getCount() {
    return table.size();
  }

  int getAccountRowCount() {
    return accountRowCount;
  }

  long getEngagedSwitchCount() {
    return engagedSwitchCount + clients.getCount();
  }

  boolean isFirmKilled() {
    return isKilled(firmRow);
  }

  /** Returns {@code OK}, or the control that forbids the order. */
  Reason checkOrder(ForwardedRequest order, long value, int sessionId) {
    if (order.getClientHash() != 0 && clients.isEngaged(order.getClientHash())) {
      return Reason.KILL_SWITCH;
    }
    return (accountRowCount | gatewayRowCount) == 0 && firmRow == ABSENT
        ? Reason.OK
        : checkRows(order, value, sessionId);
  }

  /** Encodes the first control from {@code queryCursor} on. Returns false if there is none. */
  boolean encodeNextControl(long queryCursor, ControlStateEncoder state) {
    int ordinal = table.findOccupiedOrdinal(Math.clamp(queryCursor, 0, Integer.MAX_VALUE));
    cursor.moveTo(ordinal == ABSENT ? ABSENT : table.getRowAt(ordinal));
    state.maxQuantity(cursor.getValue(MAX_QUANTITY)).maxValue(cursor.getValue(MAX_VALUE));
    if (ordinal != ABSENT) {
      state
          .nextCursor(ordinal + 1L)
          .scope(KillScope.get((short) cursor.getValue(SCOPE)))
          .target(cursor.getRow() == firmRow ? 0 : cursor.getValue(TARGET))
          .engaged(Flags.encode(isKilled(cursor.getRow())))
          .client("");
      return true;
    }
    ordinal =
        clients.findOccupiedOrdinal(
            Math.clamp(Math.max(0, queryCursor) - FIRST_CLIENT_CURSOR, 0, Integer.MAX_VALUE));
    if (ordinal != ABSENT) {
      state
          .nextCursor(FIRST_CLIENT_CURSOR + ordinal + 1)
          .scope(KillScope.CLIENT)
          .target(0)
          .engaged(Flags.encode(true));
      clients.encodeName(ordinal, state);
    }
    return ordinal != ABSENT;
  }

  private Reason checkRows(ForwardedRequest order, long value, int sessionId) {
    int accountRow = accountRowCount == 0 ? ABSENT : findRow(KillScope.ACCOUNT, order.getAccount());
    if (isKilled(firmRow)
        || isKilled(accountRow)
        || (gatewayRowCount > 0 && isKilled(findRow(KillScope.GATEWAY, sessionId)))) {
      return Reason.KILL_SWITCH;
    }
    if (exceedsLimit(order.getQuantity(), MAX_QUANTITY, accountRow)) {
      return Reason.QUANTITY_LIMIT;
    }
    return exceedsLimit(value, MAX_VALUE, accountRow) ? Reason.VALUE_LIMIT : Reason.OK;
  }

  private Reason decideControl(
      KillScope scope, long target, boolean isEngaged, long maxQuantity, long maxValue) {
    int row = findRow(scope, target);
    boolean isSet = isEngaged || maxQuantity != 0 || maxValue != 0;
    if (scope == KillScope.ACCOUNT && !settings.hasAccount(target)) {
      return Reason.UNKNOWN_ACCOUNT;
    }
    // An account that can trade always gets its row, so that it can be stopped.
    if (scope == KillScope.ACCOUNT
        && isSet
        && row == ABSENT
        && settings.isAtAccountRowLimit(table)
        && !accounts.hasRow(target)) {
      return Reason.TOO_MANY_ACCOUNTS;
    }
    if (row != ABSENT) {
      countRow(row, -1);
      table.removeRow(row);
    }
    if (isSet) {
      // It takes the row that was just vacated, so a listing in progress does not miss it.
      long[] columns = {
        toKey(scope, target), scope.value(), Flags.encode(isEngaged), maxQuantity, maxValue
      };
      countRow(table.insertRow(columns), 1);
    }
    firmRow = findRow(KillScope.FIRM, 0);
    return Reason.OK;
  }

  private void countRow(int row, int difference) {
    long scope = table.getValue(row, SCOPE);
    if (table.getValue(row, TARGET) != 0) {
      gatewayRowCount += scope == KillScope.GATEWAY.value() ? difference : 0;
      accountRowCount += scope == KillScope.ACCOUNT.value() ? difference : 0;
      engagedSwitchCount += isKilled(row) ? difference : 0;
    }
  }

  private int findRow(KillScope scope, long target) {
    return table.findRow(toKey(scope, target), scope.value());
  }

  private boolean isKilled(int row) {
    return table.getValue(row, KILL_SWITCH) != 0;
  }

  private boolean exceedsLimit(long actual, int column, int accountRow) {
    long accountLimit = table.getValue(accountRow, column);
    long limit = accountLimit != 0 ? accountLimit : table.getValue(firmRow, column);
    return limit != 0 && actual > limit;
  }

  private static long toKey(KillScope scope, long target) {
    return scope == KillScope.FIRM ? FIRM_TARGET : target;
  }
}
