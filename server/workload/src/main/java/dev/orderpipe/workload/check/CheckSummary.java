package dev.orderpipe.workload.check;

import dev.orderpipe.workload.history.AnswerCounts;

/**
 * What a history without any violation contained.
 *
 * @param uncheckedCount requests whose decision could not be learned, because their trading day
 *     expired first, and later decisions of the same accounts, and orders that were rejected at a
 *     limit which the cluster derived from its memory
 */
public record CheckSummary(AnswerCounts answers, long uncheckedCount) {
  public long getCheckedCount() {
    return answers.getTotalCount() - uncheckedCount;
  }
}
