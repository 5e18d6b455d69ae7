package dev.orderpipe.cli.control;

import dev.orderpipe.cli.support.AccountConverter;
import dev.orderpipe.cli.support.OptionRanges;
import dev.orderpipe.client.Request;
import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Money;
import dev.orderpipe.supervisor.support.CommandException;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code order-limit} command. */
@Command(
    name = "order-limit",
    sortOptions = false,
    description = {
      "Set the limits of a single order.",
      "0 removes a limit, and one that is not named stays. An account without one has the firm's."
    })
public final class OrderLimitCommand implements Callable<Integer> {
  private static final int PERCENT_DECIMALS = 2;

  static final class Scope {
    @Option(
        names = "--account",
        paramLabel = "ACCOUNT",
        converter = AccountConverter.class,
        description = "One account's limits.")
    @Nullable Long account;

    @Option(names = "--firm", description = "The default of all accounts.")
    boolean firm;
  }

  @Spec private CommandSpec spec;
  @Mixin private ControlOptions options;

  @ArgGroup(multiplicity = "1")
  private Scope scope;

  @Option(names = "--max-quantity", paramLabel = "N", description = "The largest quantity.")
  private @Nullable Long maxQuantity;

  @Option(
      names = "--max-value",
      paramLabel = "MONEY",
      description = "The largest quantity times price.")
  private @Nullable String maxValue;

  @Option(
      names = "--collar-percent",
      paramLabel = "N",
      description = "The largest distance from the reference price, with at most 2 decimals.")
  private @Nullable String collarPercent;

  @Option(
      names = "--max-duplicates",
      paramLabel = "N",
      description = "The most equal orders of an account in a second.")
  private @Nullable Integer maxDuplicates;

  @Override
  public Integer call() throws IOException {
    if (maxQuantity == null && maxValue == null && collarPercent == null && maxDuplicates == null) {
      throw CommandException.forBadInput(
          "name at least one of --max-quantity, --max-value, --collar-percent and"
              + " --max-duplicates");
    }
    if (scope.account != null) {
      options.checkAccount(scope.account);
    }
    long account = scope.account == null ? 0 : scope.account;
    options.sendCommand((operator, cause) -> createCommand(account, operator, cause), account != 0);
    spec.commandLine()
        .getOut()
        .printf(
            "The order limits of %s are set.%n",
            account == 0 ? "the firm" : "account " + AccountIds.format(account));
    return 0;
  }

  private Request createCommand(long account, String operator, String cause) {
    return new Request()
        .setOrderLimit(
            account,
            checkLimit("--max-quantity", maxQuantity, Long.MAX_VALUE),
            checkLimit(
                "--max-value", maxValue == null ? null : Money.parse(maxValue), Long.MAX_VALUE),
            collarPercent == null ? Request.UNCHANGED : convertToBasisPoints(collarPercent),
            (int) checkLimit("--max-duplicates", maxDuplicates, Short.MAX_VALUE),
            operator,
            cause);
  }

  private static long checkLimit(String option, @Nullable Number value, long max) {
    if (value == null) {
      return Request.UNCHANGED;
    }
    OptionRanges.checkRange(option, value.longValue(), 0, max);
    return value.longValue();
  }

  private static int convertToBasisPoints(String text) {
    BigDecimal percent;
    try {
      percent = new BigDecimal(text);
    } catch (NumberFormatException _) {
      throw CommandException.forBadInput(
          "--collar-percent must be a number such as 2.5, but is '" + text + "'");
    }
    BigDecimal max = BigDecimal.valueOf(Short.MAX_VALUE, PERCENT_DECIMALS);
    if (percent.signum() < 0
        || percent.compareTo(max) > 0
        || percent.stripTrailingZeros().scale() > PERCENT_DECIMALS) {
      throw CommandException.forBadInput(
          "--collar-percent must be between 0 and %s, with at most 2 decimals, but is %s"
              .formatted(max, percent));
    }
    return percent.movePointRight(PERCENT_DECIMALS).intValue();
  }
}
