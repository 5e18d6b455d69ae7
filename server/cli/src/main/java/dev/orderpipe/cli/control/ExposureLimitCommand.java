package dev.orderpipe.cli.control;

import dev.orderpipe.client.Control;
import dev.orderpipe.client.GatewayClient;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Money;
import dev.orderpipe.protocol.Ranges;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.KillScope;
import dev.orderpipe.supervisor.support.CommandException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code exposure-limit} command. */
@Command(
    name = "exposure-limit",
    description = "Limit the total exposure of a group of accounts, or of the firm.")
public final class ExposureLimitCommand implements Callable<Integer> {
  static final class Scope {
    @Option(
        names = "--group",
        paramLabel = "NAME",
        description = "The accounts whose names start with NAME and a colon.")
    @Nullable String group;

    @Option(
        names = "--firm",
        description =
            "All accounts. Each partition gets its exposure and an equal share of the rest, so"
                + " repeat the command to rebalance.")
    boolean firm;
  }

  @Spec private CommandSpec spec;
  @Mixin private ControlOptions options;

  @ArgGroup(multiplicity = "1")
  private Scope scope;

  @Option(
      names = "--amount",
      paramLabel = "MONEY",
      required = true,
      description = "The limit, or 'none'. 0 rejects every order that adds exposure.")
  private String amount;

  @Override
  public Integer call() throws IOException {
    long limit = amount.equalsIgnoreCase("none") ? Request.UNLIMITED : parseAmount();
    if (scope.firm && limit != Request.UNLIMITED) {
      divideFirmLimit(limit);
    } else {
      options.sendCommand(
          (operator, cause) ->
              new Request()
                  .setExposureLimit(
                      scope.group == null
                          ? AccountIds.NO_GROUP
                          : AccountIds.parseGroup(scope.group),
                      limit,
                      operator,
                      cause),
          /* namesAccount= */ !scope.firm);
    }
    spec.commandLine()
        .getOut()
        .printf(
            "The exposure limit of %s is set.%n", scope.firm ? "the firm" : "group " + scope.group);
    return 0;
  }

  private void divideFirmLimit(long limit) throws IOException {
    try (GatewayClient client = options.connectOperator()) {
      BiConsumer<Integer, Long> budgetWriter =
          (partition, budget) -> {
            Request command =
                options.createCommand(
                    (operator, cause) ->
                        new Request()
                            .setExposureLimit(AccountIds.NO_GROUP, budget, operator, cause));
            ControlOptions.checkResults(
                List.of(client.submit(command.setPartition(partition)).join()));
          };
      FirmBudgets.divideLimit(
          limit,
          client::getPartitionCount,
          partition -> readUsage(client, partition),
          budgetWriter);
    }
  }

  /** The firm's control is the first one. */
  private static FirmBudgets.Usage readUsage(GatewayClient client, int partition) {
    Result result = client.submit(new Request().setControlQuery(0).setPartition(partition)).join();
    if (result.getReason() != Reason.NOT_FOUND) {
      ControlOptions.checkResults(List.of(result));
    }
    Control control = result.getControl();
    return control == null || control.scope() != KillScope.FIRM
        ? new FirmBudgets.Usage(Request.UNLIMITED, 0)
        : new FirmBudgets.Usage(control.maxExposure(), control.exposure());
  }

  private long parseAmount() {
    try {
      long limit = Money.parse(amount);
      Ranges.checkAtLeast("--amount", limit, 0);
      return limit;
    } catch (IllegalArgumentException _) {
      throw CommandException.forBadInput(
          "--amount must be 'none', or 0 or more with at most 4 decimals, but is '" + amount + "'");
    }
  }
}
