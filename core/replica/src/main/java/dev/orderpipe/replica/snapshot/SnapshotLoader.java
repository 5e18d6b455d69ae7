package dev.orderpipe.replica.snapshot;

import dev.orderpipe.io.Metrics;
import dev.orderpipe.io.Worker;
import dev.orderpipe.replica.stage.InsufficientMemoryException;
import dev.orderpipe.replica.stage.Stage;
import dev.orderpipe.replica.stage.StateMachine;
import dev.orderpipe.replica.stage.StreamPosition;
import dev.orderpipe.storage.StoredFile;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates a stage from a snapshot on the local disk. */
public final class SnapshotLoader {

  private static final Logger LOG = LoggerFactory.getLogger(SnapshotLoader.class);

  private final SnapshotStore store;
  private final Worker worker;
  private final Worker loadWorker;
  private final StagePreloader preloader;
  private final AtomicLong corruptSnapshots;

  /** Only {@link #loadWorker} accesses it. */
  private Stage.@Nullable Loader preloaded;

  public SnapshotLoader(
      SnapshotStore store, Worker worker, Stage.Loader stageLoader, Metrics metrics) {
    this(store, worker, worker, _ -> stageLoader, metrics);
  }

  /**
   * {@code worker} finds missing files, which must not wait for a preload on {@code loadWorker}.
   */
  public SnapshotLoader(
      SnapshotStore store,
      Worker worker,
      Worker loadWorker,
      StagePreloader preloader,
      Metrics metrics) {
    this.store = store;
    this.worker = worker;
    this.loadWorker = loadWorker;
    this.preloader = preloader;
    corruptSnapshots = metrics.register("replica_corrupt_snapshots_total");
  }

  /** Shortens the next load, if that is of {@code checkpoint} or of a slightly later one. */
  public void preloadSnapshot(CheckpointId checkpoint) {
    loadWorker.submit(
        () -> preloadFiles(store.readManifest(checkpoint)),
        _ -> {},
        failure -> LOG.warn("Cannot preload {}: {}", checkpoint, failure.toString()));
  }

  /** Calls {@code action} once all preloads so far have ended. */
  public void runAfterPreloads(Runnable action) {
    loadWorker.submit(() -> this, _ -> action.run(), _ -> {});
  }

  /** Loads the state at {@code checkpoint}. One of the callbacks follows. */
  public void loadSnapshot(
      CheckpointId checkpoint, Consumer<LoadedStage> onSuccess, Consumer<IOException> onFailure) {
    if (checkpoint.index() == 0) {
      loadWorker.submit(this::createInitialState, onSuccess, onFailure);
    } else {
      worker.submit(
          () -> readCompleteManifest(checkpoint),
          manifest -> loadManifest(manifest, onSuccess, onFailure),
          onFailure);
    }
  }

  /** Lets the next load use the files that were unreadable, in case the error was temporary. */
  public void retryUnreadableFiles() {
    worker.submit(
        () -> {
          store.getFileStore().retryUnreadableFiles();
          return store;
        },
        _ -> {},
        _ -> {});
  }

  private void loadManifest(
      Manifest manifest, Consumer<LoadedStage> onSuccess, Consumer<IOException> onFailure) {
    loadWorker.submit(
        () -> readState(manifest),
        loaded -> {
          StateMachine machine = loaded.stage().machine();
          if (machine.getStateHash() == manifest.stateHash()) {
            onSuccess.accept(loaded);
          } else {
            machine.close();
            corruptSnapshots.incrementAndGet();
            reportHashMismatch(manifest, onFailure);
          }
        },
        onFailure);
  }

  /** A load checks only part of a file, so it can accept one that has another's content. */
  private void reportHashMismatch(Manifest manifest, Consumer<IOException> onFailure) {
    worker.submit(
        () -> {
          store.deleteCorruptFiles(manifest);
          return new IOException(
              "the state hash of " + manifest.getCheckpoint() + " differs from its manifest");
        },
        onFailure,
        onFailure);
  }

  private LoadedStage createInitialState() throws IOException {
    preloaded = null;
    return new LoadedStage(takeLoader().load(List.of()), StreamPosition.INITIAL, List.of());
  }

  private Stage.Loader preloadFiles(Manifest manifest) throws IOException {
    store.pinFiles(manifest);
    try {
      Stage.Loader loader = preloader.preload(manifest.files());
      preloaded = loader;
      LOG.info("Preloaded {}", manifest.getCheckpoint());
      return loader;
    } finally {
      store.unpinFiles(manifest);
    }
  }

  private Stage.Loader takeLoader() throws IOException {
    Stage.Loader loader = preloaded == null ? preloader.preload(List.of()) : preloaded;
    preloaded = null;
    return loader;
  }

  private Manifest readCompleteManifest(CheckpointId checkpoint) throws IOException {
    Manifest manifest = store.readManifest(checkpoint);
    List<StoredFile> missingFiles = store.findMissingFiles(manifest);
    if (!missingFiles.isEmpty()) {
      throw new FileNotFoundException(
          missingFiles.size() + " files are missing, such as " + missingFiles.getFirst());
    }
    return manifest;
  }

  private LoadedStage readState(Manifest manifest) throws IOException {
    try {
      return new LoadedStage(
          takeLoader().load(manifest.files()), manifest.position(), manifest.files());
    } catch (InsufficientMemoryException e) {
      throw e;
    } catch (IOException e) {
      corruptSnapshots.incrementAndGet();
      store.deleteCorruptFiles(manifest);
      throw e;
    }
  }
}
