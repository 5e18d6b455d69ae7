package dev.orderpipe.control.policy;

import dev.orderpipe.control.health.ClusterHealth;
import dev.orderpipe.control.state.ControlRecord;
import dev.orderpipe.control.state.ControlRecord.Configure;
import dev.orderpipe.control.state.ControlRecord.TestCluster;
import dev.orderpipe.control.state.PartitionSettings;
import dev.orderpipe.control.state.SequencerState;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Starts an empty log with the configuration and a random key for the request index. */
public final class ConfigurePolicy implements Policy {
  private final PartitionSettings settings;
  private final RandomGenerator random;

  public ConfigurePolicy(PartitionSettings settings, RandomGenerator random) {
    this.settings = settings;
    this.random = random;
  }

  @Override
  public @Nullable ControlRecord selectRecord(
      SequencerState state, ClusterHealth health, long nowNs) {
    // The child of a split has no empty log, unless an operator has formatted all its sequencers.
    if (state.getSettings() != null || settings.partition() >= settings.partitionCount()) {
      return null;
    }
    return settings.testCluster() && !state.isTestCluster()
        ? new TestCluster()
        : new Configure(settings, random.nextLong(), random.nextLong());
  }
}
