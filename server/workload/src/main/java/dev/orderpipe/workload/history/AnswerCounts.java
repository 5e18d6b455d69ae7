package dev.orderpipe.workload.history;

import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.Reason;
import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Collectors;

/** Counts the answers of a history by kind. */
public final class AnswerCounts {
  private final long[] countsByReasonCode = new long[Byte.MAX_VALUE];
  private long duplicateCount;
  private long resubmittedCount;

  public void countAnswer(Answer answer) {
    countsByReasonCode[answer.getReason().code()]++;
    duplicateCount += answer.isDuplicate() ? 1 : 0;
    resubmittedCount += answer.isResubmitted() ? 1 : 0;
  }

  public long getCount(Reason reason) {
    return countsByReasonCode[reason.code()];
  }

  public long getCount(Outcome outcome) {
    return Arrays.stream(Reason.values())
        .filter(reason -> reason.outcome() == outcome)
        .mapToLong(this::getCount)
        .sum();
  }

  public long getTotalCount() {
    return Arrays.stream(countsByReasonCode).sum();
  }

  public long getDecidedCount() {
    return getCount(Outcome.ACCEPTED) + getCount(Outcome.REJECTED);
  }

  public long getDuplicateCount() {
    return duplicateCount;
  }

  /** Returns the number of requests whose first attempt had an unknown outcome. */
  public long getResubmittedCount() {
    return resubmittedCount;
  }

  public String formatReasons() {
    return Arrays.stream(Reason.values())
        .filter(reason -> getCount(reason) > 0)
        .map(reason -> String.format(Locale.ROOT, "%,d %s", getCount(reason), reason))
        .collect(Collectors.joining(", "));
  }
}
