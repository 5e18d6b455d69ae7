package dev.orderpipe.workload.check;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one partition's log that change decisions but are not requests of the run. The
 * checker waits until this log is known through the sequence number of a decision.
 */
public final class ControlLog {
  /** A change of the current date to {@code newDay}, or an expiry of orders if that is 0. */
  record Entry(long sequence, int newDay) {
    boolean isEndOfDay() {
      return newDay == 0;
    }
  }

  /** The model's thread reads it too. */
  private final List<Entry> entries = new CopyOnWriteArrayList<>();

  private long knownSequence;

  /** Has the entries through {@link #forkSequence}. */
  private final @Nullable ControlLog parent;

  private final long forkSequence;

  public ControlLog() {
    parent = null;
    forkSequence = -1;
  }

  /** Creates the log of a child, to which the last entries before the fork may be added too. */
  public ControlLog(ControlLog parent, long forkSequence) {
    this.parent = parent;
    this.forkSequence = forkSequence;
  }

  /** Entries must be added in the order of their sequence numbers. */
  public void addDayChange(long sequence, int newDay) {
    entries.add(new Entry(sequence, newDay));
  }

  public void addEndOfDay(long sequence) {
    entries.add(new Entry(sequence, 0));
  }

  /** Declares that every entry through {@code sequence} has been added. */
  public void advanceKnownSequence(long sequence) {
    knownSequence = Math.max(knownSequence, sequence);
  }

  public long getKnownSequence() {
    return knownSequence;
  }

  /** Returns the sequence number of the entry at {@code index}, or the maximum after the last. */
  long getSequence(int index) {
    return index < entries.size() ? entries.get(index).sequence() : Long.MAX_VALUE;
  }

  Entry getEntry(int index) {
    return entries.get(index);
  }

  /**
   * Returns whether two later dates were current before {@code endSequence}, or a clock error was
   * undone by then, after which the cluster may drop other dates.
   */
  boolean mayHaveDropped(int day, long endSequence) {
    int[] days = listDayChanges(endSequence).stream().mapToInt(Entry::newDay).toArray();
    return IntStream.of(days).filter(other -> other > day).distinct().count() >= 2
        || IntStream.range(1, days.length).anyMatch(index -> days[index] < days[index - 1]);
  }

  /** Returns whether a date before {@code day} was current between the two sequence numbers. */
  boolean hasEarlierDay(int day, long startSequence, long endSequence) {
    for (Entry change : listDayChanges(endSequence).reversed()) {
      if (change.newDay() < day) {
        return true;
      } else if (change.sequence() <= startSequence) {
        break;
      }
    }
    return false;
  }

  private List<Entry> listDayChanges(long endSequence) {
    List<Entry> inherited =
        parent == null ? List.of() : parent.listDayChanges(Math.min(endSequence, forkSequence + 1));
    return Stream.concat(inherited.stream(), entries.stream())
        .filter(entry -> !entry.isEndOfDay() && entry.sequence() < endSequence)
        .toList();
  }
}
