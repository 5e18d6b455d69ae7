package dev.orderpipe.cli.site;

import dev.orderpipe.cli.support.DirectoryParameter;
import dev.orderpipe.cli.support.OptionRanges;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.operator.SiteProcedures;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The site that a command addresses, and its timeout, as a picocli mixin. */
final class SiteOptions {
  @Mixin private DirectoryParameter directory;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      defaultValue = "60",
      description = "How long to wait for each step. Default: ${DEFAULT-VALUE}.")
  private int timeoutSeconds;

  SiteProcedures openSite() throws IOException {
    OptionRanges.checkPositive("--timeout", timeoutSeconds);
    return new SiteProcedures(
        Cluster.open(directory.getDirectory()).withCurrentSplits(),
        Duration.ofSeconds(timeoutSeconds));
  }
}
