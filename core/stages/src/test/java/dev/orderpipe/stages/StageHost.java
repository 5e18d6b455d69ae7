package dev.orderpipe.stages;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Worker;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.replica.stage.ApplyObserver;
import dev.orderpipe.replica.stage.BatchApplier;
import dev.orderpipe.replica.stage.StateMachine;
import dev.orderpipe.replica.stage.StreamPosition;
import dev.orderpipe.simulatedio.SimulatedDisk;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs one state machine on a simulated process and disk. */
public final class StageHost implements Agent, AutoCloseable {
  private static final Duration STEP = Duration.ofNanos(200_000);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** Loads a state machine from the files of a snapshot. */
  public interface Loader {
    StateMachine load(Environment environment, FileStore store, List<StoredFile> files)
        throws IOException;
  }

  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess process = simulation.createProcess("stage");
  private final SimulatedDisk disk = simulation.createDisk();
  private final FileStore store = new FileStore(disk);
  private final Loader loader;
  private StateMachine machine;
  private BatchApplier applier;
  private long timestampMicros;

  public StageHost(Loader loader) throws IOException {
    this.loader = loader;
    loadMachine(List.of(), new StreamPosition(0, 0, 0, 0, 0));
    process.start(this);
  }

  /** Applies {@code records} as the next batch, and returns the output. */
  public BatchReader applyRecords(List<LoggedRecord> records) throws IOException {
    return applyBatch(createBatch(applier.getSequence() + 1, records));
  }

  /** Sets the timestamp of the later batches of {@link #applyRecords}. */
  public void setTimestampMicros(long timestampMicros) {
    this.timestampMicros = timestampMicros;
  }

  public StateMachine getMachine() {
    return machine;
  }

  /** Offers {@code records} as a later batch, and lets the workers run. */
  public void planAhead(long firstSequence, List<LoggedRecord> records) {
    machine.planAhead(createBatch(firstSequence, records));
    simulation.runFor(TIMEOUT);
  }

  /** Hints at {@code records} as a later batch. */
  public void prefetchBatch(long firstSequence, List<LoggedRecord> records) {
    machine.prefetchBatch(createBatch(firstSequence, records));
  }

  private BatchReader createBatch(long firstSequence, List<LoggedRecord> records) {
    int maxRunBytes = BatchLayout.RUN_HEADER_BYTES + BatchLayout.MAX_RECORD_BYTES;
    BatchWriter batch = new BatchWriter(BatchLayout.HEADER_BYTES + records.size() * maxRunBytes);
    batch.beginBatch(firstSequence, timestampMicros);
    for (LoggedRecord record : records) {
      batch.beginRun(record.sessionId(), 0, 0);
      batch.appendRecord(record.type(), record.body(), 0, record.length());
    }
    return createReader(batch);
  }

  public BatchReader applyBatch(BatchReader input) throws IOException {
    waitUntil(() -> applier.tryApplyBatch(input, 0));
    return createReader(applier.getOutput());
  }

  /** Replaces the state machine by one that is loaded from its snapshot. */
  public void reloadFromSnapshot() throws IOException {
    long stateHash = machine.getStateHash();
    CompletableFuture<List<StoredFile>> snapshot = new CompletableFuture<>();
    machine.writeSnapshot(snapshot::complete, snapshot::completeExceptionally);
    waitUntil(snapshot::isDone);
    machine.close();
    loadMachine(snapshot.join(), applier.getPosition());
    assertEquals(stateHash, machine.getStateHash());
  }

  public long getStateHash() {
    return machine.getStateHash();
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  public long getMetric(String name) {
    // A stage may publish its gauges only in a cycle without a batch.
    machine.doWork(simulation.getNowNs());
    machine.doWork(simulation.getNowNs());
    return process.getMetrics().register(name).get();
  }

  /** Returns the hash chain of the state after every record. */
  public long getStageDigest() {
    return applier.getStageDigest();
  }

  @Override
  public int doWork(long nowNs) {
    return machine.doWork(nowNs);
  }

  @Override
  public long getNextDeadlineNs() {
    return machine.getNextDeadlineNs();
  }

  @Override
  public void close() {
    machine.close();
    simulation.runFor(TIMEOUT);
  }

  private void loadMachine(List<StoredFile> files, StreamPosition position) throws IOException {
    machine = loader.load(process, store, files);
    applier = new BatchApplier(machine, position, ApplyObserver.NONE);
  }

  public void waitUntil(Worker.Task<Boolean> condition) throws IOException {
    long deadlineNs = simulation.getNowNs() + TIMEOUT.toNanos();
    while (!condition.call()) {
      assertTrue(simulation.getNowNs() < deadlineNs, "timeout in simulated time");
      process.wakeUp();
      simulation.runFor(STEP);
    }
  }

  private static BatchReader createReader(BatchWriter batch) {
    return new BatchReader().wrap(batch.getBuffer(), 0, batch.getLength());
  }
}
