package dev.orderpipe.supervisor.process;

import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.node.ChildStarter;
import dev.orderpipe.supervisor.support.Failures;
import java.nio.file.Path;

/** Prints the JVM options for {@code orderpipe node DIR NAME}, given its two arguments. */
final class NodeOptionsPrinter {
  private NodeOptionsPrinter() {}

  public static void main(String[] arguments) throws Exception {
    try {
      Cluster cluster =
          ChildStarter.openCluster(new ClusterDirectory(Path.of(arguments[0])), arguments[1]);
      System.out.println(
          JavaCommands.readNodeOptions(cluster.config(), cluster.selectNode(arguments[1])));
    } catch (Exception e) {
      System.exit(Failures.reportFailure(e, System.err::println));
    }
  }
}
