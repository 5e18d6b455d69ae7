package dev.orderpipe.io;

import java.io.Closeable;
import java.io.IOException;

/** The messages that answer one bulk request: any interim ones, and then the response. */
public interface MessageSource extends Closeable {
  /** Replaces the content of {@code target}, and returns whether more messages follow. Blocking. */
  boolean readMessage(BulkMessage target) throws IOException;

  /** Returns whether the next message has begun to arrive. */
  default boolean isReadable() throws IOException {
    return false;
  }

  /** Discards the unread messages. It is not needed after the response or a failure. */
  @Override
  default void close() throws IOException {}
}
