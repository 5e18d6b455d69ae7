package dev.orderpipe.control.policy;

import dev.orderpipe.control.health.ClusterHealth;
import dev.orderpipe.control.health.NodeCondition;
import dev.orderpipe.control.health.StoredCheckpoint;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.record.EjectionCause;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** A cluster whose nodes are live and fault-free unless a test says otherwise. */
public final class FakeHealth implements ClusterHealth {
  long lossFreeNs;
  public final Set<NodeId> unverifiedNodes = new HashSet<>();
  public final Set<NodeId> lowDiskNodes = new HashSet<>();
  public final Map<NodeId, NodeCondition> conditions = new HashMap<>();
  final Map<NodeId, Long> tableCapacities = new HashMap<>();
  private final Map<NodeId, Boolean> auditRecordStates = new HashMap<>();
  final Map<NodeId, Integer> maxVersions = new HashMap<>();
  final Map<NodeId, EjectionCause> faults = new HashMap<>();
  public final Map<NodeId, StoredCheckpoint> checkpoints = new HashMap<>();

  public void setHoldsAuditRecord(NodeId sequencer, boolean holdsRecord) {
    auditRecordStates.put(sequencer, holdsRecord);
  }

  @Override
  public boolean holdsAuditRecord(NodeId sequencer) {
    return auditRecordStates.getOrDefault(sequencer, true);
  }

  public void setSilent(NodeId node) {
    conditions.put(node, NodeCondition.UNRESPONSIVE);
    faults.put(node, EjectionCause.SILENCE);
  }

  void setConditions(Role role, NodeCondition... conditionsByReplica) {
    for (int replicaIndex = 0; replicaIndex < conditionsByReplica.length; replicaIndex++) {
      conditions.put(NodeId.of(role, replicaIndex), conditionsByReplica[replicaIndex]);
    }
  }

  @Override
  public long getLossFreeNs(NodeId node) {
    return lossFreeNs;
  }

  @Override
  public NodeCondition getCondition(NodeId node) {
    return conditions.getOrDefault(node, NodeCondition.LIVE);
  }

  @Override
  public boolean hasVerifiedFiles(NodeId replica) {
    return !unverifiedNodes.contains(replica);
  }

  @Override
  public boolean isLowOnDisk(NodeId node) {
    return lowDiskNodes.contains(node);
  }

  @Override
  public EjectionCause getFault(NodeId node) {
    return faults.getOrDefault(node, EjectionCause.NONE);
  }

  @Override
  public StoredCheckpoint getStoredCheckpoint(NodeId node) {
    return checkpoints.getOrDefault(node, StoredCheckpoint.NONE);
  }

  @Override
  public long getTableCapacity(NodeId node) {
    return tableCapacities.getOrDefault(node, 0L);
  }

  @Override
  public int getMaxVersion(NodeId node) {
    return maxVersions.getOrDefault(node, 1);
  }
}
