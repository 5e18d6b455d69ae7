package dev.orderpipe.stages.risk;

import dev.orderpipe.protocol.Partitions;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.ScratchAccounts;
import dev.orderpipe.protocol.record.AccountStateEncoder;
import dev.orderpipe.protocol.record.ConfigureDecoder;
import dev.orderpipe.stages.table.LongTable;
import dev.orderpipe.stages.table.RowPrefetcher;
import dev.orderpipe.stages.table.RowPrefetcher.Operation;
import dev.orderpipe.stages.table.TableSet;

/**
 * The accounts and their open orders, bounded by the configured account count and maximum number of
 * open orders. Every account satisfies {@code 0 <= exposure <= balance}.
 */
final class Ledger {
  // The columns of the only row of settings.
  private static final int PARTITION = 0;
  private static final int PARTITION_COUNT = 1;
  private static final int ACCOUNT_COUNT = 2;
  private static final int MAX_OPEN_ORDERS = 3;
  private static final int CLOSED_DAY_COUNT = 4;

  // The columns of accounts. Exposure and order count are stale, and read as 0, if their day is not
  // CLOSED_DAY_COUNT. So closing a day visits no account.
  private static final int BALANCE = 0;
  private static final int EXPOSURE = 1;
  private static final int OPEN_ORDER_COUNT = 2;
  private static final int EXPOSURE_DAY = 3;

  // The columns of openOrders, whose key is the order's sequence number.
  private static final int ACCOUNT = 0;
  private static final int VALUE = 1;

  static final int ACCOUNT_COLUMN_COUNT = 4;
  static final int ORDER_COLUMN_COUNT = 2;

  private final LongTable settings;
  private final LongTable accounts;
  private final LongTable openOrders;
  private final int settingsRow;
  private final RowPrefetcher accountPrefetcher;
  private final RowPrefetcher orderPrefetcher;
  private final RowPrefetcher cancelPrefetcher;

  Ledger(TableSet tables) {
    settings = tables.createTable(5);
    accounts = tables.createTable(ACCOUNT_COLUMN_COUNT);
    openOrders = tables.createTable(ORDER_COLUMN_COUNT);
    accountPrefetcher = new RowPrefetcher(accounts, Operation.FIND);
    orderPrefetcher = new RowPrefetcher(openOrders, Operation.INSERT);
    cancelPrefetcher = new RowPrefetcher(openOrders, Operation.FIND);
    settingsRow = settings.findOrInsertRow(1);
  }

  void configure(ConfigureDecoder configuration) {
    settings.setValue(settingsRow, PARTITION, configuration.partition());
    settings.setValue(settingsRow, PARTITION_COUNT, configuration.partitionCount());
    settings.setValue(settingsRow, ACCOUNT_COUNT, configuration.accountCount());
    settings.setValue(settingsRow, MAX_OPEN_ORDERS, configuration.maxOpenOrders());
  }

  /**
   * Returns whether {@code account} exists in this partition for {@code sessionId}, which the other
   * methods require.
   */
  boolean hasAccount(long account, int sessionId) {
    return (account >= 1
            ? account <= getSetting(ACCOUNT_COUNT)
            : ScratchAccounts.existsForSession(account, sessionId))
        && Partitions.getPartition(account, (int) getSetting(PARTITION_COUNT))
            == getSetting(PARTITION);
  }

  /** Announces an order. Its rows are in the processor cache after {@link #finishPrefetch}. */
  void prefetchOrder(long account, long sequence) {
    accountPrefetcher.addKey(account);
    orderPrefetcher.addKey(sequence);
  }

  void prefetchCancel(long account, long orderSequence) {
    accountPrefetcher.addKey(account);
    cancelPrefetcher.addKey(orderSequence);
  }

  void finishPrefetch() {
    accountPrefetcher.prefetchRows();
    orderPrefetcher.prefetchRows();
    cancelPrefetcher.prefetchRows();
  }

  Reason openOrder(long account, long sequence, long value) {
    int row = findAccountForUpdate(account);
    if (value > accounts.getValue(row, BALANCE) - accounts.getValue(row, EXPOSURE)) {
      return Reason.INSUFFICIENT_FUNDS;
    }
    if (openOrders.size() >= getSetting(MAX_OPEN_ORDERS)) {
      return Reason.TOO_MANY_OPEN_ORDERS;
    }
    accounts.addToValue(row, EXPOSURE, value);
    accounts.addToValue(row, OPEN_ORDER_COUNT, 1);
    int orderRow = openOrders.insertRow(sequence);
    openOrders.addToValue(orderRow, ACCOUNT, account);
    openOrders.addToValue(orderRow, VALUE, value);
    return Reason.OK;
  }

  Reason cancelOrder(long account, long orderSequence) {
    int orderRow = openOrders.findRow(orderSequence);
    if (openOrders.getValue(orderRow, ACCOUNT) != account) {
      return Reason.UNKNOWN_ORDER;
    }
    int row = findAccountForUpdate(account);
    accounts.addToValue(row, EXPOSURE, -openOrders.getValue(orderRow, VALUE));
    accounts.addToValue(row, OPEN_ORDER_COUNT, -1);
    openOrders.removeRow(orderRow);
    return Reason.OK;
  }

  Reason addDeposit(long account, long amount) {
    int row = findAccountForUpdate(account);
    if (amount > Long.MAX_VALUE - accounts.getValue(row, BALANCE)) {
      return Reason.OVERFLOW;
    }
    accounts.addToValue(row, BALANCE, amount);
    return Reason.OK;
  }

  /** Expires all open orders. */
  void closeDay() {
    openOrders.clear();
    settings.addToValue(settingsRow, CLOSED_DAY_COUNT, 1);
  }

  void encodeAccount(long account, AccountStateEncoder state) {
    int row = accounts.findRow(account);
    state
        .balance(accounts.getValue(row, BALANCE))
        .exposure(isStale(row) ? 0 : accounts.getValue(row, EXPOSURE))
        .openOrderCount(isStale(row) ? 0 : accounts.getValue(row, OPEN_ORDER_COUNT));
  }

  long getOpenOrderCount() {
    return openOrders.size();
  }

  long getMaxOpenOrders() {
    return getSetting(MAX_OPEN_ORDERS);
  }

  private int findAccountForUpdate(long account) {
    int row = accounts.findOrInsertRow(account);
    if (isStale(row)) {
      accounts.setValue(row, EXPOSURE, 0);
      accounts.setValue(row, OPEN_ORDER_COUNT, 0);
      accounts.setValue(row, EXPOSURE_DAY, getSetting(CLOSED_DAY_COUNT));
    }
    return row;
  }

  private boolean isStale(int accountRow) {
    return accounts.getValue(accountRow, EXPOSURE_DAY) != getSetting(CLOSED_DAY_COUNT);
  }

  private long getSetting(int column) {
    return settings.getValue(settingsRow, column);
  }
}
