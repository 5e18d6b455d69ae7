package dev.orderpipe.control.health;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.record.EjectionCause;
import org.jspecify.annotations.Nullable;

/** One sequencer's current assessment of the 12 nodes: the input of the leader's policies. */
public interface ClusterHealth {
  NodeCondition getCondition(NodeId node);

  /** Returns the most severe cause for which the node could be ejected now. */
  EjectionCause getFault(NodeId node);

  /** Returns the time since a loss last counted against {@code node}. */
  default long getLossFreeNs(NodeId node) {
    return 0;
  }

  StoredCheckpoint getStoredCheckpoint(NodeId node);

  /** Returns how long the checkpoint at {@code index} has been this sequencer's newest, or 0. */
  default long getCheckpointAgeNs(long index) {
    return 0;
  }

  /**
   * Returns whether {@code sequencer} responds, and its audit record durably has every required row
   * through the stable checkpoint that a peer can supply.
   */
  default boolean holdsAuditRecord(NodeId sequencer) {
    return false;
  }

  /** Returns whether a replica has verified every file of its {@link #getStoredCheckpoint}. */
  default boolean hasVerifiedFiles(NodeId replica) {
    return true;
  }

  /** Returns whether the node last reported less than the minimum of free disk space. */
  default boolean isLowOnDisk(NodeId node) {
    return false;
  }

  /** Returns for how many open orders or undated IDs the node last reported memory, or 0. */
  default long getTableCapacity(NodeId node) {
    return 0;
  }

  /**
   * Returns the epoch that the replicas are told, which can exceed the logged one after a time as a
   * standby.
   */
  default int getEpoch() {
    return 0;
  }

  /** Returns the newest version that all nodes support, or 0 if one does not respond. */
  default int getCommonMaxVersion() {
    int version = Integer.MAX_VALUE;
    for (NodeId node : NodeId.ALL) {
      version =
          Math.min(
              version, getCondition(node) == NodeCondition.UNRESPONSIVE ? 0 : getMaxVersion(node));
    }
    return version;
  }

  /** Returns the newest version that the node last reported to support, or 0. */
  default int getMaxVersion(NodeId node) {
    return 0;
  }

  /** Returns the checkpoint at {@code index} if two nodes of a group hold it with equal digests. */
  default @Nullable StoredCheckpoint findMajorityCheckpoint(Role role, long index) {
    for (NodeId node : NodeId.getGroup(role)) {
      StoredCheckpoint stored = getStoredCheckpoint(node);
      if (stored.index() == index && stored.equals(getStoredCheckpoint(node.getPeer(0)))) {
        return stored;
      }
    }
    return null;
  }

  default int countNodes(Role role, NodeCondition condition) {
    int nodeCount = 0;
    for (int replicaIndex = 0; replicaIndex < NodeId.GROUP_SIZE; replicaIndex++) {
      if (getCondition(NodeId.of(role, replicaIndex)) == condition) {
        nodeCount++;
      }
    }
    return nodeCount;
  }

  /** Returns whether a majority of every group is live. */
  default boolean isAvailable() {
    for (Role role : Role.ALL) {
      if (countNodes(role, NodeCondition.LIVE) < NodeId.MAJORITY) {
        return false;
      }
    }
    return true;
  }
}
