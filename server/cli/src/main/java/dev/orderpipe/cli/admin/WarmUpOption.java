package dev.orderpipe.cli.admin;

import dev.orderpipe.cli.support.OptionRanges;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.node.NodeWarmUp;
import dev.orderpipe.tuning.HostInspector;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --warm-up} option, as a picocli mixin. */
final class WarmUpOption {
  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      description =
          "The time limit of each node's private warm-up; 0 also skips preallocating new logs. The"
              + " default depends on the machine.")
  private @Nullable Integer warmUpSeconds;

  Duration selectLimit(Cluster cluster, List<NodeConfig> nodes) {
    if (warmUpSeconds != null) {
      OptionRanges.checkRange("--warm-up", warmUpSeconds, 0, 3600);
      return Duration.ofSeconds(warmUpSeconds);
    }
    // A machine without nodes passes the limit to those that a split or a replacement gives it.
    NodeConfig model = (nodes.isEmpty() ? cluster.config().getNodes() : nodes).getFirst();
    return NodeWarmUp.getLimit(HostInspector.THIS_HOST.selectProfile(cluster.config(), model));
  }
}
