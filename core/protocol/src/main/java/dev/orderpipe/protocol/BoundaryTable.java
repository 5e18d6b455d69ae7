package dev.orderpipe.protocol;

import dev.orderpipe.io.Invariants;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The logged ends of trading days, which are epoch days here. A day contains an instant if its own
 * end and its predecessor's are logged, and {@code end(day - 1) <= instant < end(day)}. An end
 * never changes and no day ends before an earlier one, so an instant never moves to another day.
 *
 * @param ranges at most {@link #MAX_RANGE_COUNT}, disjoint and in ascending order
 */
public record BoundaryTable(List<Range> ranges) {
  /** Four years with daylight saving time. */
  public static final int MAX_RANGE_COUNT = 8;

  public static final int SECONDS_PER_DAY = 86_400;

  /** The result of {@link #findDay} for an instant that no day contains. */
  public static final int NO_DAY = TradingDays.NONE;

  private static final int MAX_DAY = TradingDays.MAX_EPOCH_DAY;

  public static final BoundaryTable EMPTY = new BoundaryTable(List.of());

  /**
   * Consecutive days that end at the same time of day in UTC.
   *
   * @param endOffsetSeconds the time from a day's midnight in UTC to its end
   * @param expiresOrders whether the leader logs an {@code EndOfDay} at these ends
   */
  public record Range(int firstDay, int lastDay, int endOffsetSeconds, boolean expiresOrders) {
    public Range {
      if (firstDay < 1 || lastDay < firstDay || lastDay > MAX_DAY) {
        throw new IllegalArgumentException(
            "firstDay %d and lastDay %d must be ascending in [1, %d]"
                .formatted(firstDay, lastDay, MAX_DAY));
      }
    }

    public long getEndSeconds(int day) {
      return (long) day * SECONDS_PER_DAY + endOffsetSeconds;
    }

    /** Returns whether {@code next} continues this range with the same rule. */
    public boolean isContinuedBy(Range next) {
      return next.firstDay == lastDay + 1
          && next.endOffsetSeconds == endOffsetSeconds
          && next.expiresOrders == expiresOrders;
    }

    public Range withLastDay(int day) {
      return new Range(firstDay, day, endOffsetSeconds, expiresOrders);
    }

    private long encode() {
      return ((long) firstDay << 48)
          | ((long) lastDay << 32)
          | Integer.toUnsignedLong((endOffsetSeconds << 1) | Flags.encode(expiresOrders));
    }

    private static Range decode(long word) {
      return new Range(
          (int) (word >>> 48), (int) (word >>> 32) & MAX_DAY, (int) word >> 1, (word & 1) != 0);
    }
  }

  public BoundaryTable {
    ranges = List.copyOf(ranges);
  }

  /** Reads the {@link #MAX_RANGE_COUNT} results of {@link #getWord}, in order. */
  public static BoundaryTable decode(IntToLongFunction words) {
    List<Range> ranges = new ArrayList<>();
    for (int index = 0; index < MAX_RANGE_COUNT; index++) {
      long word = words.applyAsLong(index);
      if (word != 0) {
        ranges.add(Range.decode(word));
      }
    }
    return new BoundaryTable(ranges);
  }

  /** Returns the encoding of the range at {@code index}, or 0 after the last one. */
  public long getWord(int index) {
    return index < ranges.size() ? ranges.get(index).encode() : 0;
  }

  /** Returns the day that contains the instant, or {@link #NO_DAY}. Allocates nothing. */
  public int findDay(long epochSeconds) {
    for (int index = 0; index < ranges.size(); index++) {
      Range range = ranges.get(index);
      if (epochSeconds >= range.getEndSeconds(range.lastDay)) {
        continue;
      }
      if (epochSeconds >= range.getEndSeconds(range.firstDay)) {
        return (int) Math.floorDiv(epochSeconds - range.endOffsetSeconds, SECONDS_PER_DAY) + 1;
      }
      return findRange(range.firstDay - 1) == null ? NO_DAY : range.firstDay;
    }
    return NO_DAY;
  }

  /** Returns the range that holds the end of {@code day}, or null if that is not logged. */
  public @Nullable Range findRange(int day) {
    for (int index = 0; index < ranges.size(); index++) {
      Range range = ranges.get(index);
      if (range.firstDay <= day && day <= range.lastDay) {
        return range;
      }
    }
    return null;
  }

  /** Returns the time nearest to {@code endSeconds} at which the unlogged {@code day} may end. */
  public long clampEndSeconds(int day, long endSeconds) {
    long result = endSeconds;
    for (Range range : ranges) {
      result =
          range.lastDay < day
              ? Math.max(result, range.getEndSeconds(range.lastDay))
              : Math.min(result, range.getEndSeconds(range.firstDay));
    }
    return result;
  }

  /** Adds ends that are not logged yet. A full table loses the range farthest from them. */
  public BoundaryTable withRange(Range added) {
    List<Range> sorted = new ArrayList<>(ranges);
    sorted.add(added);
    sorted.sort(Comparator.comparingInt(Range::firstDay));
    List<Range> merged = new ArrayList<>(List.of(sorted.removeFirst()));
    for (Range next : sorted) {
      Range last = merged.getLast();
      Invariants.check(
          last.lastDay < next.firstDay
              && last.getEndSeconds(last.lastDay) <= next.getEndSeconds(next.firstDay),
          "each day has one end, and the ends ascend",
          last.lastDay,
          next.firstDay);
      merged.add(last.isContinuedBy(next) ? merged.removeLast().withLastDay(next.lastDay) : next);
    }
    if (merged.size() > MAX_RANGE_COUNT) {
      merged.remove(
          Collections.max(
              merged,
              Comparator.comparingInt(
                  range ->
                      Math.max(range.firstDay - added.lastDay, added.firstDay - range.lastDay))));
    }
    return new BoundaryTable(merged);
  }
}
