package dev.orderpipe.gateway.net;

import java.io.IOException;
import java.nio.ByteBuffer;

/** The bytes that a connection has yet to send. Its owner bounds the size. */
public final class OutputBuffer {
  private static final int INITIAL_CAPACITY = 32 << 10;

  /** NIO copies all offered bytes before the system call, however few the socket takes. */
  private static final int MAX_WRITE_BYTES = 64 << 10;

  /** The unsent bytes lie between {@link #start} and the position. */
  private ByteBuffer bytes = ByteBuffer.allocate(INITIAL_CAPACITY);

  private int start;

  public int getSize() {
    return bytes.position() - start;
  }

  public void appendBytes(ByteBuffer source) {
    if (bytes.remaining() < source.remaining()) {
      int capacity = Math.max(INITIAL_CAPACITY, 2 * (getSize() + source.remaining()));
      bytes = ByteBuffer.allocate(capacity).put(bytes.flip().position(start));
      start = 0;
    }
    bytes.put(source);
  }

  /** Writes as much as {@code stream} takes, and returns whether that was everything. */
  public boolean writeTo(ByteStream stream) throws IOException {
    int end = bytes.position();
    boolean isWritten;
    do {
      isWritten =
          stream.writeBytes(bytes.limit(Math.min(end, start + MAX_WRITE_BYTES)).position(start));
      start = bytes.position();
    } while (isWritten && start < end);
    bytes.clear();
    if (start < end) {
      bytes.position(end);
    } else {
      start = 0;
    }
    return isWritten;
  }
}
