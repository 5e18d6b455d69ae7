package dev.orderpipe.workload.check;

import dev.orderpipe.workload.history.AnswerCounts;

/**
 * What a history without any violation contained.
 *
 * @param uncheckedCount rejections that depend on the cluster's memory, or on requests of other
 *     clients and earlier runs. The model checks their bounds, and that they changed nothing
 */
public record CheckSummary(AnswerCounts answers, long uncheckedCount) {
  public long getCheckedCount() {
    return answers.getTotalCount() - uncheckedCount;
  }
}
