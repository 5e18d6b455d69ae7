package dev.orderpipe.warmup;

import dev.orderpipe.io.Invariants;
import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.io.system.scheduling.PollingSettings;
import dev.orderpipe.protocol.BatchDigest;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.Money;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.TextField;
import dev.orderpipe.protocol.partition.HashRange;
import dev.orderpipe.protocol.partition.SplitCommit;
import dev.orderpipe.protocol.partition.SplitPlan;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.ConfigureEncoder;
import dev.orderpipe.protocol.record.ForwardedRequest;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.protocol.record.StageOutputs;
import dev.orderpipe.replica.stage.ApplyObserver;
import dev.orderpipe.replica.stage.BatchApplier;
import dev.orderpipe.replica.stage.StateMachine;
import dev.orderpipe.replica.stage.StreamPosition;
import dev.orderpipe.stages.risk.RiskStateMachine;
import dev.orderpipe.storage.FileStore;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Splits a scratch risk stage. The real split runs that code for the first time, on all three
 * replicas at once and while requests wait: for 90 ms on one core. See journal/split.md.
 */
public final class SweepWarmUp {
  private static final int ACCOUNT_COUNT = 2048;
  private static final int ORDERS_PER_ACCOUNT = 3;
  private static final int BATCH_SIZE = 64;
  private static final int EPOCH_DAY = 1;

  /** Leaves most of a shared core to the nodes that serve. */
  private static final long PAUSE_NS = TimeUnit.MILLISECONDS.toNanos(4);

  private final BatchWriter batch = new BatchWriter(Limits.MAX_DATAGRAM_BYTES);
  private final BatchReader reader = new BatchReader();
  private final TextField symbol = TextField.of("BRK.B");
  private final BatchApplier applier;

  private SweepWarmUp(StateMachine machine) {
    applier = new BatchApplier(machine, StreamPosition.INITIAL, ApplyObserver.NONE);
  }

  /** Returns the number of open orders that the sweep has left. */
  public static long splitScratchState() throws IOException {
    try (SystemEnvironment environment = new SystemEnvironment(PollingSettings.PORTABLE);
        StateMachine machine =
            RiskStateMachine.load(environment, new FileStore(new MemoryDisk()), List.of())
                .machine()) {
      SweepWarmUp warmUp = new SweepWarmUp(machine);
      warmUp.applyBatch(Sessions.SEQUENCER, warmUp::appendSettings);
      for (int first = 0; first < ACCOUNT_COUNT * (1 + ORDERS_PER_ACCOUNT); first += BATCH_SIZE) {
        int firstNumber = first;
        warmUp.applyBatch(/* sessionId= */ 1, () -> warmUp.appendRequests(firstNumber));
      }
      SplitCommit commit =
          new SplitCommit(SplitPlan.NONE, 1, HashRange.ALL, Long.MIN_VALUE, /* isChild= */ false);
      warmUp.applyBatch(Sessions.SEQUENCER, () -> commit.appendRecord(warmUp.batch));
      do {
        warmUp.applyBatch(/* sessionId= */ 1, warmUp::appendRedirections);
        machine.doWork(environment.getClock().getMonotonicNs());
      } while (environment.getMetrics().register("risk_split_sweep_active").get() != 0);
      return environment.getMetrics().register("risk_open_orders").get();
    }
  }

  private void applyBatch(int sessionId, Runnable records) throws IOException {
    batch.beginBatch(applier.getSequence() + 1, /* timestampMicros= */ 0);
    batch.beginRun(sessionId, 0, 0);
    records.run();
    boolean isApplied =
        applier.tryApplyBatch(
            reader.wrap(batch.getBuffer(), 0, batch.getLength()), /* batchDigest= */ 0);
    Invariants.check(isApplied, "the risk stage waits for no file");
    LockSupport.parkNanos(PAUSE_NS);
  }

  private void appendSettings() {
    new ConfigureEncoder()
        .wrap(batch.getBuffer(), batch.getBodyOffset())
        .partition(0)
        .partitionCount(1)
        .accountCount(ACCOUNT_COUNT)
        .maxOpenOrders(ACCOUNT_COUNT * ORDERS_PER_ACCOUNT);
    batch.endRecord(RecordType.CONFIGURE);
    StageOutputs.appendDaysChanged(batch, EPOCH_DAY, /* firstKeptSequence= */ 1);
  }

  /** Each account gets a deposit, and then its orders. */
  private void appendRequests(int firstNumber) {
    for (int number = firstNumber; number < firstNumber + BATCH_SIZE; number++) {
      boolean isOrder = number >= ACCOUNT_COUNT;
      ForwardedRequest.append(
          batch,
          isOrder ? RecordType.NEW_ORDER : RecordType.NEW_DEPOSIT,
          /* account= */ 1 + number % ACCOUNT_COUNT,
          /* keyHigh= */ BatchDigest.HASHER.hashLongLongToLong(number, 0),
          /* keyLow= */ number,
          EPOCH_DAY,
          /* isOrderDay= */ false,
          /* isPermanent= */ false,
          /* quantity= */ isOrder ? 1 : 0,
          /* priceOrAmount= */ isOrder ? Money.UNIT : 1000 * Money.UNIT,
          isOrder ? Side.BUY.value() : 0,
          symbol.getBuffer(),
          symbol.getOffset(),
          isOrder ? symbol.getLength() : 0,
          /* clientHash= */ 0);
    }
  }

  private void appendRedirections() {
    for (int index = 0; index < BATCH_SIZE; index++) {
      StageOutputs.appendDecision(batch, Reason.WRONG_PARTITION, false, false);
    }
  }
}
