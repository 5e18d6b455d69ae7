package dev.orderpipe.replica.snapshot;

import static java.util.Objects.requireNonNull;

import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.Worker;
import dev.orderpipe.replica.snapshot.FileCopy.Chunk;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Fetches one chunk at a time from one donor, and writes it, on its own worker. */
final class DonorStream implements AutoCloseable {
  enum State {
    /** It does not know yet which files the donor has. */
    STARTING,
    IDLE,
    /** Its worker fetches or writes a chunk. */
    COPYING,
    /** It holds a chunk whose predecessors are not all written. */
    FETCHED
  }

  private final BulkMessage content = new BulkMessage();
  private final SnapshotClient client;
  private final Worker worker;
  private final AtomicLong fetchedBytes;

  /** Replicas can hold the same state in partly different files. */
  private Set<StoredFile> offeredFiles = Set.of();

  private State state = State.STARTING;
  private @Nullable Chunk lastChunk;
  private @Nullable IOException failure;

  /** Takes ownership of {@code worker}. */
  DonorStream(SnapshotClient client, Worker worker, AtomicLong fetchedBytes) {
    this.client = client;
    this.worker = worker;
    this.fetchedBytes = fetchedBytes;
  }

  /** A donor that does not answer offers no files. */
  void start(Manifest manifest) {
    worker.submit(
        () -> client.findFiles(manifest),
        files -> {
          state = State.IDLE;
          offeredFiles = files;
        },
        _ -> state = State.IDLE);
  }

  State getState() {
    return state;
  }

  @Nullable IOException getFailure() {
    return failure;
  }

  /** Prefers a file of its own, because the streams of one file wait for each other. */
  @Nullable FileCopy selectFile(List<FileCopy> copies) {
    if (lastChunk != null && lastChunk.copy().hasUnclaimedChunk()) {
      return lastChunk.copy();
    }
    FileCopy shared = null;
    for (FileCopy copy : copies) {
      if (copy.hasUnclaimedChunk() && offeredFiles.contains(copy.getFile())) {
        if (!copy.isStarted()) {
          return copy;
        }
        shared = copy;
      }
    }
    return shared;
  }

  void fetchChunk(Chunk chunk) {
    lastChunk = chunk;
    state = State.COPYING;
    worker.submit(
        () -> {
          client.fetchChunk(chunk.copy().getFile(), chunk.position(), chunk.length(), content);
          return chunk.length();
        },
        length -> {
          state = State.FETCHED;
          fetchedBytes.addAndGet(length);
        },
        this::onFailure);
  }

  void writeChunkIfNext() {
    if (state != State.FETCHED) {
      return;
    }
    Chunk chunk = requireNonNull(lastChunk);
    if (chunk.copy().isNextToWrite(chunk)) {
      state = State.COPYING;
      worker.submit(
          () -> chunk.copy().writeChunk(chunk, content, client),
          fileComplete -> {
            state = State.IDLE;
            chunk.copy().recordWrite(chunk, fileComplete);
          },
          this::onFailure);
    }
  }

  @Override
  public void close() {
    worker.close();
  }

  private void onFailure(IOException cause) {
    state = State.IDLE;
    failure = cause;
  }
}
