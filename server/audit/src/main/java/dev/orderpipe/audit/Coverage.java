package dev.orderpipe.audit;

import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.record.BatchReader;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Follows the records that an audit finds, selects those in its range, and notes what is missing. A
 * day is a date as yyyymmdd, or an earlier release's day number, which is lower than any date.
 */
final class Coverage {
  /** A replay that starts at a snapshot learns the day only from its next change. */
  static final int UNKNOWN_DAY = 0;

  /** After a clock error the date can return to the one before, but to no earlier one. */
  private static final int FINAL_LATER_DAY_COUNT = 2;

  /** The day had changed {@code dayChangeCount} times when the records resumed. */
  private record Gap(long firstSequence, long lastSequence, int dayChangeCount) {
    @Override
    public String toString() {
      return firstSequence + " to " + lastSequence;
    }
  }

  private final List<Gap> gaps = new ArrayList<>();
  private final List<UnprovedRows> unprovedRows = new ArrayList<>();
  private final AuditRange range;
  private final boolean isChild;
  private long nextSequence;
  private int tradingDay = UNKNOWN_DAY;

  /** The number of days after the requested one that have been current since it was. */
  private int laterDayCount;

  /** Whether the records so far are all of the log's first ones, and have set no day. */
  private boolean isBeforeFirstDay;

  private int dayChangeCount;

  private long firstSelected;
  private long lastSelected;
  private long firstMicros;
  private long lastMicros;

  Coverage(AuditRange range) {
    this(range, /* firstOwnSequence= */ 0);
  }

  /** The records before {@code firstOwnSequence} are those of the partition's parent. */
  Coverage(AuditRange range, long firstOwnSequence) {
    this.range = range;
    isChild = firstOwnSequence > 0;
    nextSequence = Math.max(range.getFirstSequence(), firstOwnSequence);
    isBeforeFirstDay = nextSequence == 1;
  }

  /** Returns whether no later record lies in the range. */
  boolean isFinished() {
    return nextSequence > range.getLastSequence() || laterDayCount >= FINAL_LATER_DAY_COUNT;
  }

  /**
   * Returns whether {@code record} lies in the range and was not added before.
   *
   * @param entryDay the day that was current before the record's log entry, or {@link #UNKNOWN_DAY}
   * @param nextDay the day that the record makes current, or {@link #UNKNOWN_DAY}
   */
  boolean addRecord(BatchReader record, int entryDay, int nextDay) {
    long sequence = record.getSequence();
    if (sequence < nextSequence || isFinished()) {
      return false;
    }
    boolean continuesKnownDay = sequence == nextSequence && tradingDay != UNKNOWN_DAY;
    boolean precedesAllDays = sequence == nextSequence && isBeforeFirstDay;
    if (range.tradingDay().isPresent()
        && entryDay == UNKNOWN_DAY
        && nextDay == UNKNOWN_DAY
        && !continuesKnownDay
        && !precedesAllDays) {
      // It may belong to the requested day, so it counts as missing.
      return false;
    }
    skipThrough(sequence - 1);
    nextSequence = sequence + 1;
    // A legacy entry can close its day between two records.
    if (!continuesKnownDay || TradingDays.isDate(entryDay)) {
      setDay(entryDay);
    }
    boolean isSelected =
        sequence <= range.getLastSequence() && tradingDay == range.tradingDay().orElse(tradingDay);
    if (isSelected) {
      extendSelection(record);
    }
    setDay(nextDay);
    return isSelected;
  }

  /** Declares that the records through {@code sequence} exist, and that no more of them follow. */
  void skipThrough(long sequence) {
    if (sequence >= nextSequence && !isFinished()) {
      if (laterDayCount == 0) {
        gaps.add(
            new Gap(nextSequence, Math.min(sequence, range.getLastSequence()), dayChangeCount));
      }
      isBeforeFirstDay = false;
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
        isFinished() || laterDayCount > 0 || end.uncertainty() == null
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
        gaps.stream().filter(gap -> hasStart || dayChangeCount - gap.dayChangeCount() < 2).toList();
    if (!required.isEmpty()) {
      return Optional.of("this machine lacks sequence numbers " + formatGaps(required));
    } else if (range.toSequence().isPresent() && !isFinished() && laterDayCount == 0) {
      return Optional.of("the record ends before sequence number " + nextSequence);
    } else if (hasStart && firstSelected == 0 && !(isChild && laterDayCount > 0)) {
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

  private void setDay(int day) {
    if (day == UNKNOWN_DAY || day == tradingDay) {
      return;
    }
    int requestedDay = range.tradingDay().orElse(Integer.MAX_VALUE);
    if (range.tradingDay().isPresent() && day < requestedDay && firstSelected == 0) {
      gaps.clear();
    }
    laterDayCount = day > requestedDay ? laterDayCount + 1 : 0;
    dayChangeCount += tradingDay == UNKNOWN_DAY ? 0 : 1;
    tradingDay = day;
    isBeforeFirstDay = false;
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
