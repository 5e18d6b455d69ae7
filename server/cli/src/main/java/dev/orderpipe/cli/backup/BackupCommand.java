package dev.orderpipe.cli.backup;

import dev.orderpipe.backup.Backup;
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

/** The {@code backup} command. */
@Command(
    name = "backup",
    description = "Copy a running cluster's state, or update an earlier copy, and verify it.")
public final class BackupCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private DirectoryParameter directory;

  @Parameters(index = "1", paramLabel = "TARGET", description = "The backup directory.")
  private Path target;

  @Override
  public Integer call() throws IOException {
    PrintWriter output = spec.commandLine().getOut();
    Backup.updateBackup(
        Cluster.open(directory.getDirectory()), target.toAbsolutePath(), output::println);
    output.println("The backup in " + target + " is complete and verified.");
    return 0;
  }
}
