package dev.orderpipe.protocol.transport;

import dev.orderpipe.protocol.Buffer;

/** Consumes authenticated messages. */
public interface MessageHandler {
  /** {@code sender} and {@code buffer} are reused, so they are valid only during the call. */
  void onMessage(Sender sender, MessageType type, Buffer buffer, int offset, int length);
}
