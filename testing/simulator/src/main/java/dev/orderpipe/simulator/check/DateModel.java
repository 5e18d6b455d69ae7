package dev.orderpipe.simulator.check;

import java.util.HashSet;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * What a partition promises about its dates, which are epoch days here. It states when a date may
 * be dropped, and learns from the answers when it was.
 */
final class DateModel {
  /** The bound of kept dates, which only clock errors reach. */
  private static final int MAX_KEPT_COUNT = 8;

  /** A past date without requests need not open beside this many dates with requests. */
  private static final int MAX_KEPT_COUNT_FOR_PAST_DATE = 3;

  /** A date further after the latest one keeps its keys, but may lose its decisions. */
  private static final int MAX_DECISION_LEAD_DAYS = 14;

  private final NavigableSet<Integer> usedDays = new TreeSet<>();

  /** The used dates that have at some time had two later used dates that had started. */
  private final Set<Integer> droppableDays = new HashSet<>();

  private final Set<Integer> droppedDays = new HashSet<>();
  private final Set<Integer> distantDays = new HashSet<>();
  private int currentDay;
  private int latestDay;

  void changeDays(int newCurrentDay, int newLatestDay) {
    currentDay = newCurrentDay;
    latestDay = newLatestDay;
    distantDays.addAll(
        usedDays.tailSet(latestDay + MAX_DECISION_LEAD_DAYS, /* inclusive= */ false));
    updateDroppableDays();
  }

  int getCurrentDay() {
    return currentDay;
  }

  boolean isStarted(int day) {
    return day <= latestDay || usedDays.contains(day);
  }

  void markUsed(int day) {
    if (usedDays.add(day)) {
      updateDroppableDays();
    }
  }

  /** Takes a DAY_EXPIRED. An unused date can still open later. */
  void markExpired(int day) {
    if (usedDays.contains(day)) {
      droppedDays.add(day);
    }
  }

  boolean mayBeExpired(int day) {
    return usedDays.contains(day)
        ? droppableDays.contains(day)
        : day < currentDay
            && (countLaterDays(day) >= 2 || usedDays.size() >= MAX_KEPT_COUNT_FOR_PAST_DATE);
  }

  /** Returns whether a retry of {@code day} may get DAY_EXPIRED although the date is kept. */
  boolean mayLackDecisions(int day) {
    return distantDays.contains(day);
  }

  boolean isDropped(int day) {
    return droppedDays.contains(day);
  }

  boolean mayHaveDroppedAnyDay() {
    return !droppableDays.isEmpty();
  }

  /** Returns the latest used date before {@code day}, or 0. */
  int findPreviousDay(int day) {
    Integer previous = usedDays.lower(day);
    return previous == null ? 0 : previous;
  }

  private void updateDroppableDays() {
    boolean exceedsBound = usedDays.size() > MAX_KEPT_COUNT && usedDays.last() > latestDay;
    usedDays.stream()
        .filter(day -> countLaterDays(day) >= 2 || (exceedsBound && day != currentDay))
        .forEach(droppableDays::add);
  }

  private int countLaterDays(int day) {
    return day < currentDay ? usedDays.subSet(day, false, currentDay, true).size() : 0;
  }
}
