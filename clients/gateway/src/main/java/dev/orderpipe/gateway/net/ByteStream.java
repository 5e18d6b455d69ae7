package dev.orderpipe.gateway.net;

import java.io.IOException;
import java.nio.ByteBuffer;

/** A TCP connection, with or without TLS. No method blocks. */
interface ByteStream {
  /** Returns the free space that {@link #readBytes} needs. */
  int getReadSize();

  /**
   * Returns whether another call may find more bytes although the socket is not readable.
   *
   * @throws java.io.EOFException if the peer has closed the connection
   */
  boolean readBytes(ByteBuffer target) throws IOException;

  /** Returns false if the caller must call again when the socket is writable. */
  boolean writeBytes(ByteBuffer source) throws IOException;

  /** Returns whether another thread works for the stream, which must not be used meanwhile. */
  default boolean isBusy() {
    return false;
  }

  /** Tells the peer that nothing follows, if there is a message for that. Returns as writeBytes. */
  default boolean finishOutput() throws IOException {
    return true;
  }
}
