package dev.orderpipe.storage;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Recycles the buffers of file streams. Thread-safe. */
final class BufferPool {
  /** At most as many as files were open at once. */
  private final Queue<byte[]> freeBuffers = new ConcurrentLinkedQueue<>();

  private final int bufferBytes;

  BufferPool(int bufferBytes) {
    this.bufferBytes = bufferBytes;
  }

  byte[] takeBuffer() {
    byte[] buffer = freeBuffers.poll();
    return buffer == null ? new byte[bufferBytes] : buffer;
  }

  void releaseBuffer(byte[] buffer) {
    freeBuffers.add(buffer);
  }
}
