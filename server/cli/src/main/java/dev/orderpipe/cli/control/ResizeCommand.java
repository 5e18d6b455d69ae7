package dev.orderpipe.cli.control;

import dev.orderpipe.client.Request;
import dev.orderpipe.node.memory.MemoryRequirement;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.supervisor.operator.ClusterResize;
import dev.orderpipe.supervisor.support.CommandException;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code resize} command. */
@Command(
    name = "resize",
    description = {
      "Add accounts or gateways, or change the ceiling of open orders, while the cluster runs.",
      "Also updates cluster.toml and the gateway keys in DIR. Repeat it on the other machines, or"
          + " copy those files."
    })
public final class ResizeCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ControlOptions options;

  @Option(
      names = "--accounts",
      paramLabel = "N",
      description = "The new highest account number. Named accounts count too.")
  private @Nullable Long accountCount;

  @Option(names = "--gateways", paramLabel = "N", description = "The new highest gateway ID.")
  private @Nullable Integer gatewayCount;

  @Option(
      names = "--max-open-orders",
      paramLabel = "N",
      description = "Per partition. The risk replicas' memory may set a lower limit.")
  private @Nullable Long maxOpenOrders;

  @Option(
      names = "--sparse-accounts",
      description = "Most account numbers stay unused, so the memory need not hold them all.")
  private boolean hasSparseAccounts;

  @Override
  public Integer call() throws IOException {
    ClusterResize resize;
    try {
      resize = new ClusterResize(options.getDirectory(), accountCount, gatewayCount, maxOpenOrders);
      resize.checkRunningNodes(hasSparseAccounts);
    } catch (IllegalArgumentException e) {
      throw CommandException.forBadInput(e);
    }
    options.sendCommand(
        (operator, cause) ->
            new Request()
                .setResize(
                    Objects.requireNonNullElse(accountCount, 0L),
                    Objects.requireNonNullElse(gatewayCount, 0),
                    Objects.requireNonNullElse(maxOpenOrders, 0L),
                    operator,
                    cause),
        /* namesAccount= */ false);
    ClusterConfig config = resize.writeFiles();
    spec.commandLine()
        .getOut()
        .printf(
            "The cluster has applied the resize. This machine's cluster.toml has %d accounts and %d"
                + " gateways, and at most %d open orders per partition.%n",
            config.accountCount(), config.gatewayCount(), config.limits().maxOpenOrders());
    spec.commandLine().getOut().println(new MemoryRequirement(config).describeRequirement());
    return 0;
  }
}
