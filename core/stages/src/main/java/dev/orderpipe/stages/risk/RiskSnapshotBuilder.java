package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.table.LongTable.ABSENT;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Invariants;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.TextField;
import dev.orderpipe.protocol.record.CancelDecisions;
import dev.orderpipe.protocol.record.KillScope;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.stages.risk.FillTotals.Origin;
import dev.orderpipe.stages.table.TableSet;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.util.List;

/**
 * Writes a snapshot of the risk stage from plain values. Equal calls in equal order give equal
 * files. Accounts and orders are not checked against the limits. Orders are undated, and their
 * {@code keyHigh} and {@code keyLow} are those of the order stage's output. Blocking.
 */
public final class RiskSnapshotBuilder {
  private final TableSet tables;
  private final RiskState state;

  public RiskSnapshotBuilder(
      Environment environment,
      FileStore store,
      int partition,
      int partitionCount,
      long accountCount,
      long maxOpenOrders) {
    tables = new TableSet(environment, store);
    state = new RiskState(RiskTables.create(tables));
    state.settings.partition.set(partition);
    state.settings.partitionCount.set(partitionCount);
    state.settings.accountCount.set(accountCount);
    state.settings.maxOpenOrders.set(maxOpenOrders);
  }

  /** Must precede the account's orders. */
  public void addAccount(long account, long balance, long filledExposure) {
    Invariants.check(!state.accounts.hasRow(account), "an account is added once", account, 0);
    state.accounts.insertRow(account);
    state.accounts.setBalance(balance);
    state.accounts.addToFilledExposure(filledExposure);
  }

  /**
   * Adds an open order, and its value to the account's exposure.
   *
   * @param symbol has at most 8 characters
   * @param filledQuantity is {@link CancelDecisions#NOT_STORED} if it has fills of unknown totals
   */
  public void addOpenOrder(
      long account,
      long keyHigh,
      int keyLow,
      long sequence,
      Side side,
      String symbol,
      long price,
      long openQuantity,
      long filledQuantity,
      long filledValue) {
    Invariants.check(price > 0 && symbol.length() <= Long.BYTES, "an order's values are supported");
    selectAccount(account, keyHigh, keyLow);
    addOrder(
        keyHigh,
        keyLow,
        OrderRows.encodeAttributes(0, side.value(), OrderExpiry.DAY),
        sequence,
        TextField.of(symbol).getWord(0),
        price,
        openQuantity);
    addFillTotals(filledQuantity, filledValue);
  }

  /**
   * Like {@link #addOpenOrder}, for an order of which only the open value is known. Every cancel
   * matches it. A fill releases its own value, and closes it if that equals the remaining one.
   */
  public void addOpenOrderByValue(
      long account,
      long keyHigh,
      int keyLow,
      long sequence,
      long openValue,
      long filledQuantity,
      long filledValue) {
    selectAccount(account, keyHigh, keyLow);
    addOrder(keyHigh, keyLow, OrderRows.IS_NOTIONAL, sequence, 0, 1, openValue);
    addFillTotals(filledQuantity, filledValue);
  }

  /** Adds the fills of an order that is not open. {@code isFilled} means that a fill closed it. */
  public void addClosedOrderTotals(
      long keyHigh,
      int keyLow,
      long firstFillSequence,
      long quantity,
      long value,
      boolean isFilled) {
    state.fills.selectOrder(OrderRows.toRowKey(keyHigh), keyLow, 0);
    state.fills.storeTotals(
        isFilled ? Origin.FILLED_ORDER : Origin.CANCELLED_OR_EXPIRED_ORDER,
        /* flags= */ 0,
        quantity,
        value,
        firstFillSequence);
  }

  /** Declares that a closed order through {@code sequence} may have fills that were not added. */
  public void setFillTotalsIncompleteThrough(long sequence) {
    Setting evictedSequence = state.settings.evictedSequence;
    evictedSequence.set(Math.max(evictedSequence.get(), sequence));
  }

  /** {@code target} is the account or the gateway ID, or 0 for the firm. */
  public void engageKillSwitch(KillScope scope, long target) {
    checkAccepted(state.controls.decideControl(scope, target, ControlField.KILL_SWITCH, 1));
  }

  public void engageClientKillSwitch(String client) {
    Buffer name = new Buffer(((char) client.length() + client).getBytes(US_ASCII));
    checkAccepted(state.clients.decideSwitch(name, 0, /* isEngaged= */ true));
  }

  /** {@code account} is 0 for the firm's default. A maximum of 0 is not set. */
  public void setOrderLimit(long account, long maxQuantity, long maxValue) {
    checkAccepted(state.controls.decideOrderLimit(account, maxQuantity, maxValue, 0, 0));
  }

  /** Returns the snapshot's durable files, each pinned once. No other call may follow. */
  public List<StoredFile> writeSnapshot(long maxAccountRows) throws IOException {
    state.settings.maxAccountRows.set(maxAccountRows);
    return tables.writeFinalSnapshot();
  }

  private void selectAccount(long account, long keyHigh, int keyLow) {
    state.accounts.selectAccount(account, ABSENT);
    Invariants.check(
        state.accounts.getRow() != ABSENT && !state.orders.selectOrder(keyHigh, keyLow, 0),
        "an order follows its account, and is added once",
        account,
        keyHigh);
  }

  private void addOrder(
      long keyHigh,
      int keyLow,
      int attributes,
      long sequence,
      long symbolCode,
      long price,
      long quantity) {
    state.orders.insertRow(
        state.orders.hashKey(keyHigh),
        OrderRows.toRowKey(keyHigh),
        OrderRows.toSecondKey(state.accounts.getRow(), keyLow),
        attributes,
        sequence,
        symbolCode,
        price,
        quantity,
        price,
        /* clientHash= */ 0);
    state.orders.openInsertedOrder();
  }

  private void addFillTotals(long quantity, long value) {
    if (quantity != 0) {
      state.orders.setFillTotals(
          quantity == CancelDecisions.NOT_STORED ? FillTotals.UNKNOWN : quantity, value);
    }
  }

  private static void checkAccepted(Reason reason) {
    Invariants.check(reason == Reason.OK, "a stored control is valid", reason.code(), 0);
  }
}
