package dev.orderpipe.cli.admin;

import dev.orderpipe.cli.support.DirectoryParameter;
import dev.orderpipe.cli.support.OptionRanges;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.node.NodeWarmUp;
import dev.orderpipe.supervisor.support.CommandException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code warm-up} command. */
@Command(
    name = "warm-up",
    description =
        "Wait until no node is warming up. Idle nodes do that by themselves after their start.")
public final class WarmUpCommand implements Callable<Integer> {

  @Spec private CommandSpec spec;
  @Mixin private DirectoryParameter directory;

  @Option(
      names = "--seconds",
      paramLabel = "S",
      defaultValue = "60",
      description = "The longest wait. Default: ${DEFAULT-VALUE}.")
  private int seconds;

  @Override
  public Integer call() throws IOException {
    OptionRanges.checkPositive("--seconds", seconds);
    Cluster cluster = Cluster.open(directory.getDirectory());
    if (!cluster.queryStatus().getState().isDeciding()) {
      throw CommandException.forFailure("the cluster decides no request; see 'orderpipe status'");
    }
    boolean ended =
        NodeWarmUp.awaitEnd(cluster, cluster.config().getNodes(), Duration.ofSeconds(seconds));
    spec.commandLine()
        .getOut()
        .println(ended ? "No node is warming up." : "Some nodes are still warming up.");
    return 0;
  }
}
