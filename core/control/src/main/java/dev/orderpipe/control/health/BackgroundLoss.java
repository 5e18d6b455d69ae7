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

  /** By sender slot and receiver slot. */
  private final LossFreeRun[][] runs = new LossFreeRun[NodeId.GROUP_SIZE][NodeId.GROUP_SIZE];

  BackgroundLoss() {
    for (LossFreeRun[] row : runs) {
      Arrays.setAll(row, _ -> new LossFreeRun(LOSS_FREE_RUN_DATAGRAMS));
    }
  }

  void addSample(NodeId sender, NodeId receiver, long receivedCount, long lostCount) {
    runs[sender.slot()][receiver.slot()].addSample(receivedCount, lostCount);
  }

  /** Requires loss in both directions, because a second faulty sender or receiver explains one. */
  boolean isPresentFor(NodeId node) {
    int first = node.getPeer(0).slot();
    int second = node.getPeer(1).slot();
    return !runs[first][second].isComplete() && !runs[second][first].isComplete();
  }
}
