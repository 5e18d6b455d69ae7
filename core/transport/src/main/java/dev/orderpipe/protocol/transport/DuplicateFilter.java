package dev.orderpipe.protocol.transport;

import dev.orderpipe.protocol.Buffer;

/**
 * Recognizes the late copies of a message, which the transport then need not authenticate or
 * decompress.
 */
public interface DuplicateFilter {
  /** A filter may get only this many leading bytes of a longer body. */
  int HEADER_BYTES = 40;

  /** The bytes are not authenticated, so this method must not change any state. */
  boolean isDuplicate(MessageType type, Buffer buffer, int offset, int length);
}
