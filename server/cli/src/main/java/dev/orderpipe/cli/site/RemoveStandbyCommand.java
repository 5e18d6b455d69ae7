package dev.orderpipe.cli.site;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The {@code remove-standby} command. */
@Command(
    name = "remove-standby",
    description =
        "Make the primary continue without a standby site, and without a limit on its lag.")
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
