package dev.orderpipe.cli.admin;

import dev.orderpipe.cli.support.DirectoryParameter;
import dev.orderpipe.cli.support.OptionRanges;
import dev.orderpipe.protocol.partition.Split;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.operator.ChildPlacement;
import dev.orderpipe.supervisor.operator.SplitRunner;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code split} command. */
@Command(
    name = "split",
    description = {
      "Divide a partition's load between it and a new partition, while it serves.",
      "Returns when both do. If it is interrupted, the split continues, and repeating the command"
          + " waits for it."
    })
public final class SplitCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private DirectoryParameter directory;

  @Option(
      names = "--partition",
      required = true,
      paramLabel = "N",
      description = "The partition to split.")
  private int partition;

  @Option(
      names = "--hosts",
      split = ",",
      paramLabel = "HOST",
      showDefaultValue = Visibility.NEVER,
      description =
          "The three machines of the new partition. By default those of the partition's"
              + " sequencers.")
  private List<String> hostNames = List.of();

  @Option(
      names = "--standby-hosts",
      split = ",",
      paramLabel = "HOST",
      showDefaultValue = Visibility.NEVER,
      description = "Like --hosts, at the standby site.")
  private List<String> standbyHostNames = List.of();

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description =
          "The first of the new nodes' 12 ports. By default the first free ones above"
              + " supervisor_port.")
  private @Nullable Integer basePort;

  @Option(names = "--cancel", description = "Discard the partition's unfinished split.")
  private boolean cancel;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      defaultValue = "1800",
      description = "How long to wait. Default: ${DEFAULT-VALUE}.")
  private int timeoutSeconds;

  @Override
  public Integer call() throws IOException {
    OptionRanges.checkPositive("--timeout", timeoutSeconds);
    Duration timeout = Duration.ofSeconds(timeoutSeconds);
    Cluster cluster = Cluster.open(directory.getDirectory());
    ChildPlacement placement =
        new ChildPlacement(
            resolveHosts(cluster, hostNames), resolveHosts(cluster, standbyHostNames), basePort);
    PrintWriter output = spec.commandLine().getOut();
    PrintWriter errorOutput = spec.commandLine().getErr();
    try (SplitRunner runner =
        new SplitRunner(
            cluster, partition, placement, cause -> errorOutput.println("Waiting: " + cause))) {
      if (cancel) {
        output.println(
            runner.cancelSplit(timeout)
                ? "The split is cancelled."
                : "Partition " + partition + " has no unfinished split.");
        return 0;
      }
      Split split = runner.splitPartition(timeout);
      output.printf(
          "Partition %d has taken over half of the load of partition %d after sequence number"
              + " %d.%n",
          split.child(), split.parent(), split.forkSequence());
    }
    return 0;
  }

  private static List<InetAddress> resolveHosts(Cluster cluster, List<String> names) {
    return names.stream()
        .map(name -> HostOption.resolveHost(cluster.config(), name.strip()))
        .toList();
  }
}
