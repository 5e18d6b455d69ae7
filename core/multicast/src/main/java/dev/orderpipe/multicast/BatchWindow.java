package dev.orderpipe.multicast;

import dev.orderpipe.multicast.ChunkAllocator.Chunk;
import dev.orderpipe.protocol.Buffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Copies of batch messages in a sliding range of indexes, bounded in count and in bytes. */
final class BatchWindow {
  private final ChunkAllocator allocator;
  private final @Nullable Chunk[] chunks;
  private final int[] offsets;
  private final int[] lengths;

  /** Invariant: firstIndex - 1 <= lastIndex <= getLimitIndex(), and all batches lie within. */
  private long firstIndex = 1;

  private long lastIndex;

  BatchWindow(ChunkAllocator allocator, int maxBatches) {
    this.allocator = allocator;
    chunks = new Chunk[maxBatches];
    offsets = new int[maxBatches];
    lengths = new int[maxBatches];
  }

  long getFirstIndex() {
    return firstIndex;
  }

  /** Returns the highest index that can be stored without sliding. */
  long getLimitIndex() {
    return firstIndex + chunks.length - 1;
  }

  boolean contains(long index) {
    return index >= firstIndex && index <= lastIndex && chunks[toSlot(index)] != null;
  }

  Buffer getBuffer(long index) {
    return Objects.requireNonNull(chunks[toSlot(index)]).buffer;
  }

  int getOffset(long index) {
    return offsets[toSlot(index)];
  }

  int getLength(long index) {
    return lengths[toSlot(index)];
  }

  /** Stores an absent batch from the first index on, discarding lower ones to free space. */
  void putEvictingOldest(long index, Buffer message, int offset, int length) {
    if (index > getLimitIndex()) {
      slideTo(index - chunks.length + 1);
    }
    while (!tryPut(index, message, offset, length) && firstIndex < index) {
      slideTo(firstIndex + 1);
    }
  }

  /**
   * Stores an absent batch from the first index on, discarding higher ones to free space. Returns
   * false if there is none even then.
   */
  boolean putEvictingNewest(long index, Buffer message, int offset, int length) {
    if (index > getLimitIndex()) {
      return false;
    }
    while (!tryPut(index, message, offset, length)) {
      if (lastIndex <= index) {
        return false;
      }
      remove(lastIndex--);
    }
    return true;
  }

  /** Moves the range in either direction, and discards the batches that fall outside it. */
  void slideTo(long newFirstIndex) {
    for (long index = firstIndex; index < newFirstIndex && index <= lastIndex; index++) {
      remove(index);
    }
    long newLimitIndex = newFirstIndex + chunks.length - 1;
    for (long index = lastIndex; index > newLimitIndex && index >= firstIndex; index--) {
      remove(index);
    }
    firstIndex = newFirstIndex;
    lastIndex = Math.clamp(lastIndex, newFirstIndex - 1, newLimitIndex);
  }

  void clear() {
    removeAfter(firstIndex - 1);
  }

  void removeAfter(long index) {
    while (lastIndex > index) {
      remove(lastIndex--);
    }
  }

  void remove(long index) {
    int slot = toSlot(index);
    Chunk chunk = chunks[slot];
    if (chunk != null) {
      allocator.release(chunk);
      chunks[slot] = null;
    }
  }

  private boolean tryPut(long index, Buffer message, int offset, int length) {
    Chunk chunk = allocator.allocate(length);
    if (chunk == null) {
      return false;
    }
    int slot = toSlot(index);
    chunks[slot] = chunk;
    offsets[slot] = chunk.getUsedBytes() - length;
    lengths[slot] = length;
    chunk.buffer.putBytes(offsets[slot], message, offset, length);
    lastIndex = Math.max(lastIndex, index);
    return true;
  }

  private int toSlot(long index) {
    return (int) (index % chunks.length);
  }
}
