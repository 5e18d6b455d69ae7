package dev.orderpipe.gateway.net;

import java.nio.ByteBuffer;

/** Bytes that wait for their consumer. The producer bounds the size. */
final class ByteQueue {
  /** An empty queue keeps no larger array, so idle connections are small. */
  private static final int MAX_IDLE_CAPACITY = 16 << 10;

  private static final int MIN_CAPACITY = 512;
  private static final byte[] NO_BYTES = {};

  /** The content is {@code size} bytes from {@code start}. */
  private byte[] bytes = NO_BYTES;

  private int start;
  private int size;

  int getSize() {
    return size;
  }

  void appendBytes(ByteBuffer source) {
    int oldSize = size;
    int newSize = oldSize + source.remaining();
    if (start + newSize > bytes.length) {
      byte[] target =
          newSize <= bytes.length ? bytes : new byte[Math.max(MIN_CAPACITY, newSize * 3 / 2)];
      System.arraycopy(bytes, start, target, 0, oldSize);
      bytes = target;
      start = 0;
    }
    source.get(bytes, start + oldSize, source.remaining());
    size = newSize;
  }

  /** Copies the first bytes into {@code target}, as many as fit, and does not remove them. */
  void peekBytes(ByteBuffer target) {
    target.put(bytes, start, Math.min(size, target.remaining()));
  }

  void removeBytes(int byteCount) {
    int newSize = size - byteCount;
    start = newSize == 0 ? 0 : start + byteCount;
    if (newSize == 0 && bytes.length > MAX_IDLE_CAPACITY) {
      bytes = NO_BYTES;
    }
    size = newSize;
  }
}
