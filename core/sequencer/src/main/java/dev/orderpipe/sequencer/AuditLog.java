package dev.orderpipe.sequencer;

/** What a sequencer tells its audit record, and needs from it. Polling thread only. */
public interface AuditLog {
  /** Returns the newest checkpoint that this sequencer may report as stored. */
  long getStoredCheckpointIndex();

  /**
   * Returns whether it durably has every row through the stable checkpoint that a peer has, and
   * this process has written or read each.
   */
  default boolean isVerifiedCopy() {
    return true;
  }

  /** Returns whether it has yet to copy the rows that it lacked at its start, or has lost since. */
  default boolean isBackfilling() {
    return false;
  }

  /** Returns whether it cannot take further orders. That counts like a low disk. */
  default boolean isAtLimit() {
    return false;
  }

  /**
   * Reports what the sequencer knows about its partition, at each heartbeat.
   *
   * @param isConnected whether the sequencer is caught up, and receives a peer's reports
   * @param commitIndex the highest that it or a majority of its group has reached
   * @param refusesOrders whether gateways are told to refuse new orders for a low disk
   */
  default void onPartitionState(
      long stableIndex, long commitIndex, boolean isConnected, boolean refusesOrders) {}

  /** Makes new decisions available to the feed without delay, for some seconds. */
  default void recordLiveReader(long nowNs) {}

  /** Declares that a parent has the rows through {@code sequence}, so this record may lack them. */
  default void setInheritedSequence(long sequence) {}

  /** Reports the trading day that is open after the committed entry at {@code index}. */
  default void onEntry(long index, int tradingDay) {}

  /** Like {@link #onEntry}, for a snapshot that replaces all entries through {@code index}. */
  default void onSnapshot(long index, int tradingDay) {}
}
