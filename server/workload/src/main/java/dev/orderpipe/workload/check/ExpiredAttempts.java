package dev.orderpipe.workload.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The undated attempts without an answer whose resubmission got DAY_EXPIRED. Such an attempt may
 * have been in flight during several closes. Then exactly one day after its assumed one has
 * recorded its values as DAY_CLOSED.
 */
final class ExpiredAttempts {
  /** A repeatable ID with one of its two sets of values. */
  record Content(int repeatableIndex, boolean isAltered) {}

  private record RecordedAttempt(Content content, int day) {}

  /** The assumed days of the attempts that explain no answer yet. */
  private final Map<Content, List<Integer>> assumedDays = new HashMap<>();

  private final Set<RecordedAttempt> recordedAttempts = new HashSet<>();

  void addAttempt(Content content, int assumedDay) {
    assumedDays.computeIfAbsent(content, _ -> new ArrayList<>()).add(assumedDay);
  }

  /** Returns whether {@code day} can have recorded an attempt, which then explains no other day. */
  boolean tryAssignDay(Content content, int day) {
    RecordedAttempt attempt = new RecordedAttempt(content, day);
    List<Integer> days = assumedDays.get(content);
    if (days == null || recordedAttempts.contains(attempt)) {
      return days != null;
    }
    Optional<Integer> latestDay =
        days.stream().filter(assumedDay -> assumedDay < day).max(Comparator.naturalOrder());
    latestDay.ifPresent(days::remove);
    return latestDay.isPresent() && recordedAttempts.add(attempt);
  }
}
