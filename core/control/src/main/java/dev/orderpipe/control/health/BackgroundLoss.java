package dev.orderpipe.control.health;

import dev.orderpipe.protocol.NodeId;
import java.util.Arrays;

/**
 * Distinguishes loss in the whole network from the loss of one node or machine. The control group
 * for a node is the traffic between the other two slots, which its own fault cannot affect.
 */
final class BackgroundLoss {
  /** At 0.2% loss, a run of this many datagrams without a loss has a probability of 0.25%. */
  private static final long LOSS_FREE_RUN_DATAGRAMS = 3000;

  private static final double MIN_SEVERE_EXCESS = 3;

  private final MachineSlots machines;
  private final LossScore[] scoresBySenderSlot = new LossScore[NodeId.GROUP_SIZE];

  /** By sender slot and receiver slot. */
  private final LossFreeRun[][] runs = new LossFreeRun[NodeId.GROUP_SIZE][NodeId.GROUP_SIZE];

  private final RecentLosses[][] recentLosses =
      new RecentLosses[NodeId.GROUP_SIZE][NodeId.GROUP_SIZE];

  /** One bit for each slot whose control traffic has just become loss-free in one direction. */
  private int endedSlots;

  /** Serves the nodes of the group whose slots {@code machines} uses. */
  BackgroundLoss(MachineSlots machines) {
    this.machines = machines;
    // These sums only decay. A run would clear them long before those of a single node.
    Arrays.setAll(scoresBySenderSlot, slot -> new LossScore(slot, Long.MAX_VALUE));
    for (RecentLosses[] row : recentLosses) {
      Arrays.setAll(row, _ -> new RecentLosses());
    }
    for (LossFreeRun[] row : runs) {
      Arrays.setAll(row, _ -> new LossFreeRun(LOSS_FREE_RUN_DATAGRAMS));
    }
  }

  void addSample(NodeId sender, NodeId receiver, long receivedCount, long lostCount) {
    int senderSlot = machines.getSlot(sender);
    int receiverSlot = machines.getSlot(receiver);
    boolean wasLossFree = isLossFree(senderSlot, receiverSlot);
    runs[senderSlot][receiverSlot].addSample(receivedCount, lostCount);
    if (senderSlot != receiverSlot && !wasLossFree && isLossFree(senderSlot, receiverSlot)) {
      endedSlots |= ~((1 << senderSlot) | (1 << receiverSlot));
    }
    recentLosses[senderSlot][receiverSlot].addSample(receivedCount, lostCount);
    scoresBySenderSlot[senderSlot].addCounts(receiverSlot, receivedCount, lostCount);
  }

  void updateSums() {
    for (LossScore score : scoresBySenderSlot) {
      score.updateSums();
    }
  }

  boolean isLossFree(int senderSlot, int receiverSlot) {
    return runs[senderSlot][receiverSlot].isComplete();
  }

  /** Returns whether the other two slots lose enough between them to explain a node's losses. */
  boolean isSevereFor(NodeId node) {
    int first = node.getPeer(0).slot();
    int second = node.getPeer(1).slot();
    return isSevere(first, second) && isSevere(second, first);
  }

  private boolean isSevere(int senderSlot, int receiverSlot) {
    return scoresBySenderSlot[senderSlot].getExcess(receiverSlot) >= MIN_SEVERE_EXCESS
        || recentLosses[senderSlot][receiverSlot].areFrequent();
  }

  /** Returns true once after each period of loss from one of the other two slots to the other. */
  boolean pollEndOfLoss(NodeId node) {
    boolean hasEnded = (endedSlots & (1 << node.slot())) != 0;
    endedSlots &= ~(1 << node.slot());
    return hasEnded;
  }

  /** Requires loss in both directions, because a second faulty sender or receiver explains one. */
  boolean isPresentFor(NodeId node) {
    int first = node.getPeer(0).slot();
    int second = node.getPeer(1).slot();
    return !isLossFree(first, second) && !isLossFree(second, first);
  }
}
