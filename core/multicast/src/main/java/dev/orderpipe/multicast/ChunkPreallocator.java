package dev.orderpipe.multicast;

import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Worker;
import dev.orderpipe.multicast.ChunkAllocator.Chunk;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Creates the chunks of a growing ring ahead of need, on a worker. In a virtual machine the page
 * faults of one new chunk can take more than half a millisecond.
 */
final class ChunkPreallocator implements Worker.Job {
  private final ChunkAllocator allocator;
  private final Worker worker;
  private @Nullable Chunk chunk;
  private boolean isSubmitted;

  ChunkPreallocator(Environment environment, ChunkAllocator allocator) {
    this.allocator = allocator;
    worker = environment.createWorker("ring-allocator", Environment.Priority.BACKGROUND);
  }

  void replenishChunks() {
    if (!isSubmitted && allocator.needsSpareChunk()) {
      isSubmitted = true;
      worker.submit(this);
    }
  }

  void close() {
    worker.close();
  }

  @Override
  public void run() {
    chunk = allocator.createChunk();
  }

  @Override
  public void complete(@Nullable IOException failure) {
    isSubmitted = false;
    allocator.addFreeChunk(Objects.requireNonNull(chunk));
  }
}
