package dev.orderpipe.cli.backup;

import dev.orderpipe.backup.AccountExport;
import dev.orderpipe.cli.support.DirectoryParameter;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.support.CommandException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code accounts} command. */
@Command(
    name = "accounts",
    description = "Export all accounts and positions as CSV, at one sequence number per partition.")
public final class AccountsCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private DirectoryParameter directory;

  @Option(
      names = "--output",
      paramLabel = "FILE",
      required = true,
      description = "The file to write, which only its owner can read.")
  private Path outputFile;

  @Option(
      names = "--positions",
      paramLabel = "FILE",
      description = "A second file, for the positions of the cash accounts.")
  private @Nullable Path positionFile;

  @Override
  public Integer call() throws IOException {
    if (positionFile != null
        && positionFile
            .toAbsolutePath()
            .normalize()
            .equals(outputFile.toAbsolutePath().normalize())) {
      throw CommandException.forBadInput("--positions and --output must be different files");
    }
    Cluster cluster = Cluster.open(directory.getDirectory());
    for (AccountExport.Summary summary :
        AccountExport.writeAccounts(cluster, outputFile, positionFile)) {
      spec.commandLine()
          .getErr()
          .printf(
              "Partition %s: %s accounts at sequence number %s.%n",
              summary.partition(), summary.accountCount(), summary.sequence());
    }
    return 0;
  }
}
