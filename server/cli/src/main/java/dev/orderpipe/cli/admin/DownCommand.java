package dev.orderpipe.cli.admin;

import dev.orderpipe.cli.support.DirectoryParameter;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.supervisor.process.BackgroundStopper;
import dev.orderpipe.supervisor.support.CommandException;
import java.io.IOException;
import java.nio.file.Files;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The {@code down} command. */
@Command(name = "down", description = "Stop the processes that 'up' started on this machine.")
public final class DownCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private DirectoryParameter parameter;

  @Override
  public Integer call() throws IOException {
    ClusterDirectory directory = parameter.getDirectory();
    if (!Files.exists(directory.getConfigFile()) && !Files.exists(directory.getRunDirectory())) {
      throw CommandException.forBadInput(directory.path() + " is not a cluster directory");
    }
    int count = BackgroundStopper.stopCluster(directory);
    spec.commandLine()
        .getOut()
        .println("Stopped " + count + (count == 1 ? " process." : " processes."));
    return 0;
  }
}
