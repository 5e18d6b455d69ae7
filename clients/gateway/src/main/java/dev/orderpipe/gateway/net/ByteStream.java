package dev.orderpipe.gateway.net;

import java.io.IOException;
import java.nio.ByteBuffer;

/** A TCP connection, with or without TLS. No method blocks. */
public interface ByteStream {
  /** The free space that {@link #readBytes} needs, which suffices for any TLS record. */
  int MIN_READ_BYTES = 20 << 10;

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

  /** Tells the peer that nothing follows, if the protocol has a message for that. */
  default void finishOutput() throws IOException {}
}
