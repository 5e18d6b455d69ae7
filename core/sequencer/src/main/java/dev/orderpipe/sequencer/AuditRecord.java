package dev.orderpipe.sequencer;

/** What a sequencer tells its audit record, and needs from it. Polling thread only. */
public interface AuditRecord {
  /** Returns the newest checkpoint that this sequencer may report as stored. */
  long getStoredCheckpointIndex();

  /** Reports the trading day that is open after the committed entry at {@code index}. */
  default void onEntry(long index, int tradingDay) {}

  /** Like {@link #onEntry}, for a snapshot that replaces all entries through {@code index}. */
  default void onSnapshot(long index, int tradingDay) {}
}
