package dev.orderpipe.consensus;

/**
 * The state machine of a {@link ReplicatedLog}. {@link #onEntry} receives each committed entry, in
 * order. Every callback may call the log's methods, except {@code doWork}.
 */
public interface LogListener extends EntryHandler {
  /**
   * Replaces the state by the one saved after entry {@code index}; entry {@code index + 1} follows.
   * Called at start-up if the log was trimmed, and when this member lags behind its peers' logs.
   */
  void restoreSnapshot(long index, long digest, byte[] state);

  /** Reports that this member leads. Every entry of its log has been committed and delivered. */
  void onLeadershipGained(long view);

  /** Reports the end of leadership. Uncommitted entries may still be committed by a later view. */
  void onLeadershipLost();
}
