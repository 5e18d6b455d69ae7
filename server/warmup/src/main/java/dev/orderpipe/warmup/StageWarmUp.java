package dev.orderpipe.warmup;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.io.system.scheduling.PollingSettings;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.replica.stage.ApplyObserver;
import dev.orderpipe.replica.stage.BatchApplier;
import dev.orderpipe.replica.stage.StateMachine;
import dev.orderpipe.replica.stage.StreamPosition;
import dev.orderpipe.stages.order.OrderStateMachine;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StorageSettings;
import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Compiles the state machine of an order replica on a scratch state, while the real one is fetched
 * and loaded. Profiling code would not outrun the stream. See journal/rejoin-overlap.md.
 */
public final class StageWarmUp implements Agent {
  /** The request path then has passed the optimizing compiler's thresholds. */
  private static final int REQUEST_COUNT = 60_000;

  /** Small enough for flushes, merges and locator probes. */
  private static final StorageSettings STORAGE = new StorageSettings(13, 13, Long.MAX_VALUE);

  private boolean waitsForDisk;

  private StageWarmUp() {}

  /** Returns the number of applied requests. {@code isObsolete} ends it early. */
  public static long warmUpOrderStage(BooleanSupplier isObsolete) throws IOException {
    // Without native calls the workers keep their priority, and so do not starve.
    try (SystemEnvironment environment = new SystemEnvironment(PollingSettings.PORTABLE)) {
      return applyRequests(environment, isObsolete);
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

  static long applyRequests(SystemEnvironment environment, BooleanSupplier isObsolete)
      throws IOException {
    StageWarmUp agent = new StageWarmUp();
    SyntheticLog log = new SyntheticLog();
    try (StateMachine machine =
        OrderStateMachine.load(environment, new FileStore(new MemoryDisk()), STORAGE, List.of())) {
      BatchApplier applier = new BatchApplier(machine, StreamPosition.INITIAL, ApplyObserver.NONE);
      while (applier.getSequence() < REQUEST_COUNT && !isObsolete.getAsBoolean()) {
        BatchReader batch = log.createBatch(applier.getSequence() + 1);
        do {
          agent.waitsForDisk = !applier.tryApplyBatch(batch, /* batchDigest= */ 0);
          environment.runCycle(agent);
        } while (agent.waitsForDisk);
      }
      return applier.getSequence();
    }
  }
}
