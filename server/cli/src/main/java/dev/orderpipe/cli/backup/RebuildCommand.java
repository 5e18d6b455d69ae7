package dev.orderpipe.cli.backup;

import dev.orderpipe.backup.Rebuild;
import dev.orderpipe.cli.support.DirectoryParameter;
import dev.orderpipe.supervisor.Cluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code rebuild} command. */
@Command(
    name = "rebuild",
    description = {
      "Recompute a stage that has lost all three disks, from a backup and the log since then.",
      "The sequencers must be running. It stops what 'up' started on this machine."
    })
public final class RebuildCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private DirectoryParameter directory;

  @Parameters(
      index = "1",
      paramLabel = "NAME",
      description = "The stage's replica on this machine.")
  private String name;

  @Parameters(index = "2", paramLabel = "TARGET", description = "The backup directory.")
  private Path backup;

  @Override
  public Integer call() throws IOException {
    Cluster cluster = Cluster.open(directory.getDirectory());
    PrintWriter output = spec.commandLine().getOut();
    output.println(Rebuild.rebuildReplica(cluster, cluster.selectNode(name), backup).formatText());
    output.println(
        name
            + " holds that checkpoint, and the log has the rest. Run: orderpipe up "
            + cluster.directory().path());
    return 0;
  }
}
