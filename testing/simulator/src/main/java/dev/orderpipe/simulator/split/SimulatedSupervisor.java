package dev.orderpipe.simulator.split;

import dev.orderpipe.node.split.SplitClient;
import dev.orderpipe.node.split.SplitLayout;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.partition.SplitPlan;
import dev.orderpipe.protocol.slot.SplitMessage.AttemptState;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Does what all supervisors of one site do about splits, whenever the scenario calls it. */
final class SimulatedSupervisor {
  /** Creates the nodes of the pending child of {@code layout}. */
  interface ChildFactory {
    SimulatedChild createChild(SplitLayout layout);
  }

  private final Map<Integer, SimulatedChild> childrenByPartition = new TreeMap<>();
  private final ClusterConfig initialConfig;
  private final SplitClient client;
  private final ChildFactory factory;
  private ClusterConfig config;
  private @Nullable SimulatedChild pending;

  SimulatedSupervisor(ClusterConfig config, SplitClient client, ChildFactory factory) {
    this.config = config;
    this.client = client;
    this.factory = factory;
    initialConfig = config;
  }

  /** Returns the configuration with the splits that this site has learned of. */
  ClusterConfig getConfig() {
    return config;
  }

  /** Returns the configuration of a machine that has learned of no split. */
  ClusterConfig getInitialConfig() {
    return initialConfig;
  }

  /** Returns the committed children and the pending one, by partition. */
  Map<Integer, SimulatedChild> getChildren() {
    return childrenByPartition;
  }

  void updateChildren() throws IOException {
    if (pending != null) {
      SplitPlan plan = pending.getPlan();
      AttemptState state = client.queryState(config, plan);
      if (state == AttemptState.CANCELLED) {
        pending.discardNodes();
        childrenByPartition.remove(plan.child());
      } else if (state == AttemptState.COMMITTED) {
        config = client.addSplits(config, plan.child());
      }
      if (state != AttemptState.CANCELLED && config.getPartitionCount() <= plan.child()) {
        return;
      }
      pending = null;
    }
    SplitLayout layout = client.discoverSplits(config);
    config = layout.config();
    if (layout.pending().exists()) {
      pending = factory.createChild(layout);
      childrenByPartition.put(layout.pending().child(), pending);
    }
  }
}
