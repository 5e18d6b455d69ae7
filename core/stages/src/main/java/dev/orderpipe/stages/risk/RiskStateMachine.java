package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.table.LongTable.getMaxBytesPerRow;

import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.ConfigureDecoder;
import dev.orderpipe.protocol.record.KillSwitchDecoder;
import dev.orderpipe.protocol.record.NewDepositDecoder;
import dev.orderpipe.protocol.record.NewFillDecoder;
import dev.orderpipe.protocol.record.NewOrderDecoder;
import dev.orderpipe.protocol.record.OpenOrderLimitDecoder;
import dev.orderpipe.protocol.record.OrderFields;
import dev.orderpipe.protocol.record.OrderLimitDecoder;
import dev.orderpipe.protocol.record.ResizeDecoder;
import dev.orderpipe.replica.stage.InsufficientMemoryException;
import dev.orderpipe.replica.stage.Stage;
import dev.orderpipe.replica.stage.StateMachine;
import dev.orderpipe.stages.risk.RiskSettings.Column;
import dev.orderpipe.stages.table.TableSet;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** The risk stage: decides new requests and operator commands, and answers queries. */
public final class RiskStateMachine implements StateMachine {
  /**
   * The most heap that an open order takes, with its share of stale rows and fill totals. An
   * account with its controls takes at most twice that.
   */
  public static final int MAX_BYTES_PER_OPEN_ORDER =
      Math.max(
          (int)
                  Math.ceil(
                      getMaxBytesPerRow(OpenOrders.COLUMN_COUNT)
                          * OpenOrders.MAX_ROWS_PER_OPEN_ORDER)
              + Math.ceilDiv(
                  getMaxBytesPerRow(FillTotals.COLUMN_COUNT), FillTotals.OPEN_ORDERS_PER_ROW),
          (getMaxBytesPerRow(Accounts.COLUMN_COUNT) + getMaxBytesPerRow(Controls.COLUMN_COUNT))
              / 2);

  private static final int VERSION = NewOrderDecoder.SCHEMA_VERSION;

  private final OrderFields fields = new OrderFields();
  private final NewFillDecoder fill = new NewFillDecoder();
  private final KillSwitchDecoder killSwitch = new KillSwitchDecoder();
  private final OrderLimitDecoder orderLimit = new OrderLimitDecoder();

  private final TableSet tableSet;
  private final RiskTables tables;
  private final RiskSettings settings;
  private final OrderKey key;
  private final Ledger ledger;
  private final RiskQueries queries;
  private final RiskGauges gauges;

  private RiskStateMachine(Environment environment, TableSet tableSet) {
    this.tableSet = tableSet;
    tables = new RiskTables(tableSet);
    settings = tables.settings;
    key = new OrderKey(settings);
    ledger = new Ledger(tables);
    queries = new RiskQueries(tables);
    gauges = new RiskGauges(environment.getMetrics());
  }

  /** Implements {@link Stage.Loader}. The stage's machine is an instance of this class. */
  public static Stage load(Environment environment, FileStore store, List<StoredFile> files)
      throws IOException {
    return completeLoad(new RiskStateMachine(environment, new TableSet(environment, store)), files);
  }

  /**
   * Reads {@code localFiles}, and returns a loader for one snapshot that probably follows them.
   *
   * @param openOrderCapacity supplies the memory limit of the tables in open orders, on any thread
   */
  public static Stage.Loader preload(
      Environment environment,
      FileStore store,
      List<StoredFile> localFiles,
      LongSupplier openOrderCapacity) {
    LongSupplier memoryLimit = () -> openOrderCapacity.getAsLong() * MAX_BYTES_PER_OPEN_ORDER;
    RiskStateMachine machine =
        new RiskStateMachine(environment, new TableSet(environment, store, memoryLimit));
    machine.tableSet.preload(localFiles);
    return files -> completeLoad(machine, files);
  }

  private static Stage completeLoad(RiskStateMachine machine, List<StoredFile> files)
      throws IOException {
    machine.tableSet.load(files);
    machine.settings.readValues();
    machine.tables.controls.countEngagedSwitches();
    return new Stage(machine, null);
  }

  /** Returns the account of a record of the order stage, each of which starts with it. */
  static int readAccount(BatchReader input) {
    return input
        .getBuffer()
        .getInt(input.getBodyOffset() + NewOrderDecoder.accountEncodingOffset());
  }

  /** Visits, in no particular order, each account that has had a deposit or a fill. */
  public void forEachAccount(AccountVisitor visitor) {
    tables.accounts.forEachAccount(visitor);
  }

  @Override
  public boolean prepareBatch(BatchReader batch) throws InsufficientMemoryException {
    if (!tableSet.tryReserveMemory()) {
      return false;
    }
    tables.prefetchRows(batch);
    return true;
  }

  @Override
  public void applyBatch(BatchReader input, BatchWriter output, long[] stateHashes) {
    for (int i = 0; input.next(); i++) {
      if (input.isFirstInRun()) {
        output.beginRun(input);
      }
      applyRecord(input, output);
      stateHashes[i] = getStateHash();
    }
  }

  private void applyRecord(BatchReader input, BatchWriter output) {
    // With a case for null the compiler requires one for every type.
    switch (input.getRecordType()) {
      case NEW_ORDER -> output.appendOrderDecision(decideOrder(input));
      case NEW_CANCEL -> applyCancel(input, output);
      case NEW_FILL -> output.appendDecision(decideFill(input));
      case NEW_DEPOSIT ->
          output.appendDecision(decideRequest(Ledger::decideDeposit, input, readAmount(input)));
      case NEW_WITHDRAWAL ->
          output.appendDecision(decideRequest(Ledger::decideWithdrawal, input, readAmount(input)));
      case NEW_SETTLEMENT ->
          output.appendDecision(decideRequest(Ledger::decideSettlement, input, readAmount(input)));
      case NEW_MASS_CANCEL ->
          output.appendDecision(
              decideRequest(Ledger::decideMassCancel, input, input.getSequence()));
      case ACCOUNT_QUERY -> queries.answerAccountQuery(input, output);
      case ORDER_LOOKUP -> queries.answerOrderLookup(input, output);
      case CONTROL_QUERY -> queries.answerControlQuery(input, output);
      case KILL_SWITCH -> output.appendDecision(decideKillSwitch(input));
      case ORDER_LIMIT -> output.appendDecision(decideOrderLimit(input));
      case RESIZE -> output.appendDecision(decideResize(input));
      case CONFIGURE -> applyConfigure(input, output);
      case OPEN_ORDER_LIMIT -> applyOpenOrderLimit(input, output);
      case CHECKPOINT -> {
        tableSet.countCheckpoint();
        output.copyRecord(input);
      }
      case END_OF_DAY -> {
        ledger.closeDay();
        output.copyRecord(input);
      }
      case RETRY,
          DAYS_CHANGED,
          DATED_DECISION,
          DECISION,
          SESSION_OPENED,
          SESSION_CLOSED,
          MEMBERSHIP_CHANGED,
          CHECKPOINT_STABLE,
          REWIND,
          SLOT_REPLACED,
          TEST_CLUSTER,
          TRADING_DAY_CHANGED,
          DAY_BOUNDARIES,
          UNDATED_ID_LIMIT,
          ACTIVATE_VERSION,
          VERSION_ACTIVATED,
          DAY_PLANNED,
          DAY_STARTED ->
          output.copyRecord(input);
      case ORDER,
          CANCEL,
          DEPOSIT,
          WITHDRAWAL,
          FILL,
          SETTLEMENT,
          MASS_CANCEL,
          DECISION_QUERY,
          ORDER_STATUS_QUERY,
          ACCOUNT_STATE,
          ORDER_STATE,
          CONTROL_STATE,
          REPLY,
          UNKNOWN ->
          throw input.createUnexpectedTypeError();
      case null -> throw input.createUnexpectedTypeError();
    }
  }

  @Override
  public long getStateHash() {
    return tableSet.getContentHash();
  }

  @Override
  public void writeSnapshot(Consumer<List<StoredFile>> onSuccess, Consumer<IOException> onFailure) {
    tableSet.writeSnapshot(onSuccess, onFailure);
  }

  @Override
  public int doWork(long nowNs) {
    gauges.publishValues(tables);
    return tableSet.doWork(nowNs);
  }

  @Override
  public long getNextDeadlineNs() {
    return tableSet.getNextDeadlineNs();
  }

  @Override
  public void close() {
    tableSet.close();
  }

  private Reason decideOrder(BatchReader input) {
    fields.readOrder(input);
    return hasAccount(input)
        ? ledger.decideOrder(key.read(input), fields, input.getSessionId(), input.getSequence())
        : Reason.UNKNOWN_ACCOUNT;
  }

  private void applyCancel(BatchReader input, BatchWriter output) {
    fields.readCancel(input);
    if (hasAccount(input)) {
      ledger.applyCancel(key.read(input), fields, output);
    } else {
      output.appendDecision(Reason.UNKNOWN_ACCOUNT);
    }
  }

  private Reason decideFill(BatchReader input) {
    fill.wrap(input.getBuffer(), input.getBodyOffset(), NewFillDecoder.BLOCK_LENGTH, VERSION);
    return hasAccount(input)
        ? ledger.decideFill(key.read(input), fill, input.getSequence())
        : Reason.UNKNOWN_ACCOUNT;
  }

  private Reason decideRequest(AccountOperation operation, BatchReader input, long argument) {
    return hasAccount(input)
        ? operation.decide(ledger, readAccount(input), argument)
        : Reason.UNKNOWN_ACCOUNT;
  }

  private Reason decideKillSwitch(BatchReader input) {
    killSwitch.wrap(
        input.getBuffer(), input.getBodyOffset(), KillSwitchDecoder.BLOCK_LENGTH, VERSION);
    return tables.controls.decideKillSwitch(killSwitch, input);
  }

  private Reason decideOrderLimit(BatchReader input) {
    orderLimit.wrap(
        input.getBuffer(), input.getBodyOffset(), OrderLimitDecoder.BLOCK_LENGTH, VERSION);
    return tables.controls.decideOrderLimit(orderLimit);
  }

  private Reason decideResize(BatchReader input) {
    ResizeDecoder resize = new ResizeDecoder();
    resize.wrap(input.getBuffer(), input.getBodyOffset(), ResizeDecoder.BLOCK_LENGTH, VERSION);
    settings.setValue(
        Column.ACCOUNT_COUNT,
        Math.max(settings.getValue(Column.ACCOUNT_COUNT), resize.accountCount()));
    return Reason.OK;
  }

  private void applyConfigure(BatchReader input, BatchWriter output) {
    ConfigureDecoder record = new ConfigureDecoder();
    record.wrap(input.getBuffer(), input.getBodyOffset(), ConfigureDecoder.BLOCK_LENGTH, VERSION);
    settings.setValue(Column.PARTITION, record.partition());
    settings.setValue(Column.PARTITION_COUNT, record.partitionCount());
    settings.setValue(Column.ACCOUNT_COUNT, record.accountCount());
    settings.setValue(Column.MAX_OPEN_ORDERS, record.maxOpenOrders());
    output.copyRecord(input);
  }

  private void applyOpenOrderLimit(BatchReader input, BatchWriter output) {
    OpenOrderLimitDecoder record = new OpenOrderLimitDecoder();
    record.wrap(
        input.getBuffer(), input.getBodyOffset(), OpenOrderLimitDecoder.BLOCK_LENGTH, VERSION);
    settings.setValue(Column.MAX_OPEN_ORDERS, record.maxOpenOrders());
    settings.setValue(Column.MAX_ACCOUNT_ROWS, record.maxAccountRows());
    // Version 0.1.0 lacked this record, so all its warm-up traffic has been replayed.
    ledger.removeScratchAccounts();
    output.copyRecord(input);
  }

  private boolean hasAccount(BatchReader input) {
    return settings.hasAccount(readAccount(input));
  }

  private static long readAmount(BatchReader input) {
    return input
        .getBuffer()
        .getLong(input.getBodyOffset() + NewDepositDecoder.amountEncodingOffset());
  }

  private interface AccountOperation {
    Reason decide(Ledger ledger, int account, long argument);
  }
}
