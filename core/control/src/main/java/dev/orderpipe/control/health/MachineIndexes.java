package dev.orderpipe.control.health;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import java.util.Arrays;
import java.util.function.BiPredicate;

/**
 * Names each node's machine by a replica index of one group, so that the loss of a machine counts
 * against one replica index even if its nodes have different ones. A machine without a node of that
 * group takes a replica index that the other machines of its own group leave free.
 */
final class MachineIndexes {
  private static final int UNASSIGNED = -1;

  /** By node index. */
  private final int[] slots = new int[NodeId.COUNT];

  private final Role role;

  MachineIndexes(Role role) {
    this.role = role;
    updatePlacement(NodeId::equals);
  }

  int getReplicaIndex(NodeId node) {
    return slots[node.index()];
  }

  /** On a single machine, each node keeps its own replica index. */
  void updatePlacement(BiPredicate<NodeId, NodeId> isSameHost) {
    if (isSameHost.test(NodeId.of(role, 0), NodeId.of(role, 1))) {
      updatePlacement(NodeId::equals);
      return;
    }
    Arrays.fill(slots, UNASSIGNED);
    assignGroup(role, isSameHost);
    // The sequencers come first, and they exchange probes with every node.
    for (Role other : Role.ALL) {
      assignGroup(other, isSameHost);
    }
  }

  private void assignGroup(Role group, BiPredicate<NodeId, NodeId> isSameHost) {
    for (NodeId node : NodeId.getGroup(group)) {
      if (getReplicaIndex(node) != UNASSIGNED) {
        continue;
      }
      int replicaIndex = node.replicaIndex();
      while (replicaIndex == getReplicaIndex(node.getPeer(0))
          || replicaIndex == getReplicaIndex(node.getPeer(1))) {
        replicaIndex = (replicaIndex + 1) % NodeId.GROUP_SIZE;
      }
      for (NodeId neighbor : NodeId.ALL) {
        if (isSameHost.test(node, neighbor)) {
          slots[neighbor.index()] = replicaIndex;
        }
      }
    }
  }
}
