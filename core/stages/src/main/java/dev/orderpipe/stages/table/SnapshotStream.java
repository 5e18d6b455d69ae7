package dev.orderpipe.stages.table;

import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Worker;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.StoredFileWriter;
import java.io.IOException;
import java.nio.LongBuffer;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes one file of longs after another from the polling thread, through pooled chunks that a
 * worker drains. It never blocks, so a slow disk makes the pool grow, up to the length of one file.
 */
final class SnapshotStream implements AutoCloseable {
  private static final int PREFERRED_QUEUED_CHUNKS = 4;

  private final FileStore store;
  private final Worker worker;
  private final String fileName;
  private final ArrayDeque<Chunk> freeChunks = new ArrayDeque<>();
  private @Nullable Chunk currentChunk;
  private int queuedChunkCount;

  // Only worker jobs use these three fields.
  private final PackedLongs packer = new PackedLongs();
  private @Nullable StoredFileWriter writer;
  private @Nullable IOException writeFailure;

  SnapshotStream(Environment environment, FileStore store, String fileName) {
    this.store = store;
    this.worker = environment.createWorker(fileName, Environment.Priority.BACKGROUND);
    this.fileName = fileName;
  }

  /** Returns whether the worker keeps up. Output that can wait should wait until it does. */
  boolean hasCapacity() {
    return queuedChunkCount < PREFERRED_QUEUED_CHUNKS;
  }

  /**
   * Appends the first {@code count} elements of {@code values}, which must fit a chunk and stay in
   * one block.
   */
  void writeLongs(long[] values, int count) {
    if (currentChunk != null && currentChunk.values.remaining() < count) {
      submitChunk();
    }
    if (currentChunk == null) {
      currentChunk = freeChunks.isEmpty() ? new Chunk() : freeChunks.pop();
    }
    currentChunk.values.put(values, 0, count);
  }

  /** Ends the current file. On success it is durable, and pinned once for the caller. */
  void finish(Consumer<StoredFile> onSuccess, Consumer<IOException> onFailure) {
    submitChunk();
    worker.submit(this::finishFile, onSuccess, onFailure);
  }

  /** Discards the current file. */
  void abort(IOException cause, Consumer<IOException> onFailure) {
    submitChunk();
    worker.submit(
        () -> {
          writeFailure = cause;
          return finishFile();
        },
        store::unpin,
        onFailure);
  }

  @Override
  public void close() {
    worker.close();
  }

  private void submitChunk() {
    if (currentChunk != null) {
      queuedChunkCount++;
      worker.submit(currentChunk);
      currentChunk = null;
    }
  }

  private StoredFileWriter getWriter() throws IOException {
    if (writer == null) {
      writer = store.createWriter(fileName);
      writer.writeLong(PackedLongs.FILE_MARKER);
    }
    return writer;
  }

  private StoredFile finishFile() throws IOException {
    try (StoredFileWriter fileWriter = getWriter()) {
      if (writeFailure != null) {
        throw writeFailure;
      }
      return fileWriter.finish();
    } finally {
      writer = null;
      writeFailure = null;
    }
  }

  private final class Chunk implements Worker.Job {
    final LongBuffer values = LongBuffer.allocate(PackedLongs.MAX_BLOCK_VALUES);

    @Override
    public void run() {
      try {
        if (writeFailure == null) {
          packer.writeBlock(values.array(), values.position(), getWriter());
        }
      } catch (IOException e) {
        writeFailure = e;
      }
    }

    @Override
    public void complete(@Nullable IOException failure) {
      values.clear();
      freeChunks.push(this);
      queuedChunkCount--;
    }
  }
}
