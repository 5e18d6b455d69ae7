package dev.orderpipe.sequencer.stream;

/** Supplies the entries of the log while this member leads and its site keeps its role. */
public interface LogAppender {
  /** Reacts to a new assessment of the monitor. */
  void reviewCluster();

  /** Returns the number of batches appended. */
  int appendBatches(long nowNs);

  /** Returns whether requests wait so long that recoveries should yield. */
  default boolean pollCongestion(long nowNs) {
    return false;
  }

  long getNextDeadlineNs();

  default void close() {}
}
