package dev.orderpipe.stages.risk;

import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.partition.SplitCommit;
import dev.orderpipe.protocol.record.AccountStatus;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.ForwardedRequest;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.StageOutputs;
import dev.orderpipe.replica.snapshot.StagePreloader;
import dev.orderpipe.replica.stage.InsufficientMemoryException;
import dev.orderpipe.replica.stage.Stage;
import dev.orderpipe.replica.stage.StateMachine;
import dev.orderpipe.stages.table.TableSet;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.lang.ref.Reference;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** The risk stage: decides new requests and operator commands, and answers queries. */
public final class RiskStateMachine implements StateMachine {
  public static final String PREPARED_SPLITS_METRIC = "risk_prepared_splits_total";

  /**
   * The memory to provide per open order, with its share of stale rows and of the smaller tables.
   * An account with its controls and its share of the positions takes at most twice that. A
   * snapshot's copies of changed rows use what the tables leave.
   */
  public static final int MAX_BYTES_PER_OPEN_ORDER = RiskTables.computeMaxBytesPerOpenOrder();

  /** The rows that the memory limit does not count, and partly used huge pages. */
  public static final long MAX_SPARE_BYTES = 32 << 20;

  /** The records between two checks of the spare slabs, which this many cannot exhaust. */
  private static final int SPARE_CHECK_INTERVAL = 2048;

  private final TableSet tableSet;
  private final Accounts accounts;
  private final RiskState state;
  private final RequestPlanner planner;
  private final OrderChecks checks;
  private final OrderRules orderRules;
  private final VenueRules venueRules;
  private final Ledger ledger;
  private final OrderSweeper sweeper;
  private final SplitSweeper splitSweeper;
  private final AtomicLong preparedSplitCount;
  private final RiskCommands commands;
  private final RiskQueries queries;
  private final RiskAlerts alerts;
  private final RiskGauges gauges;
  private boolean hasNewBatch;
  private boolean hasStaleGauges = true;
  private int recordsSinceSpareCheck = SPARE_CHECK_INTERVAL;

  RiskStateMachine(Environment environment, TableSet tableSet, RiskTables tables) {
    this.tableSet = tableSet;
    state = new RiskState(tables);
    accounts = state.accounts;
    planner = new RequestPlanner(state, tableSet.createLongArray());
    checks = new OrderChecks(state);
    orderRules = new OrderRules(state, checks);
    venueRules = new VenueRules(state);
    ledger = new Ledger(state);
    sweeper = new OrderSweeper(state);
    splitSweeper = new SplitSweeper(state);
    preparedSplitCount = environment.getMetrics().register(PREPARED_SPLITS_METRIC);
    commands = new RiskCommands(state);
    queries = new RiskQueries(state);
    alerts = new RiskAlerts(environment.getClock(), state);
    gauges = new RiskGauges(environment.getMetrics(), state, alerts);
  }

  /** Implements {@link Stage.Loader}. The stage's machine is an instance of this class. */
  public static Stage load(Environment environment, FileStore store, List<StoredFile> files)
      throws IOException {
    return new RiskPreloader(environment, store, () -> Long.MAX_VALUE).load(files);
  }

  /** {@code openOrderCapacity} supplies the tables' memory limit in open orders, on any thread. */
  public static StagePreloader createPreloader(
      Environment environment, FileStore store, LongSupplier openOrderCapacity) {
    return new RiskPreloader(
        environment, store, () -> openOrderCapacity.getAsLong() * MAX_BYTES_PER_OPEN_ORDER);
  }

  /** Visits, in the unsigned order of their IDs, each account that was opened or changed. */
  public void forEachAccount(AccountVisitor visitor) {
    try {
      state.forEachAccount(visitor);
    } finally {
      Reference.reachabilityFence(tableSet);
    }
  }

  /**
   * Recomputes every aggregate from the rows. It reads all of them, and changes nothing.
   *
   * @throws IllegalStateException if one differs
   */
  public void checkInvariants() {
    try {
      RiskInvariants.checkState(state);
    } finally {
      Reference.reachabilityFence(tableSet);
    }
  }

  /** Returns the bytes of the tables, which are off the heap. */
  public long computeResidentBytes() {
    return tableSet.computeResidentBytes();
  }

  @Override
  public boolean prepareBatch(BatchReader batch) throws InsufficientMemoryException {
    return tableSet.tryReserveMemory();
  }

  @Override
  public void applyBatch(BatchReader input, BatchWriter output, long[] stateHashes) {
    hasNewBatch = true;
    checks.setTime(input.getTimestampMicros());
    planner.beginBatch(input);
    for (int start = 0, count; (count = planner.planGroup()) > 0; start += count) {
      applyGroup(input, output, stateHashes, start, count);
      recordsSinceSpareCheck += count;
    }
  }

  private void applyGroup(
      BatchReader input, BatchWriter output, long[] stateHashes, int start, int count) {
    // Each load of a reference from a field costs a collector barrier and a null check.
    PlannedRequest[] requests = planner.getRequests();
    TableSet tables = tableSet;
    for (int i = 0; i < count; i++) {
      PlannedRequest request = requests[i];
      if (request.isFirstInRun) {
        beginRun(input, request, output);
      }
      applyRecord(input, request, output);
      long sequence = request.sequence;
      if ((sequence & (OrderSweeper.STEP_INTERVAL - 1)) == 0) {
        sweeper.runStep(sequence);
        splitSweeper.runStep(sequence);
      }
      stateHashes[start + i] = tables.getContentHash();
    }
  }

  private void beginRun(BatchReader input, PlannedRequest request, BatchWriter output) {
    input.skipToRecord(request.offset, request.sequence);
    output.beginRun(input);
    checks.setSessionId(input.getSessionId());
  }

  private void applyRecord(BatchReader input, PlannedRequest request, BatchWriter output) {
    int type = request.type;
    if (!ForwardedRequest.isForwarded(type)) {
      applyOtherRecord(moveToRecord(input, request), output);
    } else if (!accounts.selectAccount(request.getAccount(), request.accountRow)) {
      appendDecision(decideUnknownAccount(request), request, output);
    } else if (type == ForwardedRequest.ORDER_CODE) {
      appendDecision(orderRules.decideOrder(request), request, output);
    } else if (type == ForwardedRequest.CANCEL_CODE) {
      orderRules.decideCancel(request, output);
    } else {
      applyOtherRequest(request, output);
    }
  }

  /** Only the records that are not forwarded requests need {@code input}. */
  private static BatchReader moveToRecord(BatchReader input, PlannedRequest request) {
    if (!request.isFirstInRun) {
      input.skipToRecord(request.offset, request.sequence);
    }
    return input;
  }

  private static void appendDecision(Reason reason, PlannedRequest request, BatchWriter output) {
    StageOutputs.appendDecision(
        output, reason, request.type == ForwardedRequest.ORDER_CODE, request.isPermanent());
  }

  private Reason decideUnknownAccount(PlannedRequest request) {
    return request.type == RecordType.NEW_OPEN_ACCOUNT.getCode()
        ? ledger.decideOpenAccount(request, /* exists= */ false)
        : Reason.UNKNOWN_ACCOUNT;
  }

  private void applyOtherRequest(PlannedRequest request, BatchWriter output) {
    if (request.type == ForwardedRequest.REPLACE_CODE) {
      orderRules.decideReplace(request, output);
      return;
    }
    Reason reason =
        request.namesOrder() ? venueRules.decideEvent(request) : decideAccountRequest(request);
    appendDecision(reason, request, output);
    alerts.checkAccount();
  }

  private Reason decideAccountRequest(PlannedRequest request) {
    long account = request.getAccount();
    long amount = request.getPriceOrAmount();
    return switch (RecordType.fromCode(request.type)) {
      case NEW_DEPOSIT -> ledger.decideDeposit(account, amount);
      case NEW_WITHDRAWAL -> ledger.decideWithdrawal(account, amount);
      case NEW_SETTLEMENT -> ledger.decideSettlement(amount);
      case NEW_MASS_CANCEL -> orderRules.decideMassCancel(request.sequence);
      case NEW_OPEN_ACCOUNT -> ledger.decideOpenAccount(request, /* exists= */ true);
      case NEW_SET_ACCOUNT_STATUS ->
          ledger.decideStatus(account, AccountStatus.get(request.getVariant()));
      case NEW_SET_BALANCE -> ledger.decideBalance(account, amount);
      case NEW_SET_POSITION -> ledger.decidePosition(request);
      default ->
          throw new IllegalStateException(
              "the request at sequence "
                  + request.sequence
                  + " has the unexpected type "
                  + request.type);
    };
  }

  private void applyOtherRecord(BatchReader input, BatchWriter output) {
    switch (input.getRecordType()) {
      case RETRY, DECISION -> output.copyRecord(input);
      case ACCOUNT_QUERY, OPEN_ORDERS_QUERY, POSITIONS_QUERY ->
          queries.answerAccountQuery(input, output);
      case ORDER_QUERY -> queries.answerOrderQuery(input, output);
      case CONTROL_QUERY -> {
        splitSweeper.runBurst(input.getSequence());
        queries.answerControlQuery(input, output);
      }
      case INSTRUMENT_QUERY -> queries.answerInstrumentQuery(input, output);
      case REFERENCE_PRICE -> output.appendDecision(commands.decideReferencePrice(input));
      case INSTRUMENT -> output.appendDecision(commands.decideInstrument(input));
      case KILL_SWITCH -> output.appendDecision(commands.decideKillSwitch(input));
      case ORDER_LIMIT -> output.appendDecision(commands.decideOrderLimit(input));
      case EXPOSURE_LIMIT -> output.appendDecision(commands.decideExposureLimit(input));
      case THROTTLE -> output.appendDecision(commands.decideThrottle(input));
      case VENUE_CONFIRMATION -> output.appendDecision(commands.decideVenueConfirmation(input));
      case MAX_PRICE_AGE -> output.appendDecision(commands.decideMaxPriceAge(input));
      case RESIZE -> output.appendDecision(commands.decideResize(input));
      case END_OF_DAY -> {
        output.appendDecision(commands.decideEndOfDay(input));
        sweeper.sweepSmallTable(input.getSequence());
      }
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
      case SPLIT_PREPARED -> preparedSplitCount.incrementAndGet();
      case SPLIT_COMMITTED ->
          splitSweeper.beginSweep(SplitCommit.decodeRecord(input), input.getSequence());
      case CHECKPOINT -> tableSet.countCheckpoint();
      case ACTIVATE_VERSION, CHANGE_KEYS -> {}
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
    // Under load, the gauges are published only with the alerts' steps.
    if (alerts.runStep(nowNs) || (hasStaleGauges && !hasNewBatch)) {
      gauges.publishValues();
      hasStaleGauges = false;
    } else {
      hasStaleGauges |= hasNewBatch;
    }
    hasNewBatch = false;
    if (recordsSinceSpareCheck >= SPARE_CHECK_INTERVAL) {
      recordsSinceSpareCheck = 0;
      tableSet.replenishSpareMemory();
    }
    return 0;
  }

  @Override
  public void close() {
    tableSet.close();
  }
}
