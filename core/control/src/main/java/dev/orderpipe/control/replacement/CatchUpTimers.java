package dev.orderpipe.control.replacement;

import dev.orderpipe.control.health.ClusterHealth;
import dev.orderpipe.control.health.NodeCondition;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.record.EjectionCause;
import java.time.Duration;
import java.util.Arrays;

/**
 * Finds the slots that apply the stream but do not catch up with it. Copying a snapshot starts no
 * timer, because its duration follows from the state's size, and would recur on any other machine.
 */
final class CatchUpTimers {
  private static final Duration MIN_TIMEOUT = Duration.ofSeconds(30);
  private static final int MAX_DOUBLINGS = 6;
  private static final long NOT_BEHIND = Long.MAX_VALUE;

  /** By node index. */
  private final long[] deadlinesNs = new long[NodeId.COUNT];

  /** By node index: the moves since the slot was last active. Each doubles the timeout. */
  private final int[] moveCounts = new int[NodeId.COUNT];

  private final long timeoutNs;

  CatchUpTimers(Duration replacementDelay) {
    timeoutNs = Math.max(replacementDelay.toNanos(), MIN_TIMEOUT.toNanos());
    Arrays.fill(deadlinesNs, NOT_BEHIND);
  }

  /** Only a readmission ends a timer, because the fault of a starved node alternates with loss. */
  void recordAssessment(NodeId node, boolean ejected, ClusterHealth health, long nowNs) {
    int index = node.index();
    NodeCondition condition = health.getCondition(node);
    if (health.countNodes(node.role(), NodeCondition.LIVE) < NodeId.MAJORITY) {
      deadlinesNs[index] = NOT_BEHIND; // The whole group may be replaying the log.
    } else if (condition == NodeCondition.CATCHING_UP
        || health.getFault(node) == EjectionCause.LAG) {
      deadlinesNs[index] = Math.min(deadlinesNs[index], nowNs + (timeoutNs << moveCounts[index]));
    } else if (condition == NodeCondition.LIVE && !ejected) {
      deadlinesNs[index] = NOT_BEHIND;
      moveCounts[index] = 0;
    }
  }

  boolean isDue(NodeId node, long nowNs) {
    return nowNs >= deadlinesNs[node.index()];
  }

  /** A move frees processor time, so the other slots get a new timeout too. */
  void recordReplacement(NodeId node, long nowNs) {
    if (isDue(node, nowNs)) {
      moveCounts[node.index()] = Math.min(moveCounts[node.index()] + 1, MAX_DOUBLINGS);
    }
    Arrays.fill(deadlinesNs, NOT_BEHIND);
  }
}
