package dev.orderpipe.cli.backup;

import dev.orderpipe.backup.Restore;
import dev.orderpipe.supervisor.support.CommandException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code restore} command. */
@Command(
    name = "restore",
    description = "Create a cluster, with a new ID and new keys, from a backup.")
public final class RestoreCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(index = "0", paramLabel = "TARGET", description = "The backup directory.")
  private Path backup;

  @Parameters(index = "1", paramLabel = "DIR", description = "The cluster directory to create.")
  private Path directory;

  @Option(
      names = "--accept-data-loss",
      description = "Confirm that decisions after the backup are lost.")
  private boolean acceptDataLoss;

  @Option(
      names = "--accept-audit-gap",
      description =
          "Confirm that the audit record starts after a gap in the last two trading days.")
  private boolean acceptAuditGap;

  @Override
  public Integer call() throws IOException {
    if (!acceptDataLoss) {
      throw CommandException.forBadInput(
          "the restored cluster lacks every decision after the backup; confirm that with"
              + " --accept-data-loss");
    }
    PrintWriter output = spec.commandLine().getOut();
    Restore.restoreCluster(backup, directory.toAbsolutePath().normalize(), acceptAuditGap)
        .forEach(output::println);
    output.println(
        "Give each machine and gateway the new cluster.toml and keys, then run: orderpipe up "
            + directory);
    output.println("New withdrawals are then blocked until: orderpipe reconcile " + directory);
    return 0;
  }
}
