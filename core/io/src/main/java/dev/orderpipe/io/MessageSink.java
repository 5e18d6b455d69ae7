package dev.orderpipe.io;

import java.io.IOException;

/**
 * Sends interim messages ahead of a bulk response. Until the handler returns, any one thread at a
 * time may use it.
 */
public interface MessageSink {
  /**
   * Never blocks. Returns false if the connection is full. The rest of {@code message} is then sent
   * when the handler returns, so the caller must neither change it nor send another.
   */
  boolean sendMessage(BulkMessage message) throws IOException;
}
