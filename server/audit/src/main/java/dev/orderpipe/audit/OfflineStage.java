package dev.orderpipe.audit;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Disk;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Worker;
import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.replica.snapshot.CheckpointId;
import dev.orderpipe.replica.snapshot.SnapshotCopies;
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
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** One production state machine behind blocking calls, without a network or peers. */
public final class OfflineStage implements Agent, AutoCloseable {
  private final SystemEnvironment environment = new SystemEnvironment();
  private final BatchReader output = new BatchReader();
  private final Role role;
  private final StorageSettings settings;
  private final SnapshotStore snapshots;
  private final List<CheckpointId> checkpoints;
  private @Nullable StateMachine machine;
  private @Nullable BatchApplier applier;

  public OfflineStage(Role role, Disk disk, StorageSettings settings) throws IOException {
    this.role = role;
    this.settings = settings;
    snapshots = new SnapshotStore(disk);
    checkpoints = snapshots.listCheckpoints();
  }

  Optional<CheckpointId> findCheckpoint(long index, LongPredicate isInputDigest) {
    return index == 0
        ? Optional.of(CheckpointId.INITIAL)
        : checkpoints.stream()
            .filter(id -> id.index() == index && isInputDigest.test(id.inputDigest()))
            .findFirst();
  }

  /** Replaces the state, after verifying the snapshot's files and its state hash. */
  public void loadCheckpoint(CheckpointId checkpoint) {
    closeMachine();
    try (Worker worker = environment.createWorker("loader", Environment.Priority.BACKGROUND)) {
      new SnapshotLoader(snapshots, worker, this::loadStage, environment.getMetrics())
          .loadSnapshot(
              checkpoint,
              loaded -> {
                machine = loaded.stage().machine();
                applier = new BatchApplier(machine, loaded.position(), ApplyObserver.NONE);
              },
              failure -> {
                throw new UncheckedIOException(failure);
              });
      while (machine == null) {
        environment.runCycle(this);
      }
    }
  }

  /** Returns the output batch, which is valid until the next call. */
  public BatchReader applyBatch(BatchReader input, long inputDigest) throws IOException {
    do {
      environment.runCycle(this);
    } while (!getApplier().tryApplyBatch(input, inputDigest));
    BatchWriter batch = getApplier().getOutput();
    return output.wrap(batch.getBuffer(), 0, batch.getLength());
  }

  /** Stores a snapshot of the current state. */
  public void writeCheckpoint() throws IOException {
    StateMachine current = getMachine();
    AtomicReference<List<StoredFile>> files = new AtomicReference<>();
    current.writeSnapshot(
        files::set,
        failure -> {
          throw new UncheckedIOException(failure);
        });
    while (files.get() == null) {
      environment.runCycle(this);
    }
    SnapshotCopies.writeManifest(
        snapshots, getApplier().getPosition(), current.getStateHash(), files.get());
  }

  public StateMachine getMachine() {
    return Objects.requireNonNull(machine);
  }

  public BatchApplier getApplier() {
    return Objects.requireNonNull(applier);
  }

  @Override
  public int doWork(long nowNs) {
    return machine == null ? 0 : machine.doWork(nowNs);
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
    if (machine != null) {
      machine.close();
      machine = null;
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
