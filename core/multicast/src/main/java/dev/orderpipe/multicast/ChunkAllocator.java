package dev.orderpipe.multicast;

import dev.orderpipe.protocol.Buffer;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Allocates byte ranges from a bounded number of reference-counted chunks, created on demand. */
final class ChunkAllocator {
  /** Small enough for the small-object pages of ZGC. */
  private static final int MAX_CHUNK_BYTES = 128 << 10;

  private static final int SPARE_CHUNK_COUNT = 6;
  private static final int MIN_CHUNK_COUNT = 8;

  /** Further free chunks are left to the garbage collector, so a backlog's memory is returned. */
  private static final int MAX_FREE_CHUNKS = 16;

  static final class Chunk {
    final Buffer buffer;
    private int usedBytes;
    private int referenceCount;

    private Chunk(int capacity) {
      buffer = new Buffer(capacity);
    }

    /** Returns the offset behind the last allocated range. */
    int getUsedBytes() {
      return usedBytes;
    }
  }

  private final ArrayDeque<Chunk> freeChunks = new ArrayDeque<>();
  private final int chunkBytes;
  private long maxChunkCount;
  private int referencedChunkCount;

  /** The chunk being filled. Invariant: if present, it is referenced. */
  private @Nullable Chunk current;

  ChunkAllocator(long capacityBytes) {
    chunkBytes = Math.clamp(capacityBytes / MIN_CHUNK_COUNT, 1, MAX_CHUNK_BYTES);
    maxChunkCount = capacityBytes / chunkBytes;
  }

  void growCapacity(long capacityBytes) {
    maxChunkCount = Math.max(maxChunkCount, capacityBytes / chunkBytes);
  }

  /** Returns the chunk whose last {@code length} used bytes are the range, or null if full. */
  @Nullable Chunk allocate(int length) {
    if (current == null || current.usedBytes + length > current.buffer.capacity()) {
      if (referencedChunkCount == maxChunkCount) {
        return null;
      }
      referencedChunkCount++;
      current = takeChunk(length);
    }
    current.usedBytes += length;
    current.referenceCount++;
    return current;
  }

  void release(Chunk chunk) {
    if (--chunk.referenceCount > 0) {
      return;
    }
    referencedChunkCount--;
    chunk.usedBytes = 0;
    if (chunk.equals(current)) {
      current = null;
    }
    addFreeChunk(chunk);
  }

  long getReferencedBytes() {
    return (long) referencedChunkCount * chunkBytes;
  }

  boolean needsSpareChunk() {
    return freeChunks.size() < Math.min(SPARE_CHUNK_COUNT, maxChunkCount - referencedChunkCount);
  }

  /** Thread-safe. */
  Chunk createChunk() {
    return new Chunk(chunkBytes);
  }

  void addFreeChunk(Chunk chunk) {
    if (freeChunks.size() < MAX_FREE_CHUNKS) {
      freeChunks.push(chunk);
    }
  }

  private Chunk takeChunk(int minimumBytes) {
    Chunk chunk = freeChunks.poll();
    return chunk != null && chunk.buffer.capacity() >= minimumBytes
        ? chunk
        : new Chunk(Math.max(chunkBytes, minimumBytes));
  }
}
