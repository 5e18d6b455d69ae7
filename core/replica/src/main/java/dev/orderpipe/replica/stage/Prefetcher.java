package dev.orderpipe.replica.stage;

import dev.orderpipe.protocol.transport.MessageHandler;

/**
 * Reads a stage's files into the page cache for requests that are not stamped yet. It changes no
 * state, and runs only while its replica is caught up.
 */
public interface Prefetcher extends MessageHandler {
  Prefetcher NONE = (_, _, _, _, _) -> {};

  /** Returns the amount of work done. Only messages and completed reads create work. */
  default int doWork(long nowNs) {
    return 0;
  }
}
