package dev.orderpipe.stages.order;

import dev.orderpipe.io.Invariants;
import dev.orderpipe.protocol.BatchDigest;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.TradingDays;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides which dates have a table in the request index. All days are epoch days.
 *
 * <p>A date is unused, then kept from its first recorded request on, and finally dropped. It never
 * returns to an earlier state, so no key is executed twice whatever the clocks do. Dates are
 * dropped only when the calendar changes, or when a date from {@code currentDay} on opens. See
 * journal/request-identity-by-date.md.
 */
final class KeptDates {
  /**
   * The maximum number of kept dates. Only repeated clock errors, which open future dates, reach
   * it.
   */
  static final int MAX_COUNT = 8;

  /** A date is kept until so many later ones, up to {@code currentDay}, have had requests. */
  private static final int LATEST_COUNT = 2;

  /** The decisions since a date this far in the future was opened would fill the disk. */
  private static final int MAX_DECISION_LEAD_DAYS = 14;

  private record KeptDate(int day, long firstSequence) {}

  private final IntConsumer dropListener;

  /** The latest date first. */
  private final List<KeptDate> dates = new ArrayList<>();

  private final BitSet droppedDays = new BitSet();

  // The fields of the last TradingDayChanged record.
  private int currentDay;
  private int latestDay;
  private int retainedDay;

  /** The reply stage may forget the decisions of dated requests before it. It never decreases. */
  private long firstKeptSequence;

  // These follow from the fields above.
  private int[] days = {};
  private long[] encodedState = {};
  private long stateHash;

  /** A cache: this date is kept. Is 0 after each change. */
  private int lastRequestDay;

  KeptDates(IntConsumer dropListener) {
    this.dropListener = dropListener;
    updateStateHash();
  }

  int getCurrentDay() {
    return currentDay;
  }

  long getFirstKeptSequence() {
    return firstKeptSequence;
  }

  /** Returns the kept dates, the latest first. The array never changes. */
  int[] getDays() {
    return days;
  }

  boolean isKept(int day) {
    return day == lastRequestDay ? day != TradingDays.NONE : findDate(day) != null;
  }

  /** Returns the latest kept date before {@code day}, or 0. */
  int findPreviousDay(int day) {
    int index = countDatesAfter(day - 1);
    return index < dates.size() ? dates.get(index).day : TradingDays.NONE;
  }

  boolean hasDroppedDate() {
    return !droppedDays.isEmpty();
  }

  /** Returns {@code OK} if {@code day} is kept or can open, and otherwise the answer. */
  Reason checkDay(int day) {
    if (isKept(day)) {
      return Reason.OK;
    } else if (droppedDays.get(day)) {
      return Reason.DAY_EXPIRED;
    } else if (day > latestDay) {
      return Reason.DAY_NOT_STARTED;
    }
    // Opening a day before currentDay evicts no table, so it may add only one beyond LATEST_COUNT.
    return day >= currentDay || (dates.size() <= LATEST_COUNT && !isObsolete(day))
        ? Reason.OK
        : Reason.DAY_EXPIRED;
  }

  /** Notes a recorded request, whose {@code day} has passed {@link #checkDay}. */
  void recordRequest(int day, long sequence) {
    if (!isKept(day)) {
      openDate(day, sequence);
    }
    lastRequestDay = day;
  }

  /** Applies the {@code TradingDayChanged} record at {@code sequence}. */
  void setCalendar(int currentDay, int latestDay, int retainedDay, long sequence) {
    this.currentDay = currentDay;
    this.latestDay = latestDay;
    this.retainedDay = retainedDay;
    dropObsoleteDates();
    long firstSequence = sequence;
    for (KeptDate date : dates) {
      if (date.day <= latestDay + MAX_DECISION_LEAD_DAYS) {
        firstSequence = Math.min(firstSequence, date.firstSequence);
      }
    }
    firstKeptSequence = Math.max(firstKeptSequence, firstSequence);
    updateStateHash();
  }

  long getStateHash() {
    return stateHash;
  }

  /** Returns the whole state, in at most 1,045 words that never change. */
  long[] getEncodedState() {
    return encodedState;
  }

  private long[] encodeState() {
    long[] droppedWords = droppedDays.toLongArray();
    LongBuffer words = LongBuffer.allocate(5 + 2 * dates.size() + droppedWords.length);
    words.put(currentDay).put(latestDay).put(retainedDay);
    words.put(firstKeptSequence).put(dates.size());
    for (KeptDate date : dates) {
      words.put(date.day).put(date.firstSequence);
    }
    return words.put(droppedWords).array();
  }

  /** Reads the result of {@link #getEncodedState} from all remaining {@code words}. */
  void decodeState(LongBuffer words) {
    currentDay = (int) words.get();
    latestDay = (int) words.get();
    retainedDay = (int) words.get();
    firstKeptSequence = words.get();
    for (long count = words.get(); count > 0; count--) {
      dates.add(new KeptDate((int) words.get(), words.get()));
    }
    droppedDays.or(BitSet.valueOf(words));
    updateStateHash();
  }

  private void openDate(int day, long sequence) {
    Invariants.check(checkDay(day) == Reason.OK, "only an unused date opens", day, currentDay);
    if (dates.size() == MAX_COUNT) {
      boolean isLatestFarthest =
          dates.get(0).day - currentDay > currentDay - dates.get(MAX_COUNT - 1).day;
      dropDate(isLatestFarthest ? dates.removeFirst() : dates.removeLast());
    }
    dates.add(countDatesAfter(day), new KeptDate(day, sequence));
    if (day >= currentDay) {
      dropObsoleteDates();
    }
    updateStateHash();
  }

  private void dropObsoleteDates() {
    while (!dates.isEmpty() && isObsolete(dates.getLast().day)) {
      dropDate(dates.removeLast());
    }
  }

  private boolean isObsolete(int day) {
    return day < retainedDay && countDatesAfter(day) - countDatesAfter(currentDay) >= LATEST_COUNT;
  }

  private void dropDate(KeptDate date) {
    droppedDays.set(date.day);
    dropListener.accept(date.day);
  }

  private int countDatesAfter(int day) {
    int count = 0;
    while (count < dates.size() && dates.get(count).day > day) {
      count++;
    }
    return count;
  }

  private @Nullable KeptDate findDate(int day) {
    int index = countDatesAfter(day);
    return index < dates.size() && dates.get(index).day == day ? dates.get(index) : null;
  }

  private void updateStateHash() {
    lastRequestDay = TradingDays.NONE;
    days = dates.stream().mapToInt(date -> date.day).toArray();
    encodedState = encodeState();
    stateHash = BatchDigest.HASHER.hashStream().putLongs(encodedState).getAsLong();
  }
}
