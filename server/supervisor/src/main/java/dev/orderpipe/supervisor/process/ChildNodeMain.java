package dev.orderpipe.supervisor.process;

import dev.orderpipe.io.system.disk.PrivateFiles;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.LaunchMode;
import dev.orderpipe.supervisor.node.ChildStarter;
import dev.orderpipe.supervisor.node.NodeOpener;
import dev.orderpipe.supervisor.node.NodeRunner;
import dev.orderpipe.supervisor.support.Failures;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;

/**
 * The entry point of a node that another {@code orderpipe} process starts. Unlike the {@code node}
 * command it needs no command line parser, which takes a quarter of a node's start-up time.
 */
public final class ChildNodeMain {
  private ChildNodeMain() {}

  /**
   * They begin like the {@code node} command's, so that all nodes look alike in process listings.
   */
  public static List<String> createArguments(
      ClusterDirectory directory, NodeConfig node, LaunchMode mode) {
    return List.of("node", directory.path().toString(), node.name(), mode.name());
  }

  public static void main(String[] arguments) throws Exception {
    runNode(arguments, _ -> NodeOpener.DEFAULT);
  }

  public static void runNode(
      String[] arguments, Function<ClusterDirectory, NodeOpener> createOpener) throws Exception {
    ChildProcess.detachFromParent();
    PrivateFiles.restrictCreationMask();
    try {
      Cluster cluster =
          ChildStarter.openCluster(new ClusterDirectory(Path.of(arguments[1])), arguments[2]);
      new NodeRunner(cluster, cluster.selectNode(arguments[2]))
          .runNode(LaunchMode.valueOf(arguments[3]), createOpener.apply(cluster.directory()));
    } catch (Exception e) {
      System.exit(Failures.reportFailure(e, System.err::println));
    }
  }
}
