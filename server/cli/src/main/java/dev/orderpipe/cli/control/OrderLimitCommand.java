package dev.orderpipe.cli.control;

import dev.orderpipe.cli.support.OptionRanges;
import dev.orderpipe.client.Request;
import dev.orderpipe.protocol.Money;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * The {@code order-limit} command. Both limits are required, so that none is removed by omission.
 */
@Command(
    name = "order-limit",
    description = {
      "Set the maximum quantity and value of a single order.",
      "0 removes a limit. An account without a limit has the firm's."
    })
public final class OrderLimitCommand implements Callable<Integer> {
  static final class Scope {
    @Option(names = "--account", paramLabel = "NUMBER", description = "One account's limits.")
    @Nullable Long account;

    @Option(names = "--firm", description = "The default of all accounts.")
    boolean firm;
  }

  @Spec private CommandSpec spec;
  @Mixin private ControlOptions options;

  @ArgGroup(multiplicity = "1")
  private Scope scope;

  @Option(
      names = "--max-quantity",
      paramLabel = "N",
      required = true,
      description = "The largest quantity.")
  private long maxQuantity;

  @Option(
      names = "--max-value",
      paramLabel = "MONEY",
      required = true,
      description = "The largest quantity times price.")
  private String maxValue;

  @Override
  public Integer call() throws IOException {
    if (scope.account != null) {
      OptionRanges.checkRange("--account", scope.account, 1, options.readConfig().accountCount());
    }
    long account = scope.account == null ? 0 : scope.account;
    options.sendCommand(
        (operator, cause) ->
            new Request()
                .setOrderLimit(account, maxQuantity, Money.parse(maxValue), operator, cause),
        account != 0);
    spec.commandLine()
        .getOut()
        .printf(
            "The order limits of %s are set.%n", account == 0 ? "the firm" : "account " + account);
    return 0;
  }
}
