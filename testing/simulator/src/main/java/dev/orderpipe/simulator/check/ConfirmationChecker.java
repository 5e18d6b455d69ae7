package dev.orderpipe.simulator.check;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;

/** Checks that a majority of every stage has correctly applied a request before it is answered. */
public final class ConfirmationChecker {
  /** By node index: the highest sequence number that the slot has ever applied correctly. */
  private final long[] appliedSequences = new long[NodeId.COUNT];

  ConfirmationChecker() {}

  public void checkAnswer(long sequence) {
    for (Role stage : Role.STAGES) {
      long count =
          NodeId.getGroup(stage).stream()
              .filter(replica -> appliedSequences[replica.index()] >= sequence)
              .count();
      if (count < NodeId.MAJORITY) {
        throw new CheckFailure(
            ConfirmationChecker.class,
            "sequence %d was answered when %d %s replicas had applied it correctly"
                .formatted(sequence, count, stage));
      }
    }
  }

  void recordApplied(NodeId replica, long sequence) {
    appliedSequences[replica.index()] = Math.max(appliedSequences[replica.index()], sequence);
  }
}
