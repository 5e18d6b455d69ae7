package dev.orderpipe.warmup;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.system.FileDisk;
import dev.orderpipe.io.system.PollingSettings;
import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.NewOrderDecoder;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.replica.stage.ApplyObserver;
import dev.orderpipe.replica.stage.BatchApplier;
import dev.orderpipe.replica.stage.StateMachine;
import dev.orderpipe.replica.stage.StreamPosition;
import dev.orderpipe.stages.order.OrderStateMachine;
import dev.orderpipe.stages.risk.RiskStateMachine;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StorageSettings;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;

/**
 * Compiles the state machine of a restarted replica on a scratch state, while the real one is
 * fetched and loaded. Profiling code would not outrun the stream. See journal/rejoin-overlap.md.
 */
public final class StageWarmUp implements Agent {
  /** The request path then has passed the optimizing compiler's thresholds. */
  private static final int REQUEST_COUNT = 60_000;

  /** Small enough for flushes, merges and locator probes. */
  private static final StorageSettings STORAGE = new StorageSettings(13, 13, Long.MAX_VALUE);

  /** A risk replica repeats so few batches that it does not compile the order stage too. */
  private static final int RISK_BATCH_COUNT = 16;

  private final BatchReader reader = new BatchReader();
  private final SyntheticLog log = new SyntheticLog();
  private final List<Buffer> riskBatches = new ArrayList<>();
  private final BatchWriter riskBatch = new BatchWriter(Limits.MAX_DATAGRAM_BYTES);
  private final SystemEnvironment environment;
  private final BooleanSupplier isObsolete;
  private int batchCount;
  private boolean waitsForDisk;

  StageWarmUp(SystemEnvironment environment, BooleanSupplier isObsolete) {
    this.environment = environment;
    this.isObsolete = isObsolete;
  }

  /**
   * Returns the number of applied requests. The caller deletes {@code scratchDirectory}.
   *
   * @param role the order or the risk stage
   * @param isObsolete ends it early
   */
  public static long warmUpStage(Role role, Path scratchDirectory, BooleanSupplier isObsolete)
      throws IOException {

    // The workers end without their queued jobs, which would have closed the files.
    Queue<Closeable> openedFiles = new ConcurrentLinkedQueue<>();
    try (FileDisk disk = new FileDisk(scratchDirectory, openedFiles::add);
        // Without native calls the workers keep their priority, and so do not starve.
        SystemEnvironment environment = new SystemEnvironment(PollingSettings.PORTABLE)) {
      return new StageWarmUp(environment, isObsolete).runStage(role, new FileStore(disk));
    } finally {
      for (Closeable file : openedFiles) {
        file.close();
      }
    }
  }

  @Override
  public int doWork(long nowNs) {
    return waitsForDisk ? 0 : 1;
  }

  @Override
  public long getNextDeadlineNs() {
    return Long.MAX_VALUE;
  }

  long runStage(Role role, FileStore store) throws IOException {
    try (StateMachine order = OrderStateMachine.load(environment, store, STORAGE, List.of())) {
      if (role == Role.ORDER) {
        return applyRequests(order, log::createBatch);
      }
      recordRiskBatches(createApplier(order));
      try (StateMachine risk = RiskStateMachine.load(environment, store, List.of()).machine()) {
        return applyRequests(risk, this::createRiskBatch);
      }
    }
  }

  private long applyRequests(StateMachine machine, LongFunction<BatchWriter> batches)
      throws IOException {
    BatchApplier applier = createApplier(machine);
    for (; applier.getSequence() < REQUEST_COUNT && !isObsolete.getAsBoolean(); batchCount++) {
      applyBatch(applier, batches.apply(applier.getSequence() + 1));
      machine.doWork(/* nowNs= */ 0);
    }
    return applier.getSequence();
  }

  private void applyBatch(BatchApplier applier, BatchWriter batch) throws IOException {
    reader.wrap(batch.getBuffer(), 0, batch.getLength());
    do {
      waitsForDisk = !applier.tryApplyBatch(reader, /* batchDigest= */ 0);
      environment.runCycle(this);
    } while (waitsForDisk);
  }

  private void recordRiskBatches(BatchApplier order) throws IOException {
    while (riskBatches.size() < RISK_BATCH_COUNT) {
      applyBatch(order, log.createBatch(order.getSequence() + 1));
      BatchWriter output = order.getOutput();
      riskBatches.add(
          new Buffer(Arrays.copyOf(output.getBuffer().byteArray(), output.getLength())));
    }
  }

  /** Each pass over the recorded batches has other order keys. */
  private BatchWriter createRiskBatch(long firstSequence) {
    Buffer recorded = riskBatches.get(batchCount % RISK_BATCH_COUNT);
    riskBatch.beginBatch(firstSequence, 0);
    for (reader.wrap(recorded, 0, recorded.capacity()); reader.next(); ) {
      if (reader.isFirstInRun()) {
        riskBatch.beginRun(reader);
      }
      if (reader.getRecordType() == RecordType.NEW_ORDER
          || reader.getRecordType() == RecordType.NEW_CANCEL) {
        int keyOffset = reader.getBodyOffset() + NewOrderDecoder.keyHighEncodingOffset();
        recorded.putLong(keyOffset, recorded.getLong(keyOffset) + 1);
      }
      riskBatch.copyRecord(reader);
    }
    return riskBatch;
  }

  private static BatchApplier createApplier(StateMachine machine) {
    return new BatchApplier(machine, StreamPosition.INITIAL, ApplyObserver.NONE);
  }
}
