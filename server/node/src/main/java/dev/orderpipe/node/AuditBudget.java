package dev.orderpipe.node;

import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.recorder.store.AuditLimits;
import java.net.InetAddress;

/** Divides half of a disk of {@code diskBytes} among the audit records on {@code host}. */
record AuditBudget(InetAddress host, long diskBytes) {
  AuditLimits computeLimits(ClusterConfig cluster) {
    long sequencerCount =
        cluster.getNodesOn(host).stream()
            .filter(node -> node.id().role() == Role.SEQUENCER)
            .count();
    long configuredBytes = cluster.limits().auditRecordMib() << 20;
    return new AuditLimits(
        cluster.limits().logRetentionMib() << 20,
        configuredBytes == 0 ? diskBytes / 2 / Math.max(1, sequencerCount) : configuredBytes);
  }
}
