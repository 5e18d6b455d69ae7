package dev.orderpipe.migration.risk;

import static dev.orderpipe.migration.risk.LongTable.ABSENT;

import dev.orderpipe.migration.record.ControlStateEncoder;
import dev.orderpipe.migration.record.KillScope;
import dev.orderpipe.migration.record.KillSwitchDecoder;
import dev.orderpipe.migration.record.LegacyReason;
import dev.orderpipe.migration.record.OrderFields;
import dev.orderpipe.migration.record.OrderLimitDecoder;
import dev.orderpipe.protocol.Flags;
import dev.orderpipe.protocol.record.BatchReader;

/** The kill switches and order limits: at most one row per account and gateway, and the firm's. */
final class Controls {
  private static final long FIRM_KEY = -1;

  private static final int KILL_SWITCH = 0;
  private static final int MAX_QUANTITY = 1;
  private static final int MAX_VALUE = 2;
  static final int COLUMN_COUNT = 3;

  /** A control query's cursor is a row of this table, or this plus a row of the clients' table. */
  private static final long FIRST_CLIENT_CURSOR = Integer.MAX_VALUE;

  private final LongTable table;
  private final ClientSwitches clients;
  private final Accounts accounts;
  private final RiskSettings settings;
  private long engagedSwitchCount;

  Controls(LongTable table, ClientSwitches clients, Accounts accounts, RiskSettings settings) {
    this.table = table;
    this.clients = clients;
    this.accounts = accounts;
    this.settings = settings;
  }

  /** {@code command} is the record that {@code input} is on. */
  LegacyReason decideKillSwitch(KillSwitchDecoder command, BatchReader input) {
    boolean engaged = command.engaged() != 0;
    return switch (command.scope()) {
      case FIRM -> setKillSwitch(FIRM_KEY, engaged);
      case GATEWAY -> setKillSwitch(getGatewayKey(command.target()), engaged);
      case ACCOUNT ->
          hasAccount(command.target())
              ? setKillSwitch(command.target(), engaged)
              : LegacyReason.UNKNOWN_ACCOUNT;
      case CLIENT -> clients.setSwitch(input, engaged);
      case NULL_VAL -> LegacyReason.MALFORMED;
    };
  }

  LegacyReason decideOrderLimit(OrderLimitDecoder command) {
    if (command.account() != 0 && !hasAccount(command.account())) {
      return LegacyReason.UNKNOWN_ACCOUNT;
    }
    long key = command.account() == 0 ? FIRM_KEY : command.account();
    return setControl(key, isKilled(table.findRow(key)), command.maxQuantity(), command.maxValue());
  }

  /** Must follow the loading of the table. */
  void countEngagedSwitches() {
    for (int row = table.findNextRow(0); row != ABSENT; row = table.findNextRow(row + 1)) {
      engagedSwitchCount += table.getValue(row, KILL_SWITCH);
    }
  }

  /** Returns {@code OK}, or the control that forbids the order. */
  LegacyReason checkOrder(int sessionId, int account, OrderFields order, long value) {
    if (clients.isEngaged(order.getClientHash())) {
      return LegacyReason.KILL_SWITCH;
    }
    if (table.size() == 0) {
      return LegacyReason.OK;
    }
    int firmRow = table.findRow(FIRM_KEY);
    int accountRow = table.findRow(account);
    if (engagedSwitchCount > 0
        && (isKilled(firmRow)
            || isKilled(accountRow)
            || isKilled(table.findRow(getGatewayKey(sessionId))))) {
      return LegacyReason.KILL_SWITCH;
    }
    if (exceedsLimit(order.getQuantity(), MAX_QUANTITY, accountRow, firmRow)) {
      return LegacyReason.QUANTITY_LIMIT;
    }
    return exceedsLimit(value, MAX_VALUE, accountRow, firmRow)
        ? LegacyReason.VALUE_LIMIT
        : LegacyReason.OK;
  }

  /** Encodes the first control from {@code cursor} on. Returns false if there is none. */
  boolean encodeNextControl(long cursor, ControlStateEncoder state) {
    int row = table.findNextRow(Math.clamp(cursor, 0, Integer.MAX_VALUE));
    while (row != ABSENT && !isListed(row)) {
      row = table.findNextRow(row + 1);
    }
    state.maxQuantity(table.getValue(row, MAX_QUANTITY)).maxValue(table.getValue(row, MAX_VALUE));
    if (row != ABSENT) {
      long key = table.getKey(row);
      state
          .nextCursor(row + 1L)
          .scope(getScope(key))
          .target(key > 0 ? key : FIRM_KEY - key)
          .engaged(Flags.encode(isKilled(row)))
          .client("");
      return true;
    }
    row = clients.findNextRow(Math.clamp(cursor - FIRST_CLIENT_CURSOR, 0, Integer.MAX_VALUE));
    if (row != ABSENT) {
      state
          .nextCursor(FIRST_CLIENT_CURSOR + row + 1)
          .scope(KillScope.CLIENT)
          .target(0)
          .engaged(Flags.encode(true));
      state.client(clients.getName(row));
    }
    return row != ABSENT;
  }

  private LegacyReason setKillSwitch(long key, boolean engaged) {
    int row = table.findRow(key);
    return setControl(
        key, engaged, table.getValue(row, MAX_QUANTITY), table.getValue(row, MAX_VALUE));
  }

  /** These targets always get a row, so that a full table cannot prevent their kill switch. */
  private LegacyReason setControl(long key, boolean engaged, long maxQuantity, long maxValue) {
    boolean isSet = engaged || maxQuantity != 0 || maxValue != 0;
    if (isSet
        && key > 0
        && settings.isAtAccountRowLimit(table)
        && table.findRow(key) == ABSENT
        && !accounts.selectAccount(key)) {
      return LegacyReason.TOO_MANY_ACCOUNTS;
    }
    int row = table.findOrInsertRow(key);
    engagedSwitchCount += Flags.encode(engaged) - table.getValue(row, KILL_SWITCH);
    table.setValue(row, KILL_SWITCH, Flags.encode(engaged));
    table.setValue(row, MAX_QUANTITY, maxQuantity);
    table.setValue(row, MAX_VALUE, maxValue);
    if (!isSet) {
      table.removeRow(row);
    }
    return LegacyReason.OK;
  }

  /** A snapshot of format 2 also has the rows of released controls. */
  private boolean isListed(int row) {
    return isKilled(row)
        || table.getValue(row, MAX_QUANTITY) != 0
        || table.getValue(row, MAX_VALUE) != 0;
  }

  private boolean hasAccount(long account) {
    return account > 0 && account <= Integer.MAX_VALUE && settings.hasAccount((int) account);
  }

  private boolean isKilled(int row) {
    return table.getValue(row, KILL_SWITCH) != 0;
  }

  private boolean exceedsLimit(long actual, int column, int accountRow, int firmRow) {
    long accountLimit = table.getValue(accountRow, column);
    long limit = accountLimit != 0 ? accountLimit : table.getValue(firmRow, column);
    return limit != 0 && actual > limit;
  }

  private static KillScope getScope(long key) {
    if (key > 0) {
      return KillScope.ACCOUNT;
    }
    return key == FIRM_KEY ? KillScope.FIRM : KillScope.GATEWAY;
  }

  private static long getGatewayKey(long gatewayId) {
    return FIRM_KEY - gatewayId;
  }

  void forEachControl(RiskStateVisitor visitor) {
    for (int row = table.findNextRow(0); row != ABSENT; row = table.findNextRow(row + 1)) {
      long key = table.getKey(row);
      if (isListed(row)) {
        visitor.visitControl(
            dev.orderpipe.protocol.record.KillScope.get(getScope(key).value()),
            key > 0 ? key : FIRM_KEY - key,
            isKilled(row),
            table.getValue(row, MAX_QUANTITY),
            table.getValue(row, MAX_VALUE));
      }
    }
    for (int row = clients.findNextRow(0); row != ABSENT; row = clients.findNextRow(row + 1)) {
      visitor.visitClientKillSwitch(clients.getName(row));
    }
  }
}
