package dev.orderpipe.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Worker;
import dev.orderpipe.simulatedio.SimulatedDisk;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A simulated process with a {@link FileStore}. The test acts as its polling thread. */
public final class SimulatedStoreHost implements Agent {
  private static final Duration STEP = Duration.ofNanos(100_000);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** The {@code writeSnapshot} method of a store. */
  public interface SnapshotWriter {
    void write(
        Worker.Task<StoredFile> ownerFile,
        Consumer<List<StoredFile>> onSuccess,
        Consumer<IOException> onFailure);
  }

  private final Simulation simulation;
  private final SimulatedDisk disk;
  private SimulatedProcess process;
  private FileStore store;

  public SimulatedStoreHost(long seed) throws IOException {
    simulation = new Simulation(seed);
    disk = simulation.createDisk();
    startProcess();
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  public FileStore getStore() {
    return store;
  }

  public long getMetric(String name) {
    return process.getMetrics().getValues().get(name);
  }

  public void restartAfterPowerLoss() throws IOException {
    process.crash();
    disk.losePower();
    startProcess();
  }

  public void runFor(Duration duration) {
    simulation.runFor(duration);
  }

  public void finishBackgroundWork() {
    runFor(TIMEOUT);
  }

  public void waitUntil(Worker.Task<Boolean> condition) throws IOException {
    long deadlineNs = simulation.getNowNs() + TIMEOUT.toNanos();
    while (!condition.call()) {
      assertThat(simulation.getNowNs()).as("simulated time").isLessThan(deadlineNs);
      runFor(STEP);
    }
  }

  public CompletableFuture<List<StoredFile>> startSnapshot(SnapshotWriter writer) {
    CompletableFuture<List<StoredFile>> result = new CompletableFuture<>();
    writer.write(
        () -> writeFile("owner", new byte[] {1}), result::complete, result::completeExceptionally);
    return result;
  }

  /** Waits for {@code snapshot}, unpins it, and deletes the files that nothing else needs. */
  public List<StoredFile> finishSnapshot(CompletableFuture<List<StoredFile>> snapshot)
      throws IOException {
    waitUntil(snapshot::isDone);
    if (snapshot.isCompletedExceptionally()) {
      throw (IOException) snapshot.exceptionNow();
    }
    List<StoredFile> files = snapshot.resultNow();
    files.forEach(store::unpin);
    store.deleteUnreferenced(files);
    return files;
  }

  public List<StoredFile> takeSnapshot(SnapshotWriter writer) throws IOException {
    return finishSnapshot(startSnapshot(writer));
  }

  public StoredFile writeFile(String name, byte[] content) throws IOException {
    try (StoredFileWriter writer = store.createWriter(name)) {
      writer.write(content);
      return writer.finish();
    }
  }

  /** Flips a bit at {@code position} of the content. Negative positions are in the header. */
  public void corruptFile(StoredFile file, long position) throws IOException {
    disk.flipBit(ContentDirectory.getDiskName(file), FileHeader.LENGTH + position);
  }

  public void assertNothingIsPinned() throws IOException {
    finishBackgroundWork();
    store.deleteUnreferenced(List.of());
    assertThat(disk.listFiles()).isEmpty();
  }

  @Override
  public int doWork(long nowNs) {
    return 0;
  }

  @Override
  public long getNextDeadlineNs() {
    return Long.MAX_VALUE;
  }

  private void startProcess() throws IOException {
    process = simulation.createProcess("host");
    process.start(this);
    store = new FileStore(disk);
  }
}
