package dev.orderpipe.cli;

import dev.orderpipe.cli.traffic.SenderWarmUp;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.ChildNodeMain;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.LaunchMode;
import dev.orderpipe.supervisor.TemporaryCluster;
import dev.orderpipe.supervisor.support.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Loads the classes that nodes and commands need at their start, for {@code
 * scripts/build-class-archive}. It runs a whole cluster in this process, in the directory that its
 * argument names.
 */
final class ClassArchiveTraining {
  private static final Duration START_TIMEOUT = Duration.ofSeconds(20);

  private ClassArchiveTraining() {}

  public static void main(String[] arguments) throws IOException {
    String directory = arguments[0];
    Cluster cluster =
        Cluster.create(new ClusterDirectory(Path.of(directory)), TemporaryCluster.createConfig(1));
    for (NodeConfig node : cluster.config().getNodes()) {
      Thread.ofPlatform().daemon().start(() -> runNode(cluster.directory(), node));
    }
    try {
      if (Polling.waitUntil(START_TIMEOUT, () -> runCommand("status", directory, "--json") == 0)) {
        runCommand("status", directory);
        runCommand("account", directory, "1");
        SenderWarmUp.warmUpProcess(cluster.config());
      }
    } finally {
      cluster.clearSharedMemory(cluster.config().getNodes());
    }
  }

  private static void runNode(ClusterDirectory directory, NodeConfig node) {
    try {
      ChildNodeMain.main(
          ChildNodeMain.createArguments(directory, node, LaunchMode.FOREGROUND)
              .toArray(String[]::new));
    } catch (Exception e) {
      throw new IllegalStateException(node.name() + " failed", e);
    }
  }

  private static int runCommand(String... arguments) {
    return Main.createCommandLine(arguments).execute(arguments);
  }
}
