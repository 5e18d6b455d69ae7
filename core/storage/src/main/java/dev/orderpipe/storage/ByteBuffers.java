package dev.orderpipe.storage;

import java.nio.ByteBuffer;

/** Operations that {@link ByteBuffer} lacks. */
final class ByteBuffers {
  private ByteBuffers() {}

  /** Copies as many bytes as both buffers have remaining, and advances both positions. */
  static void transferBytes(ByteBuffer source, ByteBuffer target) {
    int sourceLimit = source.limit();
    target.put(source.limit(source.position() + Math.min(source.remaining(), target.remaining())));
    source.limit(sourceLimit);
  }
}
