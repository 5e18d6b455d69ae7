package dev.orderpipe.replica.snapshot;

import java.util.List;

/**
 * Decides which snapshots to keep, from the sequencers' committed state at {@code commitIndex}.
 * That state may be arbitrarily old, so a later checkpoint may be stable by now.
 *
 * @param fallbackIndex the checkpoint that a rewind uses if nobody can load the stable one
 */
public record Retention(long stableIndex, long fallbackIndex, long commitIndex) {
  /**
   * Returns whether the checkpoint at {@code index} is of no further use. Only the newest
   * checkpoint in the log can become stable, so that is certain once {@code commitIndex} covers a
   * later one. {@code loggedIndexes} are checkpoints that the current log is known to have.
   */
  boolean isObsolete(long index, List<Long> loggedIndexes) {
    if (index == stableIndex || index == fallbackIndex) {
      return false;
    }
    return index < stableIndex
        || loggedIndexes.stream().anyMatch(other -> other > index && other <= commitIndex);
  }
}
