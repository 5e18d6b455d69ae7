package dev.orderpipe.workload.check;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.workload.check.PromiseViolationException.Kind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Checks one partition's DAY_EXPIRED and DAY_NOT_STARTED against its dates at that time. Such an
 * answer has no sequence number, but lies between those of the decisions before and after it.
 */
final class UnservedDayChecker {
  /**
   * @param afterSequence a decision that was known before the request was sent
   * @param firstLaterNumber the requests from this number on were sent after the answer
   */
  record UnservedAnswer(
      long number, Reason reason, int day, long afterSequence, long firstLaterNumber) {}

  private record BoundedAnswer(UnservedAnswer answer, long beforeSequence) {}

  private final List<UnservedAnswer> unboundedAnswers = new ArrayList<>();
  private final List<BoundedAnswer> boundedAnswers = new ArrayList<>();

  /** The first DAY_EXPIRED of a date implies the later ones. */
  private final Set<Integer> expiredDays = new HashSet<>();

  private final ControlLog controls;

  UnservedDayChecker(ControlLog controls) {
    this.controls = controls;
  }

  /** Takes the answers in the order of their request numbers, as does {@link #addDecision}. */
  void addAnswer(UnservedAnswer answer) {
    if (answer.reason != Reason.DAY_EXPIRED || expiredDays.add(answer.day)) {
      unboundedAnswers.add(answer);
    }
  }

  /** Takes a decision that is not a duplicate. */
  void addDecision(long number, long sequence) {
    while (!unboundedAnswers.isEmpty() && unboundedAnswers.getFirst().firstLaterNumber <= number) {
      boundedAnswers.add(new BoundedAnswer(unboundedAnswers.removeFirst(), sequence));
    }
  }

  /** Requires that the control log is known beyond the last answer. */
  void checkAnswers() {
    addDecision(Long.MAX_VALUE, Long.MAX_VALUE);
    for (BoundedAnswer bounded : boundedAnswers) {
      UnservedAnswer answer = bounded.answer;
      boolean isExplained =
          answer.reason == Reason.DAY_EXPIRED
              ? controls.mayHaveDropped(answer.day, bounded.beforeSequence)
              : controls.hasEarlierDay(answer.day, answer.afterSequence, bounded.beforeSequence);
      if (!isExplained) {
        throw new PromiseViolationException(
            Kind.INCONSISTENT_RETRY,
            "request %d got %s, but its date %d accepted requests from sequence=%d to %d"
                .formatted(
                    answer.number,
                    answer.reason,
                    answer.day,
                    answer.afterSequence,
                    bounded.beforeSequence));
      }
    }
  }
}
