package dev.orderpipe.stages.risk;

import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.CancelDecisions;
import dev.orderpipe.protocol.record.ForwardedRequest;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.StageOutputs;
import dev.orderpipe.replica.stage.InsufficientMemoryException;
import dev.orderpipe.replica.stage.Stage;
import dev.orderpipe.replica.stage.StateMachine;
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
   * The most heap that an open order takes, with its share of stale rows, fill totals and long
   * symbols. An account with its controls takes at most twice that.
   */
  public static final int MAX_BYTES_PER_OPEN_ORDER = RiskTables.computeMaxBytesPerOpenOrder();

  /** The first slab of each table, and what small tables allocate ahead of their growth. */
  public static final long MAX_SPARE_BYTES = 12 << 20;

  private final ForwardedRequest request = new ForwardedRequest();
  private final TableSet tableSet;
  private final Accounts accounts;
  private final OpenOrders orders;
  private final BatchPrefetcher prefetcher;
  private final Ledger ledger;
  private final OrderSweeper sweeper;
  private final RiskCommands commands;
  private final RiskQueries queries;
  private final RiskGauges gauges;
  private boolean hasChanged = true;

  private RiskStateMachine(Environment environment, TableSet tableSet, RiskTables tables) {
    this.tableSet = tableSet;
    RiskState state = new RiskState(tables);
    accounts = state.accounts;
    orders = state.orders;
    prefetcher = new BatchPrefetcher(tables, state);
    ledger = new Ledger(state);
    sweeper = new OrderSweeper(tables.orders(), tables.accounts(), orders, state.settings);
    commands = new RiskCommands(state);
    queries = new RiskQueries(state);
    gauges = new RiskGauges(environment.getMetrics(), state, tables.orders());
  }

  /** Implements {@link Stage.Loader}. The stage's machine is an instance of this class. */
  public static Stage load(Environment environment, FileStore store, List<StoredFile> files)
      throws IOException {
    return createLoader(environment, new TableSet(environment, store), List.of()).load(files);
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
    return createLoader(environment, new TableSet(environment, store, memoryLimit), localFiles);
  }

  private static Stage.Loader createLoader(
      Environment environment, TableSet tableSet, List<StoredFile> localFiles) {
    RiskTables tables = RiskTables.create(tableSet);
    tableSet.preload(localFiles);
    return files -> {
      tableSet.load(files);
      return new Stage(new RiskStateMachine(environment, tableSet, tables), null);
    };
  }

  /** Visits, in no particular order, each account that has had a deposit or a fill. */
  public void forEachAccount(AccountVisitor visitor) {
    accounts.forEachAccount(visitor);
  }

  @Override
  public boolean prepareBatch(BatchReader batch) throws InsufficientMemoryException {
    return tableSet.tryReserveMemory();
  }

  @Override
  public void applyBatch(BatchReader input, BatchWriter output, long[] stateHashes) {
    hasChanged = true;
    prefetcher.beginBatch(input);
    for (int start = 0, count; (count = prefetcher.prefetchGroup()) > 0; start += count) {
      applyGroup(input, output, stateHashes, start, count);
    }
  }

  private void applyGroup(
      BatchReader input, BatchWriter output, long[] stateHashes, int start, int count) {
    // Each load of a reference from a field costs a collector barrier and a null check.
    ForwardedRequest request = this.request;
    BatchPrefetcher hints = prefetcher;
    Accounts account = accounts;
    Ledger rules = ledger;
    TableSet tables = tableSet;
    for (int i = 0; i < count; i++) {
      input.next();
      if (input.isFirstInRun()) {
        output.beginRun(input);
      }
      int type = input.getType();
      long sequence = input.getSequence();
      if (!ForwardedRequest.isForwarded(type)) {
        applyOtherRecord(input, output);
      } else if (!account.selectAccount(request.read(input).getAccount(), hints.getAccountRow(i))) {
        appendDecision(Reason.UNKNOWN_ACCOUNT, type, request, output);
      } else if (type == ForwardedRequest.ORDER_CODE) {
        Reason reason =
            rules.decideOrder(request, hints.getKeyHash(i), input.getSessionId(), sequence);
        appendDecision(reason, type, request, output);
      } else if (type == ForwardedRequest.CANCEL_CODE) {
        Reason reason =
            rules.checkCancel(request, hints.getKeyHash(i), hints.getOrderRow(i), sequence);
        if (reason == Reason.OK) {
          acceptCancel(request, sequence, output);
        } else {
          appendDecision(reason, type, request, output);
        }
      } else {
        appendDecision(decideOtherRequest(input, i), type, request, output);
      }
      if (sequence % OrderSweeper.STEP_INTERVAL == 0) {
        sweeper.runStep(sequence);
      }
      stateHashes[start + i] = tables.getContentHash();
    }
  }

  private static void appendDecision(
      Reason reason, int type, ForwardedRequest request, BatchWriter output) {
    StageOutputs.appendDecision(
        output, reason, type == ForwardedRequest.ORDER_CODE, request.isPermanent());
  }

  private void acceptCancel(ForwardedRequest cancel, long sequence, BatchWriter output) {
    OpenOrders order = orders;
    if (order.getFilledQuantity() == 0
        && order.getEpochDay() == cancel.getEpochDay()
        && !cancel.isOrderDay()) {
      appendDecision(Reason.OK, ForwardedRequest.CANCEL_CODE, cancel, output);
    } else {
      appendCancelDetails(output);
    }
    order.cancelOrder(sequence);
  }

  private void appendCancelDetails(BatchWriter output) {
    CancelDecisions.appendAcceptance(
        output,
        request.isPermanent(),
        orders.getEpochDay(),
        RiskQueries.reportFilledQuantity(orders.getFilledQuantity(), orders.getFilledValue()),
        orders.getFilledValue());
  }

  private Reason decideOtherRequest(BatchReader input, int index) {
    long amount = request.getPriceOrAmount();
    return switch (input.getRecordType()) {
      case NEW_FILL ->
          ledger.decideFill(
              request,
              prefetcher.getKeyHash(index),
              prefetcher.getOrderRow(index),
              input.getSequence());
      case NEW_DEPOSIT -> ledger.decideDeposit(request.getAccount(), amount);
      case NEW_WITHDRAWAL -> ledger.decideWithdrawal(amount);
      case NEW_SETTLEMENT -> ledger.decideSettlement(amount);
      case NEW_MASS_CANCEL -> ledger.decideMassCancel(input.getSequence());
      default -> throw input.createUnexpectedTypeError();
    };
  }

  private void applyOtherRecord(BatchReader input, BatchWriter output) {
    switch (input.getRecordType()) {
      case RETRY, DECISION -> output.copyRecord(input);
      case ACCOUNT_QUERY -> queries.answerAccountQuery(input, output);
      case ORDER_QUERY -> queries.answerOrderQuery(input, output);
      case CONTROL_QUERY -> queries.answerControlQuery(input, output);
      case KILL_SWITCH -> output.appendDecision(commands.decideKillSwitch(input));
      case ORDER_LIMIT -> output.appendDecision(commands.decideOrderLimit(input));
      case RESIZE -> output.appendDecision(commands.decideResize(input));
      default -> {
        applyControlEntry(input);
        output.copyRecord(input);
      }
    }
  }

  private void applyControlEntry(BatchReader input) {
    switch (input.getRecordType()) {
      case CONFIGURE -> commands.applyConfigure(input);
      case OPEN_ORDER_LIMIT -> commands.applyOpenOrderLimit(input);
      case DAYS_CHANGED -> commands.applyDaysChanged(input);
      case END_OF_DAY -> {
        orders.expireOrders(input.getSequence());
        sweeper.sweepSmallTable(input.getSequence());
      }
      case CHECKPOINT -> tableSet.countCheckpoint();
      case ACTIVATE_VERSION -> {}
      default -> {
        if (input.getRecordType().getSender() != RecordType.Sender.SEQUENCER) {
          throw input.createUnexpectedTypeError();
        }
      }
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
    if (hasChanged) {
      hasChanged = false;
      gauges.publishValues();
      tableSet.replenishSpareMemory();
    }
    return 0;
  }

  @Override
  public void close() {
    tableSet.close();
  }
}
