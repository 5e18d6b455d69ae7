package dev.orderpipe.consensus;

import dev.orderpipe.protocol.Buffer;

/** Consumes log entries in index order. */
public interface EntryHandler {
  /**
   * Consumes one entry, whose payload is valid only during the call.
   *
   * @param view the view that stamped the entry
   * @param digest {@code BatchDigest.chain(previous digest, index, 0, view, payload)}
   */
  void onEntry(long index, long view, long digest, Buffer payload, int offset, int length);
}
