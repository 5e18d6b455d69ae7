package dev.orderpipe.migration.risk;

import dev.orderpipe.migration.record.ConfigureDecoder;
import dev.orderpipe.migration.record.KillSwitchDecoder;
import dev.orderpipe.migration.record.LegacyReason;
import dev.orderpipe.migration.record.LegacyRecordType;
import dev.orderpipe.migration.record.NewDepositDecoder;
import dev.orderpipe.migration.record.NewFillDecoder;
import dev.orderpipe.migration.record.NewOrderDecoder;
import dev.orderpipe.migration.record.OpenOrderLimitDecoder;
import dev.orderpipe.migration.record.OrderFields;
import dev.orderpipe.migration.record.OrderLimitDecoder;
import dev.orderpipe.migration.record.OutputRecords;
import dev.orderpipe.migration.record.ResizeDecoder;
import dev.orderpipe.migration.risk.RiskSettings.Column;
import dev.orderpipe.migration.stage.LegacyStage;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.util.List;

/** The risk stage: decides new requests and operator commands, and answers queries. */
public final class LegacyRiskStage implements LegacyStage {

  private static final int VERSION = NewOrderDecoder.SCHEMA_VERSION;

  private final OrderFields fields = new OrderFields();
  private final NewFillDecoder fill = new NewFillDecoder();
  private final KillSwitchDecoder killSwitch = new KillSwitchDecoder();
  private final OrderLimitDecoder orderLimit = new OrderLimitDecoder();

  private final RiskTables tables;
  private final RiskSettings settings;
  private final OrderKey key;
  private final Ledger ledger;
  private final RiskQueries queries;

  /** Loads {@code snapshot}, or creates the initial state if it is empty. Blocking. */
  public LegacyRiskStage(FileStore store, List<StoredFile> snapshot) throws IOException {
    tables = new RiskTables();
    tables.load(store, snapshot);
    settings = tables.settings;
    key = new OrderKey(settings);
    ledger = new Ledger(tables);
    queries = new RiskQueries(tables);
  }

  public static boolean isOwnFile(StoredFile file) {
    return file.name().equals(Format2Reader.FILE_NAME)
        || file.name().startsWith(TableChainReader.FILE_PREFIX);
  }

  /** Returns whether the totals of the current day's fills are all stored. */
  public boolean hasAllFillTotals() {
    return settings.getValue(Column.FILL_TOTALS_INCOMPLETE) == 0;
  }

  /** Passes the state to {@code visitor} in a deterministic order, and frees it meanwhile. */
  public void drainState(RiskStateVisitor visitor) {
    visitor.visitSettings(
        (int) settings.getValue(Column.PARTITION),
        (int) settings.getValue(Column.PARTITION_COUNT),
        settings.getValue(Column.ACCOUNT_COUNT),
        settings.getValue(Column.MAX_OPEN_ORDERS),
        settings.getValue(Column.MAX_ACCOUNT_ROWS));
    tables.accounts.forEachAccount(visitor);
    tables.controls.forEachControl(visitor);
    tables.orders.drainOrders(tables.fills, visitor);
    tables.fills.drainTotals(visitor);
  }

  /** Returns the account of a record of the order stage, each of which starts with it. */
  static int readAccount(BatchReader input) {
    return input
        .getBuffer()
        .getInt(input.getBodyOffset() + NewOrderDecoder.accountEncodingOffset());
  }

  @Override
  public void applyRecord(BatchReader input, BatchWriter output) {
    switch (LegacyRecordType.of(input)) {
      case NEW_ORDER -> OutputRecords.appendOrderDecision(output, decideOrder(input));
      case NEW_CANCEL -> applyCancel(input, output);
      case NEW_FILL -> OutputRecords.appendDecision(output, decideFill(input));
      case NEW_DEPOSIT ->
          OutputRecords.appendDecision(
              output, decideRequest(Ledger::decideDeposit, input, readAmount(input)));
      case NEW_WITHDRAWAL ->
          OutputRecords.appendDecision(
              output, decideRequest(Ledger::decideWithdrawal, input, readAmount(input)));
      case NEW_SETTLEMENT ->
          OutputRecords.appendDecision(
              output, decideRequest(Ledger::decideSettlement, input, readAmount(input)));
      case NEW_MASS_CANCEL ->
          OutputRecords.appendDecision(
              output, decideRequest(Ledger::decideMassCancel, input, input.getSequence()));
      case ACCOUNT_QUERY -> queries.answerAccountQuery(input, output);
      case ORDER_LOOKUP -> queries.answerOrderLookup(input, output);
      case CONTROL_QUERY -> queries.answerControlQuery(input, output);
      case KILL_SWITCH -> OutputRecords.appendDecision(output, decideKillSwitch(input));
      case ORDER_LIMIT -> OutputRecords.appendDecision(output, decideOrderLimit(input));
      case RESIZE -> OutputRecords.appendDecision(output, decideResize(input));
      case CONFIGURE -> applyConfigure(input, output);
      case OPEN_ORDER_LIMIT -> applyOpenOrderLimit(input, output);
      case END_OF_DAY -> {
        ledger.closeDay();
        output.copyRecord(input);
      }
      case RETRY,
          DATED_DECISION,
          DECISION,
          SESSION_OPENED,
          SESSION_CLOSED,
          MEMBERSHIP_CHANGED,
          CHECKPOINT,
          CHECKPOINT_STABLE,
          REWIND,
          SLOT_REPLACED,
          TEST_CLUSTER,
          DAY_PLANNED,
          DAY_STARTED,
          MIGRATION ->
          output.copyRecord(input);
      default -> throw OutputRecords.createUnexpectedTypeError(input);
    }
  }

  @Override
  public long getStateHash() {
    return tables.getContentHash();
  }

  private LegacyReason decideOrder(BatchReader input) {
    fields.readOrder(input);
    return hasAccount(input)
        ? ledger.decideOrder(key.read(input), fields, input.getSessionId(), input.getSequence())
        : LegacyReason.UNKNOWN_ACCOUNT;
  }

  private void applyCancel(BatchReader input, BatchWriter output) {
    fields.readCancel(input);
    if (hasAccount(input)) {
      ledger.applyCancel(key.read(input), fields, output);
    } else {
      OutputRecords.appendDecision(output, LegacyReason.UNKNOWN_ACCOUNT);
    }
  }

  private LegacyReason decideFill(BatchReader input) {
    fill.wrap(input.getBuffer(), input.getBodyOffset(), NewFillDecoder.BLOCK_LENGTH, VERSION);
    return hasAccount(input)
        ? ledger.decideFill(key.read(input), fill, input.getSequence())
        : LegacyReason.UNKNOWN_ACCOUNT;
  }

  private LegacyReason decideRequest(AccountOperation operation, BatchReader input, long argument) {
    return hasAccount(input)
        ? operation.decide(ledger, readAccount(input), argument)
        : LegacyReason.UNKNOWN_ACCOUNT;
  }

  private LegacyReason decideKillSwitch(BatchReader input) {
    killSwitch.wrap(
        input.getBuffer(), input.getBodyOffset(), KillSwitchDecoder.BLOCK_LENGTH, VERSION);
    return tables.controls.decideKillSwitch(killSwitch, input);
  }

  private LegacyReason decideOrderLimit(BatchReader input) {
    orderLimit.wrap(
        input.getBuffer(), input.getBodyOffset(), OrderLimitDecoder.BLOCK_LENGTH, VERSION);
    return tables.controls.decideOrderLimit(orderLimit);
  }

  private LegacyReason decideResize(BatchReader input) {
    ResizeDecoder resize = new ResizeDecoder();
    resize.wrap(input.getBuffer(), input.getBodyOffset(), ResizeDecoder.BLOCK_LENGTH, VERSION);
    settings.setValue(
        Column.ACCOUNT_COUNT,
        Math.max(settings.getValue(Column.ACCOUNT_COUNT), resize.accountCount()));
    return LegacyReason.OK;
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
    LegacyReason decide(Ledger ledger, int account, long argument);
  }
}
