package dev.orderpipe.cli.admin;

import dev.orderpipe.cli.support.DirectoryParameter;
import dev.orderpipe.cli.support.OptionRanges;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.process.RollingRestart;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code restart} command. */
@Command(
    name = "restart",
    description = {
      "Restart this machine's nodes with this build, while the cluster serves.",
      "Stops one node of each group at a time, once its peers are active and one of them leads."
          + " Returns when all are active again."
    })
public final class RestartCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private DirectoryParameter directory;
  @Mixin private HostOption host;
  @Mixin private WarmUpOption warmUp;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      defaultValue = "600",
      description =
          "How long to wait for the peers, and for a restarted node. Default: ${DEFAULT-VALUE}.")
  private int timeoutSeconds;

  @Override
  public Integer call() throws IOException {
    OptionRanges.checkRange("--timeout", timeoutSeconds, 1, Integer.MAX_VALUE);
    Cluster cluster = Cluster.open(directory.getDirectory());
    PrintWriter output = spec.commandLine().getOut();
    int nodeCount =
        new RollingRestart(
                cluster,
                host.selectHosts(cluster.config()),
                Duration.ofSeconds(timeoutSeconds),
                output::println)
            .restartNodes(warmUp.selectLimit(cluster, host.selectNodes(cluster.config())));
    output.println(nodeCount + " local nodes have restarted and are active.");
    return 0;
  }
}
