package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.risk.RiskSettings.ACCOUNTS_PER_GROUP;
import static dev.orderpipe.stages.risk.RiskSettings.OPEN_ORDERS_PER_POSITION;
import static dev.orderpipe.stages.risk.RiskSettings.OPEN_ORDERS_PER_RARE_ROW;
import static dev.orderpipe.stages.risk.RiskSettings.OPEN_ORDERS_PER_SIDE_ROW;
import static dev.orderpipe.stages.risk.RiskSettings.POSITIONS_PER_ACCOUNT;
import static dev.orderpipe.stages.table.LongTable.getBytesPerRow;

import dev.orderpipe.stages.table.LoadQueue;
import dev.orderpipe.stages.table.LongTable;
import dev.orderpipe.stages.table.Slabs;
import dev.orderpipe.stages.table.TableSet;

/** The risk stage's tables, in the order of its snapshots. */
record RiskTables(
    LongTable settings,
    LongTable accounts,
    LongTable orders,
    LongTable fillTotals,
    LongTable instruments,
    LongTable controls,
    LongTable clients,
    LongTable positions,
    LongTable replaces,
    LongTable groups,
    LongTable duplicates,
    LongTable shortFills,
    LongTable formerNames,
    LoadQueue loads,
    Slabs accountRowCache,
    OrderOwners orderOwners) {

  static RiskTables create(TableSet tables) {
    // No logged limit is lower, so these rows are part of RiskStateMachine.MAX_SPARE_BYTES.
    int minRowCount = (int) (RiskSettings.MIN_ROW_LIMIT * RiskSettings.RESERVE_FACTOR);
    return new RiskTables(
        tables.createTable(1, Setting.COLUMN_COUNT),
        tables.createTable(1, Accounts.COLUMN_COUNT),
        tables.createTable(OrderRows.KEY_COLUMN_COUNT, OrderRows.COLUMN_COUNT),
        tables.createTable(FillTotals.KEY_COLUMN_COUNT, FillTotals.COLUMN_COUNT),
        tables
            .createTable(Instruments.KEY_COLUMN_COUNT, Instruments.COLUMN_COUNT)
            .setUncountedRowCount(minRowCount),
        tables
            .createTable(Controls.KEY_COLUMN_COUNT, Controls.COLUMN_COUNT)
            .setUncountedRowCount(minRowCount),
        tables.createTable(1, Clients.COLUMN_COUNT),
        tables.createTable(1, Positions.COLUMN_COUNT).setUncountedRowCount(minRowCount),
        tables
            .createTable(Replaces.KEY_COLUMN_COUNT, Replaces.COLUMN_COUNT)
            .setUncountedRowCount(minRowCount),
        tables.createTable(1, Groups.COLUMN_COUNT).setUncountedRowCount(minRowCount),
        tables
            .createTable(DuplicateWindows.KEY_COLUMN_COUNT, DuplicateWindows.COLUMN_COUNT)
            .setUncountedRowCount(minRowCount),
        tables
            .createTable(1, ShortFills.COLUMN_COUNT)
            .setUncountedRowCount(RecentRows.MAX_ROW_COUNT),
        tables
            .createTable(1, FormerNames.COLUMN_COUNT)
            .setUncountedRowCount(RecentRows.MAX_ROW_COUNT),
        tables.createLoadQueue(),
        tables.createLongArray(),
        new OrderOwners(tables.createLongArray()));
  }

  /** See {@link RiskStateMachine#MAX_BYTES_PER_OPEN_ORDER}. */
  static int computeMaxBytesPerOpenOrder() {
    double positionBytes = getBytesPerRow(Positions.COLUMN_COUNT) * RiskSettings.RESERVE_FACTOR;
    double sideRowBytes =
        getBytesPerRow(FillTotals.COLUMN_COUNT)
            + getBytesPerRow(Instruments.COLUMN_COUNT) * RiskSettings.RESERVE_FACTOR;
    double rareRowBytes =
        getBytesPerRow(Replaces.COLUMN_COUNT) + getBytesPerRow(DuplicateWindows.COLUMN_COUNT);
    double orderBytes =
        (getBytesPerRow(OrderRows.COLUMN_COUNT) + Short.BYTES)
                * OrderSweeper.MAX_ROWS_PER_OPEN_ORDER
            + positionBytes / OPEN_ORDERS_PER_POSITION
            + sideRowBytes / OPEN_ORDERS_PER_SIDE_ROW
            + rareRowBytes / OPEN_ORDERS_PER_RARE_ROW;
    double accountBytes =
        getBytesPerRow(Accounts.COLUMN_COUNT)
            + (double) getBytesPerRow(Controls.COLUMN_COUNT) / RiskSettings.ACCOUNTS_PER_CONTROL
            + positionBytes * POSITIONS_PER_ACCOUNT
            + (double) getBytesPerRow(Groups.COLUMN_COUNT) / ACCOUNTS_PER_GROUP;
    return (int) Math.ceil(Math.max(orderBytes, accountBytes / 2));
  }
}
