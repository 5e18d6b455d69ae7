package dev.orderpipe.simulator.trading;

import dev.orderpipe.client.Request;
import dev.orderpipe.io.Agent;
import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.record.AccountType;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.ConfigureEncoder;
import dev.orderpipe.protocol.record.OpenOrderLimitEncoder;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.SessionOpenedEncoder;
import dev.orderpipe.protocol.record.StageOutputs;
import dev.orderpipe.protocol.record.TradingDayChangedEncoder;
import dev.orderpipe.protocol.record.UndatedIdLimitEncoder;
import dev.orderpipe.replica.stage.ApplyObserver;
import dev.orderpipe.replica.stage.BatchApplier;
import dev.orderpipe.replica.stage.StateMachine;
import dev.orderpipe.replica.stage.StreamPosition;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.check.CheckFailure;
import dev.orderpipe.simulator.check.RequestChecker;
import dev.orderpipe.simulator.check.TableBounds;
import dev.orderpipe.simulator.cluster.Draws;
import dev.orderpipe.stages.order.OrderStateMachine;
import dev.orderpipe.stages.reply.ReplyStateMachine;
import dev.orderpipe.stages.risk.RiskStateMachine;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StorageSettings;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Passes random requests through the three state machines, without a cluster, and compares every
 * answer with the model. The risk stage is often replaced by one that is loaded from its snapshot.
 */
public final class DifferentialRun implements Agent {
  private static final int RECORD_COUNT = 5000;
  private static final int FILLER_BATCH_SIZE = 200;
  private static final int FIRST_EPOCH_DAY = 20_000;
  private static final int GATEWAY_COUNT = 3;
  private static final long ACCOUNT_COUNT = 3;
  private static final StorageSettings STORAGE = new StorageSettings(10, 10, Long.MAX_VALUE);

  /** Multiples of these meet the ends of windows and the ages of prices exactly. */
  private static final List<Integer> TIME_STEPS_MICROS = List.of(0, 0, 0, 0, 1, 249_999, 250_000);

  private final BatchWriter batch = new BatchWriter(Limits.MAX_DATAGRAM_BYTES);
  private final RequestChecker checker = new RequestChecker();
  private final List<StateMachine> machines = new ArrayList<>();
  private final List<BatchApplier> appliers = new ArrayList<>();
  private final long[] requestNumbers = new long[Sessions.COUNT];
  private final Simulation simulation;
  private final SimulatedProcess process;
  private final FileStore riskStore;
  private final RandomGenerator random;
  private final RequestDraws requests;
  private final int fillerAccountCount;
  private @Nullable List<StoredFile> snapshot;
  private long timeMicros = TimeUnit.DAYS.toMicros(FIRST_EPOCH_DAY);
  private int epochDay = FIRST_EPOCH_DAY;
  private int endOfDayCount;

  /** Two of every 32 values of {@code seed} start with nearly full tables. */
  public DifferentialRun(Simulation simulation, long seed) throws IOException {
    fillerAccountCount = seed % 16 == 0 ? 1 + Math.floorMod(seed / 16, 2) : 0;
    this.simulation = simulation;
    process = simulation.createProcess("stages");
    random = simulation.createRandom();
    requests =
        new RequestDraws(random, LongStream.rangeClosed(2, ACCOUNT_COUNT + 1).boxed().toList());
    riskStore = new FileStore(simulation.createDisk());
    machines.add(
        OrderStateMachine.load(
            process, new FileStore(simulation.createDisk()), STORAGE, List.of()));
    machines.add(RiskStateMachine.load(process, riskStore, List.of()).machine());
    machines.add(
        ReplyStateMachine.load(
            process, new FileStore(simulation.createDisk()), STORAGE, List.of()));
    machines.forEach(
        machine ->
            appliers.add(new BatchApplier(machine, StreamPosition.INITIAL, ApplyObserver.NONE)));
  }

  /**
   * Returns how often each decision occurred. Throws an unchecked exception at the first
   * difference.
   */
  public SortedMap<String, Long> execute() throws IOException {
    process.start(this);
    try {
      beginBatch();
      appendConfiguration();
      applyBatch();
      if (fillerAccountCount > 0) {
        fillTables();
      }
      long endSequence = appliers.getFirst().getSequence() + RECORD_COUNT;
      while (appliers.getFirst().getSequence() < endSequence) {
        beginBatch();
        if (random.nextInt(100) == 0) {
          appendDayEvent();
        }
        for (int count = Draws.drawLogUniform(random, 1, 16); count > 0; count--) {
          appendRequest();
        }
        applyBatch();
        if (random.nextInt(100) == 0) {
          reloadRiskStage();
        }
      }
    } finally {
      machines.forEach(StateMachine::close);
    }
    SortedMap<String, Long> counts = new TreeMap<>(checker.getTradingChecker().getDecisionCounts());
    checker
        .getReasonCounts()
        .forEach((reason, count) -> counts.put("simulator_" + reason + "_replies_total", count));
    counts.put("simulator_checked_answers_total", appliers.getFirst().getSequence());
    return counts;
  }

  @Override
  public int doWork(long nowNs) {
    return machines.stream().mapToInt(machine -> machine.doWork(nowNs)).sum();
  }

  @Override
  public long getNextDeadlineNs() {
    return machines.stream().mapToLong(StateMachine::getNextDeadlineNs).min().orElseThrow();
  }

  private void beginBatch() {
    // A new leader's clock may be behind.
    timeMicros +=
        Draws.drawElement(random, TIME_STEPS_MICROS) * (random.nextInt(200) == 0 ? -5L : 1L);
    batch.beginBatch(appliers.getFirst().getSequence() + 1, timeMicros);
  }

  private void appendConfiguration() {
    int maxOpenOrders = Draws.drawLogUniform(random, 20, 1000);
    batch.beginRun(Sessions.SEQUENCER, 0, 0);
    new ConfigureEncoder()
        .wrap(batch.getBuffer(), batch.getBodyOffset())
        .partitionCount(1)
        .accountCount(ACCOUNT_COUNT)
        .maxOpenOrders(maxOpenOrders)
        .hashKeyHigh(random.nextLong());
    batch.endRecord(RecordType.CONFIGURE);
    for (int sessionId : List.of(1, 2, GATEWAY_COUNT, Sessions.FIRST_OPERATOR)) {
      new SessionOpenedEncoder()
          .wrap(batch.getBuffer(), batch.getBodyOffset())
          .sessionId(sessionId);
      batch.endRecord(RecordType.SESSION_OPENED);
    }
    new OpenOrderLimitEncoder()
        .wrap(batch.getBuffer(), batch.getBodyOffset())
        .maxOpenOrders(maxOpenOrders)
        .maxAccountRows(Draws.drawLogUniform(random, 4, 1000));
    batch.endRecord(RecordType.OPEN_ORDER_LIMIT);
    new UndatedIdLimitEncoder()
        .wrap(batch.getBuffer(), batch.getBodyOffset())
        .maxUndatedIds(RECORD_COUNT / 2);
    batch.endRecord(RecordType.UNDATED_ID_LIMIT);
    appendDayChange();
  }

  /**
   * Leaves a few rows of the smallest tables of positions and, with many symbols, of instruments.
   */
  private void fillTables() throws IOException {
    Request request = new Request();
    int tradingDay = TradingDays.fromEpochDay(epochDay);
    int rowCount = TableBounds.MIN_ROW_COUNT - random.nextInt(3 * fillerAccountCount);
    for (int row = -fillerAccountCount; row < rowCount; ) {
      beginBatch();
      for (int end = Math.min(rowCount, row + FILLER_BATCH_SIZE); row < end; row++) {
        long account = AccountIds.parse("FILLER-" + Math.floorMod(row, fillerAccountCount));
        if (row < 0) {
          request.setOpenAccount(account, "opening", AccountType.CASH);
        } else {
          request.setPosition(
              account, "row-" + row, "F" + row / fillerAccountCount, null, BigDecimal.ONE);
        }
        beginRun(/* sessionId= */ 1);
        request.setTradingDay(tradingDay).appendTo(batch);
      }
      applyBatch();
    }
  }

  private void appendDayEvent() {
    if (random.nextBoolean()) {
      beginRun(Sessions.FIRST_OPERATOR);
      new Request().setEndOfDay(++endOfDayCount, "simulator", "random close").appendTo(batch);
    } else {
      epochDay++;
      batch.beginRun(Sessions.SEQUENCER, 0, 0);
      appendDayChange();
    }
  }

  private void appendDayChange() {
    new TradingDayChangedEncoder()
        .wrap(batch.getBuffer(), batch.getBodyOffset())
        .currentDay(epochDay)
        .latestDay(epochDay + 1)
        .retainedDay(epochDay - 1);
    batch.endRecord(RecordType.TRADING_DAY_CHANGED);
  }

  private void appendRequest() {
    Request request = requests.drawRequest(_ -> new RequestDraws.Partition(0, checker, epochDay));
    boolean needsOperator = request.getType().getSender() == RecordType.Sender.OPERATOR;
    if ((request.getType() == RecordType.ORDER || request.getType() == RecordType.REPLACE)
        && random.nextInt(100) == 0) {
      request.setExpired();
    }
    beginRun(needsOperator ? Sessions.FIRST_OPERATOR : random.nextInt(1, GATEWAY_COUNT + 1));
    request.appendTo(batch);
  }

  private void beginRun(int sessionId) {
    batch.beginRun(sessionId, requestNumbers[sessionId], requestNumbers[sessionId]++);
  }

  private void applyBatch() throws IOException {
    for (BatchReader records = readBatch(batch); records.next(); ) {
      checker.addRecord(records);
    }
    BatchWriter input = batch;
    for (BatchApplier applier : appliers) {
      BatchReader records = readBatch(input);
      while (!applier.tryApplyBatch(records, /* batchDigest= */ 0)) {
        runWorkers();
      }
      input = applier.getOutput();
    }
    ((RiskStateMachine) machines.get(1)).checkInvariants();
    checker.addRiskOutput(readBatch(appliers.get(1).getOutput()));
    for (BatchReader replies = readBatch(input); replies.next(); ) {
      checker.checkReply(
          replies.getSequence(),
          StageOutputs.getReplyReason(replies),
          StageOutputs.getOriginalSequence(replies));
    }
  }

  private void reloadRiskStage() throws IOException {
    StateMachine previous = machines.get(1);
    snapshot = null;
    previous.writeSnapshot(
        files -> snapshot = files,
        failure -> {
          throw new UncheckedIOException(failure);
        });
    while (snapshot == null) {
      runWorkers();
    }
    machines.set(1, RiskStateMachine.load(process, riskStore, snapshot).machine());
    if (machines.get(1).getStateHash() != previous.getStateHash()) {
      throw new CheckFailure(DifferentialRun.class, "the loaded snapshot has another state hash");
    }
    previous.close();
    appliers.set(
        1, new BatchApplier(machines.get(1), appliers.get(1).getPosition(), ApplyObserver.NONE));
  }

  private void runWorkers() {
    process.wakeUp();
    simulation.runFor(Duration.ofMillis(1));
  }

  private static BatchReader readBatch(BatchWriter written) {
    return new BatchReader().wrap(written.getBuffer(), 0, written.getLength());
  }
}
