package dev.orderpipe.audit;

import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.subscriber.FeedEvent;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows the records that an audit finds, selects those in its range, and notes what is missing.
 */
final class Coverage {
  /** A replay that starts at a snapshot learns the day only from the next close. */
  static final int UNKNOWN_DAY = 0;

  /** {@code closeCount} days had been closed when the records resumed. */
  private record Gap(long firstSequence, long lastSequence, int closeCount) {
    @Override
    public String toString() {
      return firstSequence + " to " + lastSequence;
    }
  }

  private final List<Gap> gaps = new ArrayList<>();
  private final List<UnprovedRows> unprovedRows = new ArrayList<>();
  private final AuditRange range;
  private long nextSequence;
  private int tradingDay;
  private int closeCount;

  private long firstSelected;
  private long lastSelected;
  private long firstMicros;
  private long lastMicros;

  Coverage(AuditRange range) {
    this.range = range;
    nextSequence = range.getFirstSequence();
    tradingDay = nextSequence == 1 ? 1 : UNKNOWN_DAY;
  }

  /** Returns whether no later record lies in the range. */
  boolean isFinished() {
    return nextSequence > range.getLastSequence()
        || tradingDay > range.tradingDay().orElse(Integer.MAX_VALUE);
  }

  /**
   * Returns whether {@code record} lies in the range and was not added before.
   *
   * @param entryDay the day that was open before the record's log entry, or {@link #UNKNOWN_DAY}
   */
  boolean addRecord(BatchReader record, int entryDay, @Nullable FeedEvent event) {
    long sequence = record.getSequence();
    if (sequence < nextSequence || isFinished()) {
      return false;
    }
    boolean closesDay = event != null && event.closesTradingDay();
    boolean continuesKnownDay = sequence == nextSequence && tradingDay != UNKNOWN_DAY;
    if (range.tradingDay().isPresent()
        && entryDay == UNKNOWN_DAY
        && !closesDay
        && !continuesKnownDay) {
      // It may belong to the requested day, so it counts as missing.
      return false;
    }
    skipThrough(sequence - 1);
    nextSequence = sequence + 1;
    tradingDay = Math.max(tradingDay, entryDay);
    if (event != null && closesDay) {
      tradingDay = event.getTradingDay();
    }
    if (tradingDay != UNKNOWN_DAY && tradingDay < range.tradingDay().orElse(0)) {
      gaps.clear();
    }
    boolean isSelected =
        sequence <= range.getLastSequence() && tradingDay == range.tradingDay().orElse(tradingDay);
    if (isSelected) {
      extendSelection(record);
    }
    if (closesDay) {
      tradingDay++;
      closeCount++;
    }
    return isSelected;
  }

  /** Declares that the records through {@code sequence} exist, and that no more of them follow. */
  void skipThrough(long sequence) {
    if (sequence >= nextSequence && !isFinished()) {
      gaps.add(new Gap(nextSequence, Math.min(sequence, range.getLastSequence()), closeCount));
      nextSequence = sequence + 1;
      tradingDay = UNKNOWN_DAY;
    }
  }

  void addUnprovedRows(UnprovedRows rows) {
    unprovedRows.add(rows);
  }

  String describeSelection() {
    String missing = gaps.isEmpty() ? "" : "; missing: " + formatGaps(gaps);
    return firstSelected == 0
        ? "covered no sequence number" + missing
        : "covered sequence numbers %d to %d, from %s to %s%s"
            .formatted(
                firstSelected,
                lastSelected,
                toInstant(firstMicros),
                toInstant(lastMicros),
                missing);
  }

  /** Returns in which way less is covered than was asked for, if that is or may be so. */
  Optional<String> findShortfall(PartitionEnd end) {
    String openEnd =
        isFinished() || end.uncertainty() == null
            ? null
            : "requests from sequence number %d on may be missing, because %s"
                .formatted(nextSequence, end.uncertainty());
    return Stream.of(findMissingRecords(), findUnprovedRecords(), Optional.ofNullable(openEnd))
        .flatMap(Optional::stream)
        .reduce((first, second) -> first + ", and " + second);
  }

  private Optional<String> findMissingRecords() {
    boolean hasStart = range.hasStart();
    List<Gap> required =
        gaps.stream().filter(gap -> hasStart || closeCount - gap.closeCount() < 2).toList();
    if (!required.isEmpty()) {
      return Optional.of("this machine lacks sequence numbers " + formatGaps(required));
    } else if (range.toSequence().isPresent() && !isFinished()) {
      return Optional.of("the record ends before sequence number " + nextSequence);
    } else if (hasStart && firstSelected == 0) {
      return Optional.of("the record ends before the requested start");
    }
    return Optional.empty();
  }

  private Optional<String> findUnprovedRecords() {
    return unprovedRows.stream()
        .filter(
            rows -> rows.firstSequence() <= lastSelected && firstSelected <= rows.lastSequence())
        .reduce(
            (first, second) ->
                new UnprovedRows(
                    Math.min(first.firstSequence(), second.firstSequence()),
                    Math.max(first.lastSequence(), second.lastSequence()),
                    first.cause()))
        .map(
            rows ->
                "the rows of sequence numbers %d to %d may be of a lost history, because %s"
                    .formatted(
                        Math.max(rows.firstSequence(), firstSelected),
                        Math.min(rows.lastSequence(), lastSelected),
                        rows.cause()));
  }

  private void extendSelection(BatchReader record) {
    lastSelected = record.getSequence();
    lastMicros = record.getTimestampMicros();
    if (firstSelected == 0) {
      firstSelected = lastSelected;
      firstMicros = lastMicros;
    }
  }

  private static String formatGaps(List<Gap> gaps) {
    return gaps.stream().map(Gap::toString).collect(Collectors.joining(", "));
  }

  private static Instant toInstant(long epochMicros) {
    return Instant.EPOCH.plus(epochMicros, ChronoUnit.MICROS);
  }
}
