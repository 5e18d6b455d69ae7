package dev.orderpipe.control.health;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import java.util.Arrays;

/** The {@link NodeTracker} of each node of a partition, and the queries that span several nodes. */
final class TrackerTable {
  private final NodeTracker[] trackers = new NodeTracker[NodeId.COUNT];

  TrackerTable() {
    Arrays.setAll(trackers, _ -> new NodeTracker());
  }

  void resetNode(NodeId node) {
    trackers[node.index()] = new NodeTracker();
  }

  NodeTracker getTracker(NodeId node) {
    return trackers[node.index()];
  }

  long getValidIndex(NodeId node) {
    return getTracker(node).getValidIndex();
  }

  long getMajorityIndex(Role stage) {
    return NodeId.getMajorityMark(
        getValidIndex(NodeId.of(stage, 0)),
        getValidIndex(NodeId.of(stage, 1)),
        getValidIndex(NodeId.of(stage, 2)));
  }

  boolean isSlotRecovering(int replicaIndex, long nowNs) {
    for (int i = 0; i < Role.ALL.size(); i++) {
      NodeCondition condition =
          getTracker(NodeId.of(Role.ALL.get(i), replicaIndex)).getCondition(nowNs);
      if (condition == NodeCondition.LOADING || condition == NodeCondition.CATCHING_UP) {
        return true;
      }
    }
    return false;
  }

  int getNodesReportedWithin(long intervalNs, long nowNs) {
    int nodeSet = 0;
    for (NodeId node : NodeId.ALL) {
      NodeTracker tracker = getTracker(node);
      if (tracker.hasReported() && tracker.getSilenceNs(nowNs) < intervalNs) {
        nodeSet |= Reachability.getBit(node);
      }
    }
    return nodeSet;
  }

  /** Returns the bit set of the nodes whose own reports show that they do not work. */
  int getNonWorkingNodes(long nowNs) {
    int nodeSet = 0;
    for (NodeId node : NodeId.ALL) {
      NodeTracker tracker = getTracker(node);
      if (tracker.isResponsive(nowNs) && !tracker.isWorking(nowNs)) {
        nodeSet |= Reachability.getBit(node);
      }
    }
    return nodeSet;
  }

  boolean hasLowDisk(long nowNs) {
    for (NodeId node : NodeId.ALL) {
      NodeTracker tracker = getTracker(node);
      if (tracker.hasLowDisk()
          && tracker.isResponsive(nowNs)
          && !(hasFreeDisk(node.getPeer(0), nowNs) && hasFreeDisk(node.getPeer(1), nowNs))) {
        return true;
      }
    }
    return false;
  }

  private boolean hasFreeDisk(NodeId node, long nowNs) {
    return getTracker(node).isResponsive(nowNs) && !getTracker(node).hasLowDisk();
  }
}
