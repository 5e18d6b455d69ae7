package dev.orderpipe.stages.risk;

import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.NewFillDecoder;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.stages.table.LongTable;
import dev.orderpipe.stages.table.RowCache;
import dev.orderpipe.stages.table.RowPrefetcher;
import dev.orderpipe.stages.table.RowPrefetcher.Operation;
import dev.orderpipe.stages.table.TableSet;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The risk stage's tables, and the prefetching of the rows that a batch needs. */
final class RiskTables {
  /** So few rows stay in the processor cache. */
  private static final int MAX_CACHED_CONTROLS = 1024;

  private static final Set<RecordType> ACCOUNT_TYPES =
      EnumSet.of(RecordType.NEW_DEPOSIT, RecordType.NEW_WITHDRAWAL, RecordType.NEW_SETTLEMENT);

  final RiskSettings settings;
  final Accounts accounts;
  final OpenOrders orders;
  final FillTotals fills;
  final Controls controls;

  private final RowCache accountPrefetcher;
  private final RowPrefetcher newOrderPrefetcher;
  private final RowPrefetcher openOrderPrefetcher;
  private final RowPrefetcher fillPrefetcher;
  private final RowPrefetcher controlPrefetcher;
  private final LongTable controlTable;

  /** By record type, because a branch between orders and cancels would be mispredicted. */
  private final @Nullable RowPrefetcher[] orderPrefetchers = new RowPrefetcher[1 << Byte.SIZE];

  /** A snapshot of format 2 holds the leading columns of the first four tables. */
  RiskTables(TableSet tables) {
    settings = new RiskSettings(tables.createTable(RiskSettings.Column.values().length));
    LongTable accountTable = tables.createTable(Accounts.COLUMN_COUNT);
    LongTable migratedOrderTable = tables.createTable(OpenOrders.MIGRATED_COLUMN_COUNT);
    controlTable = tables.createTable(Controls.COLUMN_COUNT);
    LongTable orderTable = tables.createTable(OpenOrders.COLUMN_COUNT);
    LongTable fillTable = tables.createTable(FillTotals.COLUMN_COUNT);
    fills = new FillTotals(fillTable, settings);
    ClientSwitches clientSwitches =
        new ClientSwitches(tables.createTable(ClientSwitches.COLUMN_COUNT));
    accounts = new Accounts(accountTable, settings);
    orders = new OpenOrders(orderTable, migratedOrderTable, accounts, settings);
    controls = new Controls(controlTable, clientSwitches, accounts, settings);
    accountPrefetcher = accounts.getRowCache();
    fillPrefetcher = new RowPrefetcher(fillTable, Operation.FIND);
    controlPrefetcher = new RowPrefetcher(controlTable, Operation.FIND);
    newOrderPrefetcher = new RowPrefetcher(orderTable, Operation.INSERT);
    openOrderPrefetcher = new RowPrefetcher(orderTable, Operation.FIND);
    orderPrefetchers[RecordType.NEW_ORDER.getCode()] = newOrderPrefetcher;
    orderPrefetchers[RecordType.NEW_CANCEL.getCode()] = openOrderPrefetcher;
    orderPrefetchers[RecordType.NEW_FILL.getCode()] = openOrderPrefetcher;
  }

  /** Loads the rows of the batch's new requests into the processor cache. */
  void prefetchRows(BatchReader batch) {
    while (batch.next()) {
      RowPrefetcher orderPrefetcher = orderPrefetchers[batch.getType()];
      if (orderPrefetcher != null) {
        addKeys(batch, orderPrefetcher);
      } else if (ACCOUNT_TYPES.contains(batch.getRecordType())) {
        accountPrefetcher.addPrefetchKey(RiskStateMachine.readAccount(batch));
      }
    }
    accountPrefetcher.prefetchRows();
    newOrderPrefetcher.prefetchRows();
    openOrderPrefetcher.prefetchRows();
    fillPrefetcher.prefetchRows();
    controlPrefetcher.prefetchRows();
  }

  private void addKeys(BatchReader input, RowPrefetcher orderPrefetcher) {
    int account = RiskStateMachine.readAccount(input);
    long rowKey = OrderKey.readRowKey(input);
    accountPrefetcher.addPrefetchKey(account);
    orderPrefetcher.addKey(rowKey);
    if (input.getType() == NewFillDecoder.TEMPLATE_ID) {
      fillPrefetcher.addKey(rowKey);
    }
    if (controlTable.size() > MAX_CACHED_CONTROLS) {
      controlPrefetcher.addKey(account);
    }
  }
}
