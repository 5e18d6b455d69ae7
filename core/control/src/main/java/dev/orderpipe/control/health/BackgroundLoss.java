package dev.orderpipe.control.health;

import dev.orderpipe.protocol.NodeId;
import java.util.Arrays;

/**
 * Distinguishes loss in the whole network from the loss of one node or machine. The control group
 * for a node is the traffic between the other two machines, which its own fault cannot affect.
 */
final class BackgroundLoss {
  /** At 0.2% loss, a run of this many datagrams without a loss has a probability of 0.25%. */
  private static final long LOSS_FREE_RUN_DATAGRAMS = 3000;

  private static final double MIN_SEVERE_EXCESS = 3;

  private final MachineIndexes machines;
  private final LossScore[] scoresBySender = new LossScore[NodeId.GROUP_SIZE];

  /** By sender replica index and receiver replica index. */
  private final LossFreeCounter[][] runs =
      new LossFreeCounter[NodeId.GROUP_SIZE][NodeId.GROUP_SIZE];

  private final RecentLosses[][] recentLosses =
      new RecentLosses[NodeId.GROUP_SIZE][NodeId.GROUP_SIZE];

  /**
   * One bit for each replica index whose control traffic has just become loss-free in one
   * direction.
   */
  private int endedReplicas;

  /** Serves the nodes of the group whose replica indexes {@code machines} uses. */
  BackgroundLoss(MachineIndexes machines) {
    this.machines = machines;
    // These sums only decay. A run would clear them long before those of a single node.
    Arrays.setAll(scoresBySender, replicaIndex -> new LossScore(replicaIndex, Long.MAX_VALUE));
    for (RecentLosses[] row : recentLosses) {
      Arrays.setAll(row, _ -> new RecentLosses());
    }
    for (LossFreeCounter[] row : runs) {
      Arrays.setAll(row, _ -> new LossFreeCounter(LOSS_FREE_RUN_DATAGRAMS));
    }
  }

  void addSample(NodeId sender, NodeId receiver, long receivedCount, long lostCount) {
    int senderReplicaIndex = machines.getReplicaIndex(sender);
    int receiverReplicaIndex = machines.getReplicaIndex(receiver);
    boolean wasLossFree = isLossFree(senderReplicaIndex, receiverReplicaIndex);
    runs[senderReplicaIndex][receiverReplicaIndex].addSample(receivedCount, lostCount);
    if (senderReplicaIndex != receiverReplicaIndex
        && !wasLossFree
        && isLossFree(senderReplicaIndex, receiverReplicaIndex)) {
      endedReplicas |= ~((1 << senderReplicaIndex) | (1 << receiverReplicaIndex));
    }
    recentLosses[senderReplicaIndex][receiverReplicaIndex].addSample(receivedCount, lostCount);
    scoresBySender[senderReplicaIndex].addCounts(receiverReplicaIndex, receivedCount, lostCount);
  }

  void updateSums() {
    for (LossScore score : scoresBySender) {
      score.updateSums();
    }
  }

  boolean isLossFree(int senderReplicaIndex, int receiverReplicaIndex) {
    return runs[senderReplicaIndex][receiverReplicaIndex].isComplete();
  }

  /** Returns whether the other two machines lose enough between them to explain a node's losses. */
  boolean isSevereFor(NodeId node) {
    int first = node.getPeer(0).replicaIndex();
    int second = node.getPeer(1).replicaIndex();
    return isSevere(first, second) && isSevere(second, first);
  }

  private boolean isSevere(int senderReplicaIndex, int receiverReplicaIndex) {
    return scoresBySender[senderReplicaIndex].getExcess(receiverReplicaIndex) >= MIN_SEVERE_EXCESS
        || recentLosses[senderReplicaIndex][receiverReplicaIndex].areFrequent();
  }

  /**
   * Returns true once after each period of loss from one of the other two machines to the other.
   */
  boolean pollEndOfLoss(NodeId node) {
    boolean hasEnded = (endedReplicas & (1 << node.replicaIndex())) != 0;
    endedReplicas &= ~(1 << node.replicaIndex());
    return hasEnded;
  }

  /** Requires loss in both directions, because a second faulty sender or receiver explains one. */
  boolean isPresentFor(NodeId node) {
    int first = node.getPeer(0).replicaIndex();
    int second = node.getPeer(1).replicaIndex();
    return !isLossFree(first, second) && !isLossFree(second, first);
  }
}
