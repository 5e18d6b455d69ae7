package dev.orderpipe.cli.site;

import dev.orderpipe.supervisor.support.CommandException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code lag-limit} command. */
@Command(
    name = "lag-limit",
    description = "Make the primary refuse all requests while its standby is too far behind.")
public final class LagLimitCommand implements Callable<Integer> {
  private static final int MAX_SECONDS = 86_400;

  @Spec private CommandSpec spec;
  @Mixin private SiteOptions primary;

  @Option(
      names = "--seconds",
      required = true,
      paramLabel = "N",
      description = "The largest lag. 0 removes the limit.")
  private int maxLagSeconds;

  @Override
  public Integer call() throws IOException {
    if (maxLagSeconds < 0 || maxLagSeconds > MAX_SECONDS) {
      throw CommandException.forBadInput(
          "--seconds must be between 0 and " + MAX_SECONDS + ", but is " + maxLagSeconds);
    }
    primary.openSite().limitLag(Duration.ofSeconds(maxLagSeconds));
    spec.commandLine()
        .getOut()
        .println(
            maxLagSeconds == 0
                ? "The standby's lag has no limit."
                : "Requests are refused while the standby is over " + maxLagSeconds + " s behind.");
    return 0;
  }
}
