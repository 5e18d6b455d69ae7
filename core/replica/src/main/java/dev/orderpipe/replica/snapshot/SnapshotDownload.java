package dev.orderpipe.replica.snapshot;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Worker;
import dev.orderpipe.replica.snapshot.DonorStream.State;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Copies one snapshot through several streams, at a limited rate. It skips the files that the store
 * has, which include those that a failed download completed. The manifest is written last.
 */
final class SnapshotDownload implements Agent {
  private record Plan(Manifest manifest, Runnable onSuccess, Consumer<IOException> onFailure) {}

  private final List<FileCopy> copies = new ArrayList<>();
  private final SnapshotStore store;
  private final Worker worker;
  private final List<DonorStream> streams;
  private final RecoveryThrottle throttle;

  /** Present while the streams copy. Its files are pinned. */
  private @Nullable Plan plan;

  private @Nullable IOException failure;
  private boolean hasCopiedFile;

  private boolean throttled;
  private boolean stopping;

  /** Takes ownership of {@code streams}. */
  SnapshotDownload(
      SnapshotStore store, Worker worker, List<DonorStream> streams, RecoveryThrottle throttle) {
    this.store = store;
    this.worker = worker;
    this.streams = new ArrayList<>(streams);
    this.throttle = throttle;
  }

  /** Starts to copy the snapshot that {@code manifestSource} describes. */
  void start(
      Worker.Task<Manifest> manifestSource,
      Retention retention,
      Runnable onSuccess,
      Consumer<IOException> onFailure) {
    worker.submit(
        () -> prepareCopies(manifestSource.call(), retention),
        manifest -> {
          plan = new Plan(manifest, onSuccess, onFailure);
          streams.forEach(stream -> stream.start(manifest));
        },
        cause -> {
          streams.forEach(DonorStream::close);
          onFailure.accept(cause);
        });
  }

  /** Makes it fail once the files in progress are complete, unless those are the last. */
  void requestStop() {
    stopping = true;
  }

  boolean hasCopiedFile() {
    return hasCopiedFile;
  }

  @Override
  public int doWork(long nowNs) {
    throttled = false;
    Plan current = plan;
    if (current == null) {
      return 0;
    }
    hasCopiedFile |= copies.removeIf(FileCopy::isComplete);
    for (DonorStream stream : streams) {
      failure = failure == null ? stream.getFailure() : failure;
    }
    if (failure == null && !copies.isEmpty()) {
      advanceStreams(nowNs);
      if (throttled || isAnyStream(State.STARTING)) {
        return 0;
      }
    }
    if (!isAnyStream(State.COPYING)) {
      plan = null;
      streams.forEach(DonorStream::close);
      worker.submit(
          () -> finishSnapshot(current.manifest()),
          _ -> current.onSuccess().run(),
          current.onFailure());
    }
    return 0;
  }

  @Override
  public long getNextDeadlineNs() {
    return throttled ? throttle.getNextChunkNs() : Long.MAX_VALUE;
  }

  /** A stream that starts a chunk moves to the end, so that all share the rate limit. */
  private void advanceStreams(long nowNs) {
    List<FileCopy> candidates =
        stopping ? copies.stream().filter(FileCopy::isStarted).toList() : copies;
    for (DonorStream stream : List.copyOf(streams)) {
      stream.writeChunkIfNext();
      FileCopy copy = stream.getState() == State.IDLE ? stream.selectFile(candidates) : null;
      if (copy == null) {
        continue;
      }
      int maxBytes = throttle.admitChunk(nowNs);
      throttled |= maxBytes == 0;
      if (maxBytes > 0) {
        FileCopy.Chunk chunk = copy.claimChunk(maxBytes);
        stream.fetchChunk(chunk);
        throttle.recordChunk(chunk.length(), nowNs);
        streams.remove(stream);
        streams.add(stream);
      }
    }
  }

  private boolean isAnyStream(State state) {
    return streams.stream().anyMatch(stream -> stream.getState() == state);
  }

  /** Frees disk space only now, because the manifest tells which of the old files are reusable. */
  private Manifest prepareCopies(Manifest manifest, Retention retention) throws IOException {
    store.pinFiles(manifest);
    try {
      if (store.hasDamagedSnapshot()) {
        store.deleteCorruptFiles(manifest);
      }
      store.deleteObsolete(retention);
      store
          .findMissingFiles(manifest)
          .forEach(file -> copies.add(new FileCopy(store.getFileStore(), file)));
    } catch (IOException e) {
      store.unpinFiles(manifest);
      throw e;
    }
    return manifest;
  }

  private CheckpointId finishSnapshot(Manifest manifest) throws IOException {
    if (copies.isEmpty()) {
      return store.commitSnapshot(manifest);
    }
    store.unpinFiles(manifest);
    for (FileCopy copy : copies) {
      copy.close();
    }
    throw failure == null
        ? new IOException("no donor offers " + copies.getFirst().getFile())
        : failure;
  }
}
