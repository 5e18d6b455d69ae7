package dev.orderpipe.supervisor.split;

import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.io.system.scheduling.PollingSettings;
import dev.orderpipe.node.split.SplitClient;
import dev.orderpipe.node.split.SplitLayout;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.protocol.partition.SplitPlan;
import dev.orderpipe.protocol.slot.SplitMessage.AttemptState;
import java.io.IOException;

/** A {@link SplitClient} on this machine's network. Only one thread may use it. */
public final class SplitConnection implements AutoCloseable {
  private final SystemEnvironment environment = new SystemEnvironment(PollingSettings.PORTABLE);
  private final SplitFiles files;
  private final SplitClient client;

  public SplitConnection(ClusterDirectory directory) throws IOException {
    files = new SplitFiles(directory);
    client =
        new SplitClient(
            environment,
            directory.getKeyFiles().readClientKey(Principals.OPERATOR),
            (agent, condition) -> {
              while (!condition.getAsBoolean()) {
                environment.runCycle(agent);
              }
            });
  }

  public SplitClient getClient() {
    return client;
  }

  /** Asks the nodes for splits that {@code config} lacks, and stores them in the directory. */
  public SplitLayout updateLayout(ClusterConfig config) throws IOException {
    SplitLayout stored = files.readLayout(config);
    SplitPlan plan = stored.pending();
    // A child's data is deleted only if its parent reports the attempt as CANCELLED.
    AttemptState state = plan.exists() ? client.queryState(config, plan) : AttemptState.CANCELLED;
    if (state == AttemptState.PENDING || state == AttemptState.UNKNOWN) {
      return stored;
    } else if (plan.exists() && state == AttemptState.CANCELLED) {
      files.cancelPlan(plan, config);
    }
    SplitLayout found =
        client.discoverSplits(
            state == AttemptState.COMMITTED ? client.addSplits(config, plan.child()) : config);
    files.storeLayout(found, state == AttemptState.COMMITTED ? plan : SplitPlan.NONE);
    return files.readLayout(found.config());
  }

  /**
   * Stores the pending split as committed if its child has forked. A parent that has lost data may
   * have failed before this machine learned of the commit.
   */
  public static void storeForkedChild(ClusterDirectory directory, ClusterConfig config)
      throws IOException {
    SplitLayout stored = new SplitFiles(directory).readLayout(config);
    if (stored.listPendingNodes().isEmpty()) {
      return;
    }
    try (SplitConnection connection = new SplitConnection(directory)) {
      ClusterConfig grown = connection.client.addForkedChild(stored);
      connection.files.storeLayout(new SplitLayout(grown, SplitPlan.NONE), stored.pending());
    }
  }

  @Override
  public void close() {
    environment.close();
  }
}
