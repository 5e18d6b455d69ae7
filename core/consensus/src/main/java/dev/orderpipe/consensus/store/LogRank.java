package dev.orderpipe.consensus.store;

/**
 * The order in which a view change prefers logs.
 *
 * @param logView the last view whose initial log the member held durably
 */
public record LogRank(long logView, long index) implements Comparable<LogRank> {
  /** Ranks below every log. */
  public static final LogRank NONE = new LogRank(-1, 0);

  /** Ranks above every log: the upper bound for a log of which nothing is known. */
  public static final LogRank UNKNOWN = new LogRank(Long.MAX_VALUE, Long.MAX_VALUE);

  @Override
  public int compareTo(LogRank other) {
    return logView != other.logView
        ? Long.compare(logView, other.logView)
        : Long.compare(index, other.index);
  }

  public boolean isAbove(LogRank other) {
    return compareTo(other) > 0;
  }
}
