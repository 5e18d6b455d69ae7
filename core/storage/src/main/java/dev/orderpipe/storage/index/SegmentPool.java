package dev.orderpipe.storage.index;

import dev.orderpipe.storage.block.BlockFile;
import dev.orderpipe.storage.block.StoreRuntime;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** The equally sized buffers of the segments in memory, counted against the memory cap. */
final class SegmentPool {
  /** Two buffers for the output of a merge step, and two for flushes. */
  private static final int RESERVED_BUFFERS = 4;

  private static final int MIN_BUFFERS = 2 * RESERVED_BUFFERS;
  private static final int BUFFERS_PER_ALLOCATION = 64;

  private final StoreRuntime runtime;
  private final int bufferBytes;
  private final long maxBufferCount;
  private final ArrayDeque<ByteBuffer> freeBuffers = new ArrayDeque<>();
  private final AtomicLong usedBytes;

  /** A released buffer stays resident, so this is the pool's physical memory. */
  private final AtomicLong peakUsedBytes;

  private int usedBufferCount;

  SegmentPool(StoreRuntime runtime, IndexLayout layout, long memoryCapBytes) {
    this.runtime = runtime;
    bufferBytes = layout.getSegmentCapacityBytes();
    maxBufferCount = Math.max(MIN_BUFFERS, memoryCapBytes / bufferBytes);
    usedBytes = runtime.registerMetric("locator_memory_bytes");
    usedBytes.set(0);
    peakUsedBytes = runtime.registerMetric("locator_resident_bytes");
    peakUsedBytes.set(0);
  }

  /** Returns how many more segments may stay in memory; if negative, that many must be evicted. */
  long getAvailableCount() {
    return maxBufferCount - RESERVED_BUFFERS - usedBufferCount;
  }

  /** Returns whether the reserve is used up too, so that no flush may start. */
  boolean isExhausted() {
    return usedBufferCount >= maxBufferCount;
  }

  ByteBuffer takeBuffer() {
    if (freeBuffers.isEmpty()) {
      ByteBuffer memory =
          runtime.getMemory().allocateHugePages(BUFFERS_PER_ALLOCATION * bufferBytes);
      for (int i = 0; i < BUFFERS_PER_ALLOCATION; i++) {
        freeBuffers.add(memory.slice(i * bufferBytes, bufferBytes).order(ByteOrder.LITTLE_ENDIAN));
      }
    }
    addUsedBuffers(1);
    return freeBuffers.pop();
  }

  /** Takes back the memory of {@code segment}, which no job reads any more. */
  void releaseMemory(Segment segment) {
    ByteBuffer memory = segment.getMemory();
    if (memory != null) {
      // Reusing resident buffers first leaves the others without physical memory.
      freeBuffers.push(memory);
      addUsedBuffers(-1);
    }
  }

  /** Takes back the memory of {@code segments}, and closes their files. */
  void releaseSegments(List<Segment> segments) {
    List<BlockFile> files = new ArrayList<>();
    for (Segment segment : segments) {
      releaseMemory(segment);
      if (segment.hasFile()) {
        files.add(segment.getFile());
      }
    }
    runtime.closeLater(files);
  }

  private void addUsedBuffers(int count) {
    usedBufferCount += count;
    usedBytes.set((long) usedBufferCount * bufferBytes);
    peakUsedBytes.set(Math.max(peakUsedBytes.get(), usedBytes.get()));
  }
}
