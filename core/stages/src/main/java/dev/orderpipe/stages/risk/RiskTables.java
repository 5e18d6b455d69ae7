package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.risk.RiskSettings.OPEN_ORDERS_PER_SIDE_ROW;
import static dev.orderpipe.stages.table.LongTable.getMaxBytesPerRow;

import dev.orderpipe.stages.table.LongTable;
import dev.orderpipe.stages.table.TableSet;

/** The risk stage's tables, in the order of its snapshots. */
record RiskTables(
    LongTable settings,
    LongTable accounts,
    LongTable orders,
    LongTable fillTotals,
    LongTable symbols,
    LongTable controls,
    LongTable clientSwitches) {

  static RiskTables create(TableSet tables) {
    return new RiskTables(
        tables.createTable(1, Setting.COLUMN_COUNT),
        tables.createTable(1, Accounts.COLUMN_COUNT),
        tables.createTable(OpenOrders.KEY_COLUMN_COUNT, OpenOrders.COLUMN_COUNT),
        tables.createTable(FillTotals.KEY_COLUMN_COUNT, FillTotals.COLUMN_COUNT),
        tables.createTable(Symbols.KEY_COLUMN_COUNT, Symbols.COLUMN_COUNT),
        tables.createTable(Controls.KEY_COLUMN_COUNT, Controls.COLUMN_COUNT),
        tables.createTable(1, ClientSwitches.COLUMN_COUNT));
  }

  /** See {@link RiskStateMachine#MAX_BYTES_PER_OPEN_ORDER}. */
  static int computeMaxBytesPerOpenOrder() {
    double orderBytes =
        getMaxBytesPerRow(OpenOrders.COLUMN_COUNT) * OrderSweeper.MAX_ROWS_PER_OPEN_ORDER;
    double sideRowBytes =
        getMaxBytesPerRow(FillTotals.COLUMN_COUNT) + getMaxBytesPerRow(Symbols.COLUMN_COUNT);
    double accountBytes =
        getMaxBytesPerRow(Accounts.COLUMN_COUNT) + getMaxBytesPerRow(Controls.COLUMN_COUNT);
    return (int)
        Math.ceil(Math.max(orderBytes + sideRowBytes / OPEN_ORDERS_PER_SIDE_ROW, accountBytes / 2));
  }
}
