package dev.orderpipe.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Worker;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.replica.stage.ApplyObserver;
import dev.orderpipe.replica.stage.BatchApplier;
import dev.orderpipe.replica.stage.Stage;
import dev.orderpipe.replica.stage.StateMachine;
import dev.orderpipe.replica.stage.StreamPosition;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.stages.order.OrderStateMachine;
import dev.orderpipe.stages.reply.ReplyStateMachine;
import dev.orderpipe.stages.risk.RiskStateMachine;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StorageSettings;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The three stages behind a {@link StageMigration}, on simulated disks and with small files. */
final class SimulatedPipeline implements Agent {
  private static final StorageSettings SETTINGS = new StorageSettings(5, 6, 1 << 20);
  private static final Duration STEP = Duration.ofMillis(1);
  private static final int MAX_STEP_COUNT = 100_000;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess process = simulation.createProcess("stages");
  private final List<Replica> replicas = new ArrayList<>();

  private final class Replica {
    final FileStore store = new FileStore(simulation.createDisk());
    final Role role;
    StateMachine machine;
    BatchApplier applier;

    Replica(Role role) throws IOException {
      this.role = role;
      load(List.of(), StreamPosition.INITIAL);
    }

    void load(List<StoredFile> snapshot, StreamPosition position) throws IOException {
      StageMigration migration =
          new StageMigration(role, process, store, SETTINGS, _ -> this::loadCurrent);
      machine = migration.preload(List.of()).load(snapshot).machine();
      applier = new BatchApplier(machine, position, ApplyObserver.NONE);
    }

    Stage loadCurrent(List<StoredFile> files) throws IOException {
      return switch (role) {
        case ORDER -> new Stage(OrderStateMachine.load(process, store, SETTINGS, files), null);
        case RISK -> RiskStateMachine.load(process, store, files);
        default -> new Stage(ReplyStateMachine.load(process, store, SETTINGS, files), null);
      };
    }
  }

  SimulatedPipeline() throws IOException {
    for (Role role : Role.STAGES) {
      replicas.add(new Replica(role));
    }
    process.start(this);
  }

  long getNextSequence() {
    return replicas.getFirst().applier.getSequence() + 1;
  }

  /** Returns the outputs of the order, risk and reply stages. */
  List<BatchReader> applyBatch(BatchWriter batch) throws IOException {
    List<BatchReader> outputs = new ArrayList<>();
    BatchWriter input = batch;
    for (Replica replica : replicas) {
      BatchReader reader = readBatch(input);
      waitUntil(() -> replica.applier.tryApplyBatch(reader, /* batchDigest= */ 0));
      input = replica.applier.getOutput();
      outputs.add(readBatch(input));
    }
    return outputs;
  }

  /** Replaces each stage by a copy from its snapshot, and deletes all other files. */
  void reloadFromSnapshots() throws IOException {
    for (Replica replica : replicas) {
      long stateHash = replica.machine.getStateHash();
      CompletableFuture<List<StoredFile>> snapshot = new CompletableFuture<>();
      replica.machine.writeSnapshot(snapshot::complete, snapshot::completeExceptionally);
      waitUntil(snapshot::isDone);
      replica.machine.close();
      process.wakeUp();
      simulation.runFor(Duration.ofSeconds(1));
      replica.store.deleteUnreferenced(snapshot.join());
      replica.load(snapshot.join(), replica.applier.getPosition());
      snapshot.join().forEach(replica.store::unpin);
      assertThat(replica.machine.getStateHash()).isEqualTo(stateHash);
    }
  }

  @Override
  public int doWork(long nowNs) {
    return replicas.stream().mapToInt(replica -> replica.machine.doWork(nowNs)).sum();
  }

  @Override
  public long getNextDeadlineNs() {
    return replicas.stream()
        .mapToLong(replica -> replica.machine.getNextDeadlineNs())
        .min()
        .orElseThrow();
  }

  private void waitUntil(Worker.Task<Boolean> condition) throws IOException {
    for (int stepCount = 0; !condition.call(); stepCount++) {
      assertThat(stepCount).isLessThan(MAX_STEP_COUNT);
      process.wakeUp();
      simulation.runFor(STEP);
    }
  }

  private static BatchReader readBatch(BatchWriter batch) {
    return new BatchReader().wrap(batch.getBuffer(), 0, batch.getLength());
  }
}
