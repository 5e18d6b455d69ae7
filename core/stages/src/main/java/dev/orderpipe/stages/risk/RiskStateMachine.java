package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.table.LongTable.getMaxBytesPerRow;

import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.AccountQueryDecoder;
import dev.orderpipe.protocol.record.AccountStateEncoder;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.ConfigureDecoder;
import dev.orderpipe.protocol.record.EndOfDayDecoder;
import dev.orderpipe.protocol.record.KillScope;
import dev.orderpipe.protocol.record.KillSwitchDecoder;
import dev.orderpipe.protocol.record.NewCancelDecoder;
import dev.orderpipe.protocol.record.NewDepositDecoder;
import dev.orderpipe.protocol.record.NewOrderDecoder;
import dev.orderpipe.protocol.record.OrderLimitDecoder;
import dev.orderpipe.replica.stage.Stage;
import dev.orderpipe.replica.stage.StateMachine;
import dev.orderpipe.stages.table.TableSet;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** The risk stage: decides new requests and operator commands, and copies all other records. */
public final class RiskStateMachine implements StateMachine {
  /**
   * The most heap that an open order takes. An account with its controls takes at most twice that.
   */
  public static final int MAX_BYTES_PER_OPEN_ORDER =
      Math.max(
          getMaxBytesPerRow(Ledger.ORDER_COLUMN_COUNT),
          (getMaxBytesPerRow(Ledger.ACCOUNT_COLUMN_COUNT)
                  + getMaxBytesPerRow(Controls.COLUMN_COUNT))
              / 2);

  private static final int VERSION = NewOrderDecoder.SCHEMA_VERSION;

  private final NewOrderDecoder order = new NewOrderDecoder();
  private final NewCancelDecoder cancel = new NewCancelDecoder();
  private final NewDepositDecoder deposit = new NewDepositDecoder();
  private final AccountQueryDecoder query = new AccountQueryDecoder();
  private final KillSwitchDecoder killSwitch = new KillSwitchDecoder();
  private final OrderLimitDecoder orderLimit = new OrderLimitDecoder();
  private final ConfigureDecoder configuration = new ConfigureDecoder();
  private final AccountStateEncoder accountState = new AccountStateEncoder();

  private final TableSet tables;
  private final Ledger ledger;
  private final Controls controls;
  private final AtomicLong openOrderGauge;
  private final AtomicLong maxOpenOrderGauge;
  private final AtomicLong killSwitchGauge;
  private final AtomicLong firmKillSwitchGauge;

  private RiskStateMachine(Environment environment, FileStore store) {
    tables = new TableSet(environment, store);
    ledger = new Ledger(tables);
    controls = new Controls(tables);
    openOrderGauge = environment.getMetrics().register("risk_open_orders");
    maxOpenOrderGauge = environment.getMetrics().register("risk_max_open_orders");
    killSwitchGauge = environment.getMetrics().register("risk_kill_switches");
    firmKillSwitchGauge = environment.getMetrics().register("risk_firm_kill_switch");
  }

  /** Implements {@link Stage.Loader}. */
  public static Stage load(Environment environment, FileStore store, List<StoredFile> files)
      throws IOException {
    RiskStateMachine machine = new RiskStateMachine(environment, store);
    machine.tables.load(files);
    machine.controls.countEngagedSwitches();
    return new Stage(machine, null);
  }

  @Override
  public boolean prepareBatch(BatchReader batch) {
    Buffer buffer = batch.getBuffer();
    while (batch.next()) {
      if (batch.getType() == NewOrderDecoder.TEMPLATE_ID) {
        order.wrap(buffer, batch.getBodyOffset(), NewOrderDecoder.BLOCK_LENGTH, VERSION);
        ledger.prefetchOrder(order.account(), batch.getSequence());
      } else if (batch.getType() == NewCancelDecoder.TEMPLATE_ID) {
        cancel.wrap(buffer, batch.getBodyOffset(), NewCancelDecoder.BLOCK_LENGTH, VERSION);
        ledger.prefetchCancel(cancel.account(), cancel.orderSequence());
      }
    }
    ledger.finishPrefetch();
    return true;
  }

  @Override
  public void applyRecord(BatchReader input, BatchWriter output) {
    Buffer buffer = input.getBuffer();
    int offset = input.getBodyOffset();
    switch (input.getType()) {
      case NewOrderDecoder.TEMPLATE_ID -> {
        order.wrap(buffer, offset, NewOrderDecoder.BLOCK_LENGTH, VERSION);
        output.appendDecision(decideOrder(input.getSessionId(), input.getSequence()));
      }
      case NewCancelDecoder.TEMPLATE_ID -> {
        cancel.wrap(buffer, offset, NewCancelDecoder.BLOCK_LENGTH, VERSION);
        output.appendDecision(decideCancel(input.getSessionId()));
      }
      case NewDepositDecoder.TEMPLATE_ID -> {
        deposit.wrap(buffer, offset, NewDepositDecoder.BLOCK_LENGTH, VERSION);
        output.appendDecision(decideDeposit(input.getSessionId()));
      }
      default -> applyInfrequentRecord(input, output);
    }
  }

  private void applyInfrequentRecord(BatchReader input, BatchWriter output) {
    Buffer buffer = input.getBuffer();
    int offset = input.getBodyOffset();
    switch (input.getType()) {
      case AccountQueryDecoder.TEMPLATE_ID -> {
        query.wrap(buffer, offset, AccountQueryDecoder.BLOCK_LENGTH, VERSION);
        appendAccountState(query.account(), input.getSessionId(), output);
      }
      case KillSwitchDecoder.TEMPLATE_ID -> {
        killSwitch.wrap(buffer, offset, KillSwitchDecoder.BLOCK_LENGTH, VERSION);
        output.appendDecision(decideKillSwitch(input.getSessionId()));
      }
      case OrderLimitDecoder.TEMPLATE_ID -> {
        orderLimit.wrap(buffer, offset, OrderLimitDecoder.BLOCK_LENGTH, VERSION);
        output.appendDecision(decideOrderLimit(input.getSessionId()));
      }
      case ConfigureDecoder.TEMPLATE_ID -> {
        ledger.configure(
            configuration.wrap(buffer, offset, ConfigureDecoder.BLOCK_LENGTH, VERSION));
        output.copyRecord(input);
      }
      case EndOfDayDecoder.TEMPLATE_ID -> {
        ledger.closeDay();
        output.copyRecord(input);
      }
      default -> output.copyRecord(input);
    }
  }

  private Reason decideOrder(int sessionId, long sequence) {
    long account = order.account();
    if (!ledger.hasAccount(account, sessionId)) {
      return Reason.UNKNOWN_ACCOUNT;
    }
    long value = order.quantity() * order.price();
    if (Math.multiplyHigh(order.quantity(), order.price()) != 0 || value < 0) {
      return Reason.OVERFLOW;
    }
    Reason permission = controls.checkOrder(sessionId, account, order.quantity(), value);
    return permission == Reason.OK ? ledger.openOrder(account, sequence, value) : permission;
  }

  private Reason decideCancel(int sessionId) {
    return ledger.hasAccount(cancel.account(), sessionId)
        ? ledger.cancelOrder(cancel.account(), cancel.orderSequence())
        : Reason.UNKNOWN_ACCOUNT;
  }

  private Reason decideDeposit(int sessionId) {
    return ledger.hasAccount(deposit.account(), sessionId)
        ? ledger.addDeposit(deposit.account(), deposit.amount())
        : Reason.UNKNOWN_ACCOUNT;
  }

  private Reason decideKillSwitch(int sessionId) {
    if (killSwitch.scope() == KillScope.ACCOUNT
        && !ledger.hasAccount(killSwitch.target(), sessionId)) {
      return Reason.UNKNOWN_ACCOUNT;
    }
    controls.setKillSwitch(killSwitch.scope(), killSwitch.target(), killSwitch.engaged() != 0);
    return Reason.OK;
  }

  private Reason decideOrderLimit(int sessionId) {
    if (orderLimit.account() != 0 && !ledger.hasAccount(orderLimit.account(), sessionId)) {
      return Reason.UNKNOWN_ACCOUNT;
    }
    controls.setOrderLimit(orderLimit.account(), orderLimit.maxQuantity(), orderLimit.maxValue());
    return Reason.OK;
  }

  private void appendAccountState(long account, int sessionId, BatchWriter output) {
    if (ledger.hasAccount(account, sessionId)) {
      ledger.encodeAccount(account, accountState.wrap(output.getBuffer(), output.getBodyOffset()));
      output.endRecord(AccountStateEncoder.TEMPLATE_ID, AccountStateEncoder.BLOCK_LENGTH);
    } else {
      output.appendDecision(Reason.UNKNOWN_ACCOUNT);
    }
  }

  @Override
  public long getStateHash() {
    return tables.getContentHash();
  }

  @Override
  public void writeSnapshot(Consumer<List<StoredFile>> onSuccess, Consumer<IOException> onFailure) {
    tables.writeSnapshot(onSuccess, onFailure);
  }

  @Override
  public int doWork(long nowNs) {
    openOrderGauge.setRelease(ledger.getOpenOrderCount());
    maxOpenOrderGauge.setRelease(ledger.getMaxOpenOrders());
    killSwitchGauge.setRelease(controls.getEngagedSwitchCount());
    firmKillSwitchGauge.setRelease(controls.isFirmKilled() ? 1 : 0);
    return tables.doWork(nowNs);
  }

  @Override
  public long getNextDeadlineNs() {
    return tables.getNextDeadlineNs();
  }

  @Override
  public void close() {
    tables.close();
  }
}
