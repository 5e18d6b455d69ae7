package dev.orderpipe.protocol.transport;

import dev.orderpipe.protocol.Buffer;

/** Collects messages for one destination, which leave at the latest in {@link Transport#flush}. */
public interface Outbox {
  /**
   * Appends a message and returns the offset of its body in {@link #getBuffer}. The caller writes
   * all {@code length} bytes before its next call to the transport. If the message does not fit the
   * current packet, that packet is sent first.
   *
   * @param length at most {@link Transport#getMaxMessageLength}, or between nodes {@link
   *     Transport#getMaxNodeMessageLength}
   */
  int claim(MessageType type, int length);

  /** Shortens the body of the last claimed message to {@code length}. */
  void truncate(int length);

  /**
   * Ends the current packet unless it fits one datagram together with a message of {@code length}.
   * A packet is lost with any of its datagrams, so repairs keep their packets as small as they can.
   */
  void avoidFragmentation(int length);

  /** Ends the current packet, so that the next message starts another. */
  void flush();

  /** Returns the largest body that fits the current packet; negative if none does. */
  int getRemainingLength();

  /** Returns the same buffer on every call. */
  Buffer getBuffer();

  /** Appends a message whose body is already encoded. */
  default void append(MessageType type, Buffer body, int offset, int length) {
    getBuffer().putBytes(claim(type, length), body, offset, length);
  }
}
