package dev.orderpipe.cli.site;

import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Spec;
import picocli.CommandLine.Model.CommandSpec;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.io.IOException;

/** The {@code remove-standby} command. */
@Command(name = "remove-standby", description = "Make the primary continue without a standby site, and without a limit on its lag.")
public final class RemoveStandbyCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private SiteOptions primary;

  @Override
  public Integer call() throws IOException {
    primary.openSite().removeStandby();
    spec.commandLine().getOut().println("The cluster has no standby site.");
    return 0;
  }
}
