package dev.orderpipe.stages.risk;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.KillScope;
import dev.orderpipe.stages.table.LongTable;
import dev.orderpipe.stages.table.TableSet;

/** The kill switches and order limits: at most one row per account and gateway, and the firm's. */
final class Controls {
  private static final long FIRM_KEY = -1;

  private static final int KILL_SWITCH = 0;
  private static final int MAX_QUANTITY = 1;
  private static final int MAX_VALUE = 2;
  static final int COLUMN_COUNT = 3;

  private final LongTable table;
  private long engagedSwitchCount;

  Controls(TableSet tables) {
    table = tables.createTable(COLUMN_COUNT);
  }

  void setKillSwitch(KillScope scope, long target, boolean engaged) {
    long key = scope == KillScope.GATEWAY ? getGatewayKey(target) : getAccountOrFirmKey(target);
    engagedSwitchCount += (engaged ? 1 : 0) - table.getValue(table.findRow(key), KILL_SWITCH);
    table.setValue(table.findOrInsertRow(key), KILL_SWITCH, engaged ? 1 : 0);
  }

  /** Must follow the loading of the table. */
  void countEngagedSwitches() {
    for (int row = table.findNextRow(0);
        row != LongTable.ABSENT;
        row = table.findNextRow(row + 1)) {
      engagedSwitchCount += table.getValue(row, KILL_SWITCH);
    }
  }

  long getEngagedSwitchCount() {
    return engagedSwitchCount;
  }

  boolean isFirmKilled() {
    return engagedSwitchCount > 0 && isKilled(table.findRow(FIRM_KEY));
  }

  /** Sets the limits of {@code account}, or the firm's for account 0. A limit of 0 is not set. */
  void setOrderLimit(long account, long maxQuantity, long maxValue) {
    int row = table.findOrInsertRow(getAccountOrFirmKey(account));
    table.setValue(row, MAX_QUANTITY, maxQuantity);
    table.setValue(row, MAX_VALUE, maxValue);
  }

  /** Returns {@code OK}, or the control that forbids the order. */
  Reason checkOrder(int sessionId, long account, long quantity, long value) {
    if (table.size() == 0) {
      return Reason.OK;
    }
    int firmRow = table.findRow(FIRM_KEY);
    int accountRow = table.findRow(account);
    if (isKilled(firmRow)
        || isKilled(accountRow)
        || isKilled(table.findRow(getGatewayKey(sessionId)))) {
      return Reason.KILL_SWITCH;
    }
    if (exceedsLimit(quantity, MAX_QUANTITY, accountRow, firmRow)) {
      return Reason.QUANTITY_LIMIT;
    }
    return exceedsLimit(value, MAX_VALUE, accountRow, firmRow) ? Reason.VALUE_LIMIT : Reason.OK;
  }

  private boolean isKilled(int row) {
    return table.getValue(row, KILL_SWITCH) != 0;
  }

  private boolean exceedsLimit(long actual, int column, int accountRow, int firmRow) {
    long accountLimit = table.getValue(accountRow, column);
    long limit = accountLimit != 0 ? accountLimit : table.getValue(firmRow, column);
    return limit != 0 && actual > limit;
  }

  private static long getAccountOrFirmKey(long account) {
    return account == 0 ? FIRM_KEY : account;
  }

  private static long getGatewayKey(long gatewayId) {
    return FIRM_KEY - gatewayId;
  }
}
