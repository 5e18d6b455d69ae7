package dev.orderpipe.control.policy;

import dev.orderpipe.control.health.ClusterHealth;
import dev.orderpipe.control.health.NodeCondition;
import dev.orderpipe.control.state.ControlRecord;
import dev.orderpipe.control.state.ControlRecord.VersionActivated;
import dev.orderpipe.control.state.SequencerState;
import dev.orderpipe.protocol.NodeId;
import org.jspecify.annotations.Nullable;

/**
 * Answers an operator's {@code ActivateVersion}: with that version if all nodes respond and support
 * it, and otherwise with the active one. So no command can stop a stage (P14).
 */
public final class VersionPolicy implements Policy {
  @Override
  public @Nullable ControlRecord selectRecord(
      SequencerState state, ClusterHealth health, long nowNs) {
    int requestedVersion = state.getRequestedVersion();
    if (requestedVersion <= state.getActiveVersion()) {
      return null;
    }
    boolean isSupported =
        NodeId.ALL.stream()
            .allMatch(
                node ->
                    health.getCondition(node) != NodeCondition.UNRESPONSIVE
                        && health.getMaxVersion(node) >= requestedVersion);
    return new VersionActivated(isSupported ? requestedVersion : state.getActiveVersion());
  }
}
