package dev.orderpipe.supervisor.process;

import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.support.Failures;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;

/** Like {@link ChildNodeMain}, for the supervisor that {@code up} starts. */
final class ChildSupervisorMain {
  private ChildSupervisorMain() {}

  static List<String> createArguments(ClusterDirectory directory, InetAddress host) {
    return List.of("supervise", directory.path().toString(), host.getHostAddress());
  }

  public static void main(String[] arguments) throws Exception {
    ChildProcess.detachFromParent();
    try {
      Cluster cluster = Cluster.open(new ClusterDirectory(Path.of(arguments[1])));
      new Supervisor(cluster, InetAddress.ofLiteral(arguments[2])).superviseNodes();
    } catch (Exception e) {
      System.exit(Failures.reportFailure(e, System.err::println));
    }
  }
}
