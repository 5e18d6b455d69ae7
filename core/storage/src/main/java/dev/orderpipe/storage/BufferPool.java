package dev.orderpipe.storage;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Recycles the buffers of file streams. Thread-safe. */
final class BufferPool {
  private static final int MAX_FREE_BYTES = 1 << 20;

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
    if (buffer.length == bufferBytes && freeBuffers.size() < MAX_FREE_BYTES / bufferBytes) {
      freeBuffers.add(buffer);
    }
  }
}
