package dev.orderpipe.migration.order;

import dev.orderpipe.storage.StoredFileReader;
import dev.orderpipe.storage.StoredFileWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The closed days that the index has, and what the archive lacks of the others. A day number of 0
 * stands for none.
 *
 * @param closedDays newest first: the kept days, and then the permanent ones
 * @param firstKeptDay the oldest day that every undated request searches
 * @param lastPermanentDay the last day with requests of the first rules. Those were not archived,
 *     and an entry does not show its request's type, so no day up to this one is dropped
 * @param firstUnarchivedDay the first day that may have a request which only its own index shows
 */
record RetainedDays(
    List<ClosedDay> closedDays, int firstKeptDay, int lastPermanentDay, int firstUnarchivedDay) {
  static final RetainedDays NONE = new RetainedDays(List.of(), 0, 0, 0);

  /** Returns what the first rules leave: they have dropped all days before the previous one. */
  static RetainedDays createAtUpgrade(ClosedDay previousDay) {
    int day = previousDay.number();
    return day == 0 ? NONE : new RetainedDays(List.of(previousDay), day, day, day > 1 ? 1 : 0);
  }

  /** Returns {@link #NONE} at the end of {@code input}. Blocking. */
  static RetainedDays read(StoredFileReader input) throws IOException {
    if (!input.hasRemaining()) {
      return NONE;
    }
    int firstKeptDay = (int) input.readLong();
    int lastPermanentDay = (int) input.readLong();
    int firstUnarchivedDay = (int) input.readLong();
    List<ClosedDay> closedDays = new ArrayList<>();
    for (long count = input.readLong(); count > 0; count--) {
      closedDays.add(new ClosedDay((int) input.readLong(), input.readLong()));
    }
    return new RetainedDays(closedDays, firstKeptDay, lastPermanentDay, firstUnarchivedDay);
  }

  void write(StoredFileWriter output) throws IOException {
    output.writeLong(firstKeptDay);
    output.writeLong(lastPermanentDay);
    output.writeLong(firstUnarchivedDay);
    output.writeLong(closedDays.size());
    for (ClosedDay day : closedDays) {
      output.writeLong(day.number());
      output.writeLong(day.closeSequence());
    }
  }

  /** Returns a dropped day whose requests are not all known, or 0. */
  int getForgottenDay() {
    return firstUnarchivedDay < firstKeptDay ? firstUnarchivedDay : 0;
  }

  RetainedDays withPreviousDay(ClosedDay day) {
    List<ClosedDay> days = new ArrayList<>(closedDays);
    days.addFirst(day);
    return new RetainedDays(days, firstKeptDay, lastPermanentDay, firstUnarchivedDay);
  }

  /** Retains only {@code keptDays} and the permanent days. */
  RetainedDays withKeptDays(List<ClosedDay> keptDays) {
    int firstDay = keptDays.getLast().number();
    List<ClosedDay> days = new ArrayList<>(keptDays);
    for (ClosedDay day : closedDays) {
      if (day.number() < firstDay && day.number() <= lastPermanentDay) {
        days.add(day);
      }
    }
    return new RetainedDays(days, firstDay, lastPermanentDay, firstUnarchivedDay);
  }

  RetainedDays withLastPermanentDay(int day) {
    return new RetainedDays(closedDays, firstKeptDay, day, firstUnarchivedDay);
  }

  RetainedDays withFirstUnarchivedDay(int day) {
    return new RetainedDays(closedDays, firstKeptDay, lastPermanentDay, day);
  }

  long getStateHash() {
    long hash = firstKeptDay + ((long) lastPermanentDay << 20) + ((long) firstUnarchivedDay << 40);
    for (int i = 0; i < closedDays.size(); i++) {
      hash += closedDays.get(i).number() + closedDays.get(i).closeSequence();
    }
    return hash;
  }
}
