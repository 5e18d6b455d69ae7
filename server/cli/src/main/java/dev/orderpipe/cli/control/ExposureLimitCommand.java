package dev.orderpipe.cli.control;

import dev.orderpipe.client.Request;
import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Money;
import dev.orderpipe.supervisor.support.CommandException;
import java.io.IOException;
import java.util.concurrent.Callable;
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

    @Option(names = "--firm", description = "All accounts. Each partition gets an equal budget.")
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
    int partitionCount = scope.firm ? options.readConfig().getPartitionCount() : 1;
    options.sendCommand(
        (operator, cause) ->
            new Request()
                .setExposureLimit(
                    scope.group == null ? AccountIds.NO_GROUP : AccountIds.parseGroup(scope.group),
                    amount.equalsIgnoreCase("none")
                        ? Request.UNLIMITED
                        : parseAmount() / partitionCount,
                    operator,
                    cause),
        /* namesAccount= */ !scope.firm);
    spec.commandLine()
        .getOut()
        .printf(
            "The exposure limit of %s is set.%n", scope.firm ? "the firm" : "group " + scope.group);
    return 0;
  }

  private long parseAmount() {
    long limit = Money.parse(amount);
    if (limit < 0) {
      throw CommandException.forBadInput("--amount must be 0 or more, or 'none', but is " + amount);
    }
    return limit;
  }
}
