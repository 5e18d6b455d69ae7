package dev.orderpipe.control.health;

import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.record.EjectionCause;
import java.util.Arrays;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Attributes the loss measured on all links to a sender or a receiver. */
final class LossMatrix {
  private static final double FAULT_THRESHOLD = 4;

  /** Without background loss, a few losses on one node's links are already significant. */
  private static final double CLEAN_GROUP_FAULT_THRESHOLD = 2;

  /** Under background loss, chance alone produces larger differences between nodes. */
  private static final double BACKGROUND_LOSS_FAULT_THRESHOLD = 6;

  private static final double RECOVERY_THRESHOLD = 0.25;

  /** The scores of all nodes in one direction. */
  private final class Direction {
    /** Without the losses that the fault of the node at the other end explains. */
    final LossScore[] scores = createScores();

    /** With all losses between nodes, and none of a gateway. */
    final LossScore[] unfilteredScores = createScores();

    final boolean[] lossy = new boolean[NodeId.COUNT];

    /** The nodes that are lossy by {@link #getExclusiveEvidence}. */
    final boolean[] exclusivelyLossy = new boolean[NodeId.COUNT];

    private final boolean isOutbound;

    Direction(boolean isOutbound) {
      this.isOutbound = isOutbound;
    }

    private static LossScore[] createScores() {
      return NodeId.ALL.stream()
          .map(node -> new LossScore(node.replicaIndex()))
          .toArray(LossScore[]::new);
    }

    void addCounts(
        NodeId node, NodeId peer, long receivedCount, long lostCount, boolean causedByPeer) {
      int peerReplicaIndex = machinesByRole[node.role().index()].getReplicaIndex(peer);
      unfilteredScores[node.index()].addCounts(peerReplicaIndex, receivedCount, lostCount);
      if (causedByPeer) {
        scores[node.index()].addExplainedCount(peerReplicaIndex, receivedCount);
      } else {
        scores[node.index()].addCounts(peerReplicaIndex, receivedCount, lostCount);
      }
    }

    void updateSums() {
      for (int i = 0; i < NodeId.COUNT; i++) {
        scores[i].updateSums();
        unfilteredScores[i].updateSums();
      }
    }

    void clearNode(NodeId node) {
      scores[node.index()].reset();
      unfilteredScores[node.index()].reset();
    }

    boolean isLossy(NodeId node) {
      return lossy[node.index()] || exclusivelyLossy[node.index()];
    }

    double getEvidence(NodeId node) {
      return scores[node.index()].getEvidence();
    }

    /** Returns whether the node is a more likely cause of a loss than a peer with that evidence. */
    boolean explainsLoss(NodeId node, double peerEvidence) {
      return exclusivelyLossy[node.index()]
          || (lossy[node.index()] && getEvidence(node) > peerEvidence);
    }

    /**
     * Loss that the group shares belongs to the network, and no ejection would remove it. Only a
     * new loss makes a node lossy: after shared loss has ended, its peers' evidence may decay
     * first.
     */
    void classifyNode(NodeId node) {
      double excess = getEvidence(node) - 2 * getGroupEvidence(node);
      lossy[node.index()] =
          lossy[node.index()]
              ? excess >= RECOVERY_THRESHOLD
              : excess >= getFaultThreshold(node)
                  && !getBackground(node).isSevereFor(node)
                  && scores[node.index()].hasNewLoss()
                  && (!hasHistory(node)
                      || hasHistory(node.getPeer(0))
                      || hasHistory(node.getPeer(1)));
      exclusivelyLossy[node.index()] =
          exclusivelyLossy[node.index()]
              ? getExclusiveEvidence(node) >= RECOVERY_THRESHOLD
              : scores[node.index()].hasNewLoss()
                  && getExclusiveEvidence(node) >= BACKGROUND_LOSS_FAULT_THRESHOLD;
    }

    /**
     * Returns the evidence that the node loses datagrams with both other machines, of which one
     * loses none with the other. A fault of that other machine then cannot hide the node's fault.
     */
    private double getExclusiveEvidence(NodeId node) {
      double evidence = 0;
      for (int peer = 0; peer < 2; peer++) {
        int replicaIndex = node.getPeer(peer).replicaIndex();
        int otherReplicaIndex = node.getPeer(1 - peer).replicaIndex();
        if (isOutbound
            ? getBackground(node).isLossFree(otherReplicaIndex, replicaIndex)
            : getBackground(node).isLossFree(replicaIndex, otherReplicaIndex)) {
          LossScore unfiltered = unfilteredScores[node.index()];
          double excess =
              Math.min(unfiltered.getExcess(replicaIndex), unfiltered.getExcess(otherReplicaIndex));
          evidence =
              Math.max(evidence, Math.min(excess, scores[node.index()].getExcess(replicaIndex)));
        }
      }
      return evidence;
    }

    /** Takes the worse peer if the better one may be better only by chance, or by its restart. */
    private double getGroupEvidence(NodeId node) {
      NodeId first = node.getPeer(0);
      NodeId second = node.getPeer(1);
      return getBackground(node).isPresentFor(node) || !hasHistory(first) || !hasHistory(second)
          ? Math.max(getEvidence(first), getEvidence(second))
          : Math.min(getEvidence(first), getEvidence(second));
    }

    private boolean hasHistory(NodeId node) {
      return scores[node.index()].hasHistory();
    }

    /**
     * Returns the node with the most excess losses, among those not yet found lossy. Under
     * background loss probes would only add evidence against an arbitrary node.
     */
    @Nullable NodeId findSuspect() {
      NodeId suspect = null;
      double maxExcess = 0;
      for (int i = 0; i < NodeId.COUNT; i++) {
        if (!isLossy(NodeId.ALL.get(i))
            && scores[i].getTotalExcess() > maxExcess
            && !getBackground(NodeId.ALL.get(i)).isPresentFor(NodeId.ALL.get(i))) {
          suspect = NodeId.ALL.get(i);
          maxExcess = scores[i].getTotalExcess();
        }
      }
      return suspect;
    }

    private double getFaultThreshold(NodeId node) {
      if (getBackground(node).isPresentFor(node)) {
        return BACKGROUND_LOSS_FAULT_THRESHOLD;
      }
      boolean peersClean =
          scores[node.getPeer(0).index()].isPathClean()
              && scores[node.getPeer(1).index()].isPathClean();
      return peersClean ? CLEAN_GROUP_FAULT_THRESHOLD : FAULT_THRESHOLD;
    }
  }

  private final MachineIndexes[] machinesByRole =
      Role.ALL.stream().map(MachineIndexes::new).toArray(MachineIndexes[]::new);
  private final BackgroundLoss[] backgroundsByRole =
      Arrays.stream(machinesByRole).map(BackgroundLoss::new).toArray(BackgroundLoss[]::new);
  private final Direction inbound = new Direction(/* isOutbound= */ false);
  private final Direction outbound = new Direction(/* isOutbound= */ true);
  private final LinkCounters[] nodeCounters = new LinkCounters[NodeId.COUNT];
  private final @Nullable LinkCounters[] gatewayCounters =
      new LinkCounters[Limits.MAX_GATEWAY_ID + 1];

  LossMatrix() {
    for (NodeId receiver : NodeId.ALL) {
      nodeCounters[receiver.index()] =
          new LinkCounters(
              (sender, received, lost) -> addNodeSample(sender, receiver, received, lost));
    }
  }

  void updatePlacement(BiPredicate<NodeId, NodeId> isSameHost) {
    for (MachineIndexes machines : machinesByRole) {
      machines.updatePlacement(isSameHost);
    }
  }

  private BackgroundLoss getBackground(NodeId node) {
    return backgroundsByRole[node.role().index()];
  }

  /** Returns the input for the totals that {@code receiver} reports. */
  LinkCounters getNodeCounters(NodeId receiver) {
    return nodeCounters[receiver.index()];
  }

  /** Returns the input for the totals that a gateway reports. */
  LinkCounters getGatewayCounters(int gatewayId) {
    LinkCounters counters = gatewayCounters[gatewayId];
    if (counters == null) {
      counters =
          new LinkCounters(
              (sender, received, lost) -> addGatewaySample(sender, gatewayId, received, lost));
      gatewayCounters[gatewayId] = counters;
    }
    return counters;
  }

  /** Adds the datagrams that {@code receiver} counted since its previous report. */
  private void addNodeSample(NodeId sender, NodeId receiver, long receivedCount, long lostCount) {
    for (BackgroundLoss background : backgroundsByRole) {
      background.addSample(sender, receiver, receivedCount, lostCount);
    }
    boolean causedBySender = outbound.explainsLoss(sender, inbound.getEvidence(receiver));
    boolean causedByReceiver = inbound.explainsLoss(receiver, outbound.getEvidence(sender));
    // Between two faulty nodes the losses count for both, or each would clear the other.
    inbound.addCounts(
        receiver, sender, receivedCount, lostCount, causedBySender && !causedByReceiver);
    outbound.addCounts(
        sender, receiver, receivedCount, lostCount, causedByReceiver && !causedBySender);
  }

  /** Gateways are spread over the three scores, so no single gateway can get a node ejected. */
  private void addGatewaySample(NodeId sender, int gatewayId, long receivedCount, long lostCount) {
    if (sender.role() == Role.REPLY) {
      outbound.scores[sender.index()].addCounts(
          gatewayId % NodeId.GROUP_SIZE, receivedCount, lostCount);
    }
  }

  /** Discards the evidence against a node, because an outage explains it. */
  void clearNode(NodeId node) {
    inbound.clearNode(node);
    outbound.clearNode(node);
  }

  /** Updates the results of {@link #getFault}. */
  void classifyNodes() {
    for (BackgroundLoss background : backgroundsByRole) {
      background.updateSums();
    }
    inbound.updateSums();
    outbound.updateSums();
    for (NodeId node : NodeId.ALL) {
      if (getBackground(node).pollEndOfLoss(node) && getFault(node) == EjectionCause.NONE) {
        // Its earlier losses were not exclusive.
        inbound.unfilteredScores[node.index()].reset();
        outbound.unfilteredScores[node.index()].reset();
      }
      inbound.classifyNode(node);
      outbound.classifyNode(node);
    }
  }

  /** Returns whether the latest {@link #classifyNodes} has counted a loss against {@code node}. */
  boolean hasNewLoss(NodeId node) {
    return inbound.scores[node.index()].hasNewLoss() || outbound.scores[node.index()].hasNewLoss();
  }

  /** Returns whether probes of {@code node} would only measure a loss of the whole network. */
  boolean hasBackgroundLoss(NodeId node) {
    return getBackground(node).isPresentFor(node);
  }

  @Nullable NodeId findInboundSuspect() {
    return inbound.findSuspect();
  }

  @Nullable NodeId findOutboundSuspect() {
    return outbound.findSuspect();
  }

  /** Unlike {@link #getFault}, also finds the inbound loss of a node with both kinds. */
  boolean hasFault(NodeId node, EjectionCause loss) {
    return (loss == EjectionCause.INBOUND_LOSS ? inbound : outbound).isLossy(node);
  }

  EjectionCause getFault(NodeId node) {
    if (outbound.isLossy(node)) {
      return EjectionCause.OUTBOUND_LOSS;
    }
    return inbound.isLossy(node) ? EjectionCause.INBOUND_LOSS : EjectionCause.NONE;
  }
}
