package dev.orderpipe.cli.admin;

import dev.orderpipe.cli.support.DirectoryParameter;
import dev.orderpipe.cli.support.OptionRanges;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.supervisor.support.CommandException;
import dev.orderpipe.workload.load.WarmUp;
import dev.orderpipe.workload.send.GatewayGroup;
import dev.orderpipe.workload.send.GatewayLoop;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code warm-up} command. */
@Command(
    name = "warm-up",
    description = {
      "Make the nodes compile their request path, for example before the market opens.",
      "It trades on reserved scratch accounts through operator sessions."
    })
public final class WarmUpCommand implements Callable<Integer> {
  static final String DEFAULT_SECONDS = "6";

  private static final int SESSION_COUNT = 16;
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  @Spec private CommandSpec spec;
  @Mixin private DirectoryParameter directory;

  @Option(
      names = "--seconds",
      paramLabel = "S",
      defaultValue = DEFAULT_SECONDS,
      description = "The duration. Default: ${DEFAULT-VALUE}.")
  private int seconds;

  @Override
  public Integer call() throws IOException {
    OptionRanges.checkPositive("--seconds", seconds);
    if (warmUpCluster(directory.getDirectory(), seconds, spec.commandLine().getOut()) == 0) {
      throw CommandException.forFailure("the cluster decided no request; see 'orderpipe status'");
    }
    return 0;
  }

  /** Returns the number of decided requests. */
  static long warmUpCluster(ClusterDirectory directory, int seconds, PrintWriter output)
      throws IOException {
    output.println("Warming up for " + seconds + " s...");
    int[] principals = new int[SESSION_COUNT];
    Arrays.fill(principals, Sessions.getPrincipal(Sessions.FIRST_OPERATOR));
    try (GatewayLoop loop =
        new GatewayLoop(directory, principals, REQUEST_TIMEOUT, GatewayGroup.DEFAULT_TICK)) {
      loop.awaitConnection();
      long decidedCount = WarmUp.sendRequests(loop, seconds);
      output.printf(Locale.ROOT, "%,d requests on scratch accounts were decided.%n", decidedCount);
      return decidedCount;
    }
  }
}
