package dev.orderpipe.cli.backup;

import dev.orderpipe.backup.Rebuild;
import dev.orderpipe.cli.support.DirectoryParameter;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.supervisor.Cluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code rebuild} command. */
@Command(
    name = "rebuild",
    description = {
      "Recompute a stage that has lost all three disks, from older snapshots and the log since"
          + " then.",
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

  @Parameters(index = "2", paramLabel = "SOURCE", description = "The backup directory.")
  private Path source;

  @Option(
      names = "--from-copy",
      description =
          "SOURCE is an old copy of DIR, with data directories of this and the preceding stages.")
  private boolean isCopy;

  @Override
  public Integer call() throws IOException {
    Cluster cluster = Cluster.open(directory.getDirectory()).withCurrentSplits();
    PrintWriter output = spec.commandLine().getOut();
    Rebuild rebuild = new Rebuild(cluster, cluster.selectNode(name));
    long sequence =
        isCopy
            ? rebuild.rebuildFromCopy(new ClusterDirectory(source))
            : rebuild.rebuildFromBackup(source);
    output.println(
        name
            + " holds the checkpoint at sequence number "
            + sequence
            + ", and the log has the rest. Run: orderpipe up "
            + cluster.directory().path());
    return 0;
  }
}
