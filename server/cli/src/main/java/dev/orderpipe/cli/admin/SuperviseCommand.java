package dev.orderpipe.cli.admin;

import dev.orderpipe.cli.support.DirectoryParameter;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.process.Supervisor;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The process that {@code up} leaves behind and that a service manager can run. */
@Command(
    name = "supervise",
    description =
        "Start and restart the nodes that are assigned to this machine, in the foreground.")
public final class SuperviseCommand implements Callable<Integer> {
  @Mixin private DirectoryParameter directory;

  @Parameters(index = "1", paramLabel = "HOST", description = "This machine's name or address.")
  private String host;

  @Override
  public Integer call() throws IOException {
    Cluster cluster = Cluster.open(directory.getDirectory());
    new Supervisor(cluster, HostOption.resolveLocalHost(cluster.config(), host)).superviseNodes();
    return 0;
  }
}
