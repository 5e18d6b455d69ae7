package dev.orderpipe.control.policy;

import dev.orderpipe.control.health.ClusterHealth;
import dev.orderpipe.control.state.ControlRecord;
import dev.orderpipe.control.state.ControlRecord.VersionActivated;
import dev.orderpipe.control.state.SequencerState;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers an operator's {@code ActivateVersion}: with that version if all nodes respond and support
 * it, and otherwise with the active one. So no command can stop a stage (P14).
 */
public final class VersionPolicy implements Policy {
  private final IntSupplier standbyMaxVersion;

  /** {@code standbyMaxVersion} is the newest version that all nodes of the standby site support. */
  public VersionPolicy(IntSupplier standbyMaxVersion) {
    this.standbyMaxVersion = standbyMaxVersion;
  }

  @Override
  public @Nullable ControlRecord selectRecord(
      SequencerState state, ClusterHealth health, long nowNs) {
    int requestedVersion = state.getRequestedVersion();
    if (requestedVersion <= state.getActiveVersion()) {
      return null;
    }
    boolean isSupported =
        Math.min(health.getCommonMaxVersion(), standbyMaxVersion.getAsInt()) >= requestedVersion;
    return new VersionActivated(isSupported ? requestedVersion : state.getActiveVersion());
  }
}
