package dev.orderpipe.replica.snapshot;

import java.util.List;
import java.util.Set;

/**
 * Decides which snapshots to keep, from the sequencers' committed state at {@code commitIndex}.
 * That state may be arbitrarily old, so a later checkpoint may be stable by now.
 *
 * @param fallbackIndex the checkpoint that a rewind uses if nobody can load the stable one
 * @param pinnedIndexes further checkpoints to keep while the disk has {@code minFreeBytesForPins}
 */
public record Retention(
    long stableIndex,
    long fallbackIndex,
    long commitIndex,
    Set<Long> pinnedIndexes,
    long minFreeBytesForPins) {
  public Retention(long stableIndex, long fallbackIndex, long commitIndex) {
    this(stableIndex, fallbackIndex, commitIndex, Set.of(), /* minFreeBytesForPins= */ 0);
  }

  Retention limitToFreeSpace(long freeBytes) {
    return freeBytes >= minFreeBytesForPins
        ? this
        : new Retention(stableIndex, fallbackIndex, commitIndex);
  }

  /**
   * Returns whether the checkpoint at {@code index} is of no further use. Only the newest
   * checkpoint in the log can become stable, so that is certain once {@code commitIndex} covers a
   * later one. {@code loggedIndexes} are checkpoints that the current log is known to have.
   */
  boolean isObsolete(long index, List<Long> loggedIndexes) {
    if (index == stableIndex || index == fallbackIndex || pinnedIndexes.contains(index)) {
      return false;
    }
    return index < stableIndex
        || loggedIndexes.stream().anyMatch(other -> other > index && other <= commitIndex);
  }
}
