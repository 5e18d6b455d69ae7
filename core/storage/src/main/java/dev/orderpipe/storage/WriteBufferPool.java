package dev.orderpipe.storage;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Recycles the buffers of {@link StoredFileWriter}s. Thread-safe. */
final class WriteBufferPool {
  /** At most as many as files were written at once. */
  private final Queue<byte[]> freeBuffers = new ConcurrentLinkedQueue<>();

  byte[] takeBuffer() {
    byte[] buffer = freeBuffers.poll();
    return buffer == null ? new byte[PartialFile.CHUNK_BYTES] : buffer;
  }

  void releaseBuffer(byte[] buffer) {
    freeBuffers.add(buffer);
  }
}
