package dev.orderpipe.warmup;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.io.system.scheduling.PollingSettings;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.replica.snapshot.Checkpointer;
import dev.orderpipe.replica.snapshot.LoadedStage;
import dev.orderpipe.replica.snapshot.SnapshotStore;
import dev.orderpipe.replica.stage.Stage;
import dev.orderpipe.replica.stage.StateMachine;
import dev.orderpipe.replica.stage.StreamPosition;
import dev.orderpipe.stages.order.OrderStateMachine;
import dev.orderpipe.stages.reply.ReplyStateMachine;
import dev.orderpipe.stages.risk.RiskStateMachine;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StorageSettings;
import java.io.IOException;
import java.util.List;

/**
 * Takes a snapshot of a scratch state. Loading and linking that code would otherwise hold the
 * polling thread for milliseconds at a restarted replica's first checkpoints.
 */
public final class CheckpointWarmUp implements Agent {
  private static final StorageSettings STORAGE = new StorageSettings(6, 6, Long.MAX_VALUE);

  private CheckpointWarmUp() {}

  public static void takeScratchCheckpoint(Role stage) throws IOException {
    try (SystemEnvironment environment = new SystemEnvironment(PollingSettings.PORTABLE)) {
      SnapshotStore store = new SnapshotStore(new MemoryDisk());
      store.getFileStore().getScheduler().assignReplicaIndex(0, environment.getClock());
      store.getFileStore().getScheduler().setDelaysWrites(true);
      try (StateMachine machine = createMachine(stage, environment, store.getFileStore())) {
        takeCheckpoint(environment, store, machine);
      }
    }
  }

  @Override
  public int doWork(long nowNs) {
    return 0;
  }

  @Override
  public long getNextDeadlineNs() {
    return Long.MAX_VALUE;
  }

  private static void takeCheckpoint(
      SystemEnvironment environment, SnapshotStore store, StateMachine machine) throws IOException {
    Checkpointer checkpointer =
        new Checkpointer(
            store,
            environment.createWorker("snapshot", Environment.Priority.BACKGROUND),
            new LoadedStage(new Stage(machine, null), StreamPosition.INITIAL, List.of()),
            environment);
    checkpointer.startCheckpoint(StreamPosition.INITIAL);
    while (checkpointer.getDurableFiles().isEmpty()) {
      environment.runCycle(new CheckpointWarmUp());
      IOException failure = checkpointer.getLastFailure();
      if (failure != null) {
        throw failure;
      }
    }
  }

  private static StateMachine createMachine(Role stage, Environment environment, FileStore store)
      throws IOException {
    return switch (stage) {
      case ORDER -> OrderStateMachine.load(environment, store, STORAGE, List.of());
      case RISK -> RiskStateMachine.load(environment, store, List.of()).machine();
      case REPLY -> ReplyStateMachine.load(environment, store, STORAGE, List.of());
      case SEQUENCER -> throw new IllegalArgumentException(stage + " is not a stage");
    };
  }
}
