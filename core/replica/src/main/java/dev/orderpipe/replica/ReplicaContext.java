package dev.orderpipe.replica;

import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.replica.snapshot.SnapshotStore;
import dev.orderpipe.replica.stage.ApplyObserver;

/** The identity and resources of the replica {@code self}, which last as long as its process. */
public record ReplicaContext(
    NodeId self,
    ReplicaSettings settings,
    Environment environment,
    Transport transport,
    SnapshotStore snapshots,
    ApplyObserver observer) {
  public ReplicaContext {
    if (self.role() == Role.SEQUENCER) {
      throw new IllegalArgumentException("self must be a stage replica, but is " + self);
    }
  }

  Metrics getMetrics() {
    return environment.getMetrics();
  }
}
