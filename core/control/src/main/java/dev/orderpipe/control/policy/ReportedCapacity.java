package dev.orderpipe.control.policy;

import dev.orderpipe.control.health.ClusterHealth;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;

/** The lowest {@link ClusterHealth#getTableCapacity} of a stage's replicas that reported one. */
record ReportedCapacity(long minimum, int reportCount) {
  static ReportedCapacity collect(Role stage, ClusterHealth health) {
    long minimum = Long.MAX_VALUE;
    int reportCount = 0;
    for (NodeId node : NodeId.getGroup(stage)) {
      long capacity = health.getTableCapacity(node);
      if (capacity > 0) {
        minimum = Math.min(minimum, capacity);
        reportCount++;
      }
    }
    return new ReportedCapacity(minimum, reportCount);
  }
}
