package dev.orderpipe.io.system.disk;

import dev.orderpipe.io.Disk;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * A pool of native buffers, aligned for direct I/O. It grows to the number of concurrent reads and
 * writes, which is far below the number of threads. It has no lock, because a latency-critical
 * thread must not wait for a worker in the idle class.
 */
final class TransferBuffers {
  static final int CAPACITY_BYTES = 1 << 20;

  /** The collector frees any further buffer. */
  private static final int MAX_FREE_COUNT = 64;

  private static final AtomicReferenceArray<@Nullable ByteBuffer> FREE_BUFFERS =
      new AtomicReferenceArray<>(MAX_FREE_COUNT);

  private TransferBuffers() {}

  static ByteBuffer acquireBuffer() {
    for (int i = 0; i < MAX_FREE_COUNT; i++) {
      ByteBuffer buffer = FREE_BUFFERS.get(i);
      if (buffer != null && FREE_BUFFERS.compareAndSet(i, buffer, null)) {
        return buffer;
      }
    }
    return ByteBuffer.allocateDirect(CAPACITY_BYTES + Disk.BLOCK_SIZE)
        .alignedSlice(Disk.BLOCK_SIZE);
  }

  static void releaseBuffer(ByteBuffer buffer) {
    for (int i = 0; i < MAX_FREE_COUNT; i++) {
      if (FREE_BUFFERS.compareAndSet(i, null, buffer)) {
        return;
      }
    }
  }
}
