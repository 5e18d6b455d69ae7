package dev.orderpipe.consensus;

/** Receives the result of {@link ReplicatedLog#readCommitted} on the polling thread. */
public interface ReadHandler extends EntryHandler {
  /**
   * Ends the read; the next one may start from this call. {@code nextIndex} follows the last entry
   * read. It equals the requested index if no reachable member could supply that entry.
   */
  void onReadEnd(long nextIndex);
}
