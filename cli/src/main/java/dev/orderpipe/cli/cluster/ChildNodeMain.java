package dev.orderpipe.cli.cluster;

import dev.orderpipe.cli.support.ErrorHandler;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.protocol.config.NodeConfig;
import java.nio.file.Path;
import java.util.List;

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
      ClusterDirectory directory, NodeConfig node, LaunchMode mode, boolean injectFaults) {
    return List.of(
        "node",
        directory.path().toString(),
        node.name(),
        mode.name(),
        String.valueOf(injectFaults));
  }

  public static void main(String[] arguments) throws Exception {
    try {
      Cluster cluster = Cluster.open(new ClusterDirectory(Path.of(arguments[1])));
      new NodeRunner(cluster, cluster.selectNode(arguments[2]))
          .runNode(LaunchMode.valueOf(arguments[3]), Boolean.parseBoolean(arguments[4]));
    } catch (Exception e) {
      System.exit(ErrorHandler.reportFailure(e, System.err::println));
    }
  }
}
