package dev.orderpipe.stages.risk;

import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.stages.table.LongTable;
import dev.orderpipe.stages.table.RowCache;
import dev.orderpipe.stages.table.RowPrefetcher;
import dev.orderpipe.stages.table.RowPrefetcher.Operation;
import dev.orderpipe.stages.table.TableSet;

/** The risk stage's tables, and the prefetching of the rows that a batch needs. */
final class RiskTables {
  final RiskSettings settings;
  final Accounts accounts;
  final OpenOrders orders;
  final FillTotals fills;
  final Controls controls;

  private final RowCache accountPrefetcher;
  private final RowPrefetcher newOrderPrefetcher;
  private final RowPrefetcher openOrderPrefetcher;

  /** A snapshot of format 2 holds the leading columns of the first four tables. */
  RiskTables(TableSet tables) {
    settings = new RiskSettings(tables.createTable(RiskSettings.Column.values().length));
    LongTable accountTable = tables.createTable(Accounts.COLUMN_COUNT);
    LongTable migratedOrderTable = tables.createTable(OpenOrders.MIGRATED_COLUMN_COUNT);
    LongTable controlTable = tables.createTable(Controls.COLUMN_COUNT);
    LongTable orderTable = tables.createTable(OpenOrders.COLUMN_COUNT);
    fills = new FillTotals(tables.createTable(FillTotals.COLUMN_COUNT), settings);
    ClientSwitches clientSwitches =
        new ClientSwitches(tables.createTable(ClientSwitches.COLUMN_COUNT));
    accounts = new Accounts(accountTable, settings);
    orders = new OpenOrders(orderTable, migratedOrderTable, accounts, settings);
    controls = new Controls(controlTable, clientSwitches, accounts, settings);
    accountPrefetcher = accounts.getRowCache();
    newOrderPrefetcher = new RowPrefetcher(orderTable, Operation.INSERT);
    openOrderPrefetcher = new RowPrefetcher(orderTable, Operation.FIND);
  }

  /** Loads the rows of the batch's orders, cancels and fills into the processor cache. */
  void prefetchRows(BatchReader batch) {
    while (batch.next()) {
      RecordType type = batch.getRecordType();
      if (type == RecordType.NEW_ORDER
          || type == RecordType.NEW_CANCEL
          || type == RecordType.NEW_FILL) {
        accountPrefetcher.addPrefetchKey(RiskStateMachine.readAccount(batch));
        (type == RecordType.NEW_ORDER ? newOrderPrefetcher : openOrderPrefetcher)
            .addKey(OrderKey.readRowKey(batch));
      }
    }
    accountPrefetcher.prefetchRows();
    newOrderPrefetcher.prefetchRows();
    openOrderPrefetcher.prefetchRows();
  }
}
