package dev.orderpipe.audit;

import dev.orderpipe.control.state.StableCheckpoint;
import dev.orderpipe.control.state.StageDigests;
import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Disk;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Worker;
import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.migration.StageMigration;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.VersionRange;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.replica.snapshot.CheckpointId;
import dev.orderpipe.replica.snapshot.Checkpointer;
import dev.orderpipe.replica.snapshot.LoadedStage;
import dev.orderpipe.replica.snapshot.SnapshotLoader;
import dev.orderpipe.replica.snapshot.SnapshotStore;
import dev.orderpipe.replica.stage.ApplyObserver;
import dev.orderpipe.replica.stage.BatchApplier;
import dev.orderpipe.replica.stage.Stage;
import dev.orderpipe.replica.stage.StateMachine;
import dev.orderpipe.stages.order.OrderStateMachine;
import dev.orderpipe.stages.reply.ReplyStateMachine;
import dev.orderpipe.stages.risk.RiskStateMachine;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StorageSettings;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One production state machine behind blocking calls, without a network or peers. */
public final class OfflineStage implements Agent, AutoCloseable {
  private final SystemEnvironment environment = new SystemEnvironment();
  private final BatchReader output = new BatchReader();
  private final Role role;
  private final StorageSettings settings;
  private final SnapshotStore snapshots;
  private final List<CheckpointId> checkpoints;
  private @Nullable LoadedStage loadedStage;
  private @Nullable BatchApplier applier;

  public OfflineStage(Role role, Disk disk, StorageSettings settings) throws IOException {
    this.role = role;
    this.settings = settings;
    snapshots = new SnapshotStore(disk);
    checkpoints = snapshots.listCheckpoints();
  }

  /** Returns the part of {@code checkpoint} that belongs to the stage {@code role}. */
  public static CheckpointId getCheckpointId(StableCheckpoint checkpoint, Role role) {
    StageDigests digests = checkpoint.digests();
    return CheckpointId.ofStage(
        Role.STAGES.indexOf(role),
        checkpoint.index(),
        checkpoint.logDigest(),
        List.of(digests.order(), digests.risk(), digests.reply())::get);
  }

  List<CheckpointId> listSnapshots() {
    return checkpoints;
  }

  /** Replaces the state, after verifying the snapshot's files and its state hash. */
  public void loadCheckpoint(CheckpointId checkpoint) {
    closeMachine();
    StageMigration migration =
        new StageMigration(
            role, environment, snapshots.getFileStore(), settings, _ -> this::loadStage);
    try (Worker worker = environment.createWorker("loader", Environment.Priority.BACKGROUND)) {
      new SnapshotLoader(snapshots, worker, worker, migration, environment.getMetrics())
          .loadSnapshot(
              checkpoint,
              loaded -> {
                loadedStage = loaded;
                applier = new BatchApplier(getMachine(), loaded.position(), ApplyObserver.NONE);
              },
              failure -> {
                throw new UncheckedIOException(failure);
              });
      while (loadedStage == null) {
        environment.runCycle(this);
      }
    }
  }

  /** Returns the output batch, which is valid until the next call. */
  BatchReader applyBatch(BatchReader input, long inputDigest) throws IOException {
    if (!input.isLegacy()) {
      VersionRange.THIS_BUILD.checkVersion(input.getFormatVersion());
    }
    do {
      environment.runCycle(this);
    } while (!getApplier().tryApplyBatch(input, inputDigest));
    BatchWriter batch = getApplier().getOutput();
    return output.wrap(batch.getBuffer(), 0, batch.getLength());
  }

  /** Stores a snapshot of the current state, which must be newer than the loaded one. */
  void writeCheckpoint() throws IOException {
    try (Worker worker = environment.createWorker("writer", Environment.Priority.BACKGROUND)) {
      Checkpointer checkpointer =
          new Checkpointer(snapshots, worker, Objects.requireNonNull(loadedStage), environment);
      checkpointer.startCheckpoint(getApplier().getPosition());
      while (checkpointer.getDurableCheckpoint().index() < getApplier().getIndex()) {
        environment.runCycle(this);
        if (checkpointer.getLastFailure() != null) {
          throw checkpointer.getLastFailure();
        }
      }
    }
  }

  public StateMachine getMachine() {
    return Objects.requireNonNull(loadedStage).stage().machine();
  }

  BatchApplier getApplier() {
    return Objects.requireNonNull(applier);
  }

  @Override
  public int doWork(long nowNs) {
    return loadedStage == null ? 0 : getMachine().doWork(nowNs);
  }

  /** The caller polls until its batch is applied, so a cycle never blocks. */
  @Override
  public long getNextDeadlineNs() {
    return 0;
  }

  @Override
  public void close() {
    closeMachine();
    environment.close();
  }

  private void closeMachine() {
    if (loadedStage != null) {
      getMachine().close();
      loadedStage = null;
    }
  }

  private Stage loadStage(List<StoredFile> files) throws IOException {
    FileStore store = snapshots.getFileStore();
    return switch (role) {
      case ORDER -> new Stage(OrderStateMachine.load(environment, store, settings, files), null);
      case RISK -> RiskStateMachine.load(environment, store, files);
      case REPLY -> new Stage(ReplyStateMachine.load(environment, store, settings, files), null);
      case SEQUENCER -> throw new IllegalStateException(role + " is not a stage");
    };
  }
}
