package dev.orderpipe.control.health;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import org.jspecify.annotations.Nullable;

/**
 * Which nodes each sequencer receives reports from, as bit sets by node index. It distinguishes a
 * failed node from a failed path between that node and this sequencer.
 */
final class Reachability {
  private final NodeId self;
  private final int[] nodeSets = new int[NodeId.GROUP_SIZE];

  Reachability(NodeId self) {
    this.self = self;
  }

  static int getBit(NodeId node) {
    return 1 << node.index();
  }

  void setReachableNodes(NodeId sequencer, int nodeSet) {
    nodeSets[sequencer.replicaIndex()] = nodeSet;
  }

  /** Returns whether a sequencer other than this one and {@code node} itself reaches the node. */
  boolean isReachedByPeer(NodeId node) {
    return reaches(self.getPeer(0), node) || reaches(self.getPeer(1), node);
  }

  private boolean reaches(NodeId sequencer, NodeId node) {
    return !sequencer.equals(node) && (nodeSets[sequencer.replicaIndex()] & getBit(node)) != 0;
  }

  /**
   * Returns a stage without a majority in {@code ownNodeSet}, if a peer reaches all majorities. The
   * nodes of {@code excludedSet} count for nobody.
   */
  @Nullable Role findStageReachedOnlyByPeer(int ownNodeSet, int excludedSet) {
    boolean peerReachesAll =
        findUnreachableStage(nodeSets[self.getPeer(0).replicaIndex()] & ~excludedSet) == null
            || findUnreachableStage(nodeSets[self.getPeer(1).replicaIndex()] & ~excludedSet)
                == null;
    return peerReachesAll ? findUnreachableStage(ownNodeSet & ~excludedSet) : null;
  }

  private static @Nullable Role findUnreachableStage(int nodeSet) {
    for (Role stage : Role.STAGES) {
      int stageSet = ((1 << NodeId.GROUP_SIZE) - 1) * getBit(NodeId.of(stage, 0));
      if (Integer.bitCount(nodeSet & stageSet) < NodeId.MAJORITY) {
        return stage;
      }
    }
    return null;
  }
}
