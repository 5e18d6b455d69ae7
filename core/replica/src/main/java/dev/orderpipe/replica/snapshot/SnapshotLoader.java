package dev.orderpipe.replica.snapshot;

import dev.orderpipe.io.Metrics;
import dev.orderpipe.io.Worker;
import dev.orderpipe.replica.stage.Stage;
import dev.orderpipe.replica.stage.StateMachine;
import dev.orderpipe.replica.stage.StreamPosition;
import dev.orderpipe.storage.StoredFile;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Creates a stage from a snapshot on the local disk, on the snapshot worker. */
public final class SnapshotLoader {

  private record Result(LoadedStage loaded, long expectedStateHash) {}

  private final SnapshotStore store;
  private final Worker worker;
  private final Stage.Loader stageLoader;
  private final AtomicLong corruptSnapshots;

  public SnapshotLoader(
      SnapshotStore store, Worker worker, Stage.Loader stageLoader, Metrics metrics) {
    this.store = store;
    this.worker = worker;
    this.stageLoader = stageLoader;
    corruptSnapshots = metrics.register("replica_corrupt_snapshots_total");
  }

  /** Loads the state at {@code checkpoint}. One of the callbacks follows. */
  public void loadSnapshot(
      CheckpointId checkpoint, Consumer<LoadedStage> onSuccess, Consumer<IOException> onFailure) {
    worker.submit(
        () ->
            checkpoint.index() == 0
                ? createInitialState()
                : readState(store.readManifest(checkpoint)),
        result -> {
          StateMachine machine = result.loaded().stage().machine();
          if (machine.getStateHash() == result.expectedStateHash()) {
            onSuccess.accept(result.loaded());
          } else {
            machine.close();
            corruptSnapshots.incrementAndGet();
            reportHashMismatch(checkpoint, onFailure);
          }
        },
        onFailure);
  }

  /** A load checks only part of a file, so it can accept one that has another's content. */
  private void reportHashMismatch(CheckpointId checkpoint, Consumer<IOException> onFailure) {
    worker.submit(
        () -> {
          store.deleteCorruptFiles(store.readManifest(checkpoint));
          return new IOException("the state hash of " + checkpoint + " differs from its manifest");
        },
        onFailure,
        onFailure);
  }

  private Result createInitialState() throws IOException {
    Stage stage = stageLoader.load(List.of());
    return new Result(
        new LoadedStage(stage, StreamPosition.INITIAL, List.of()), stage.machine().getStateHash());
  }

  private Result readState(Manifest manifest) throws IOException {
    List<StoredFile> missingFiles = store.findMissingFiles(manifest);
    if (!missingFiles.isEmpty()) {
      throw new FileNotFoundException(
          missingFiles.size() + " files are missing, such as " + missingFiles.getFirst());
    }
    try {
      Stage stage = stageLoader.load(manifest.files());
      return new Result(
          new LoadedStage(stage, manifest.position(), manifest.files()), manifest.stateHash());
    } catch (IOException e) {
      corruptSnapshots.incrementAndGet();
      store.deleteCorruptFiles(manifest);
      throw e;
    }
  }
}
