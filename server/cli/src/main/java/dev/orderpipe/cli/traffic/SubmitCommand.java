package dev.orderpipe.cli.traffic;

import static dev.orderpipe.gateway.input.FieldParser.parsePositiveMoney;
import static dev.orderpipe.gateway.input.FieldParser.parseSide;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.supervisor.support.CommandException;
import dev.orderpipe.workload.RequestType;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code submit} command. Its options are named after the columns of a request file. */
@Command(
    name = "submit",
    description = "Send one order, cancel or deposit, and print its decision.",
    sortOptions = false,
    footer = {
      "%nExamples:",
      "  submit DIR deposit --account 17 --amount 5000",
      "  submit DIR order --account 17 --id A-1 --symbol BRK.B --side buy \\",
      "      --quantity 10 --price 412.5",
      "  submit DIR cancel --account 17 --order-id A-1",
      "%nExit code: 0 if accepted or rejected, 1 if refused or unknown, 2 for bad input."
    })
public final class SubmitCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(index = "1", paramLabel = "TYPE", description = "One of: ${COMPLETION-CANDIDATES}.")
  private RequestType type;

  @Option(
      names = "--account",
      paramLabel = "NUMBER",
      required = true,
      description = "The account number.")
  private long account;

  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "The request ID; random by default. Repeat it to retry.")
  private String id = UUID.randomUUID().toString();

  @Option(names = "--symbol", paramLabel = "SYMBOL", description = "For an order: the instrument.")
  private String symbol;

  @Option(names = "--side", paramLabel = "SIDE", description = "For an order: buy or sell.")
  private String side;

  @Option(names = "--quantity", paramLabel = "N", description = "For an order: a positive integer.")
  private long quantity;

  @Option(
      names = "--price",
      paramLabel = "MONEY",
      description = "For an order: at most 4 decimals.")
  private String price;

  @Option(
      names = "--order-id",
      paramLabel = "ID",
      description = "For a cancel: the ID of the open order.")
  private String orderId;

  @Option(
      names = "--amount",
      paramLabel = "MONEY",
      description = "For a deposit: at most 4 decimals.")
  private String amount;

  @Option(
      names = "--trading-day",
      paramLabel = "DAY",
      description = "For a retry: the day of the first attempt.")
  private int tradingDay = Request.CURRENT_TRADING_DAY;

  @Mixin private SingleRequestOptions options;

  @Override
  public Integer call() throws IOException {
    checkOptionsMatchType();
    Result result = options.sendRequest(account, createRequest());
    spec.commandLine().getOut().println(options.formatFields(describeResult(result)));
    if (result.getOutcome() == Outcome.UNKNOWN && result.getReason() != Reason.DAY_EXPIRED) {
      spec.commandLine()
          .getErr()
          .printf(
              "The request may have been applied. Retry with --id '%s' --trading-day %d.%n",
              id, result.getTradingDay());
    }
    return result.getOutcome().isDecision() ? 0 : CommandException.FAILURE;
  }

  private void checkOptionsMatchType() {
    for (RequestType owner : RequestType.values()) {
      for (String option : getOptionNames(owner)) {
        if (spec.commandLine().getParseResult().hasMatchedOption(option) != (owner == type)) {
          throw CommandException.forBadInput(
              type + (owner == type ? " needs " : " does not take ") + option);
        }
      }
    }
  }

  private static List<String> getOptionNames(RequestType type) {
    return switch (type) {
      case ORDER -> List.of("--symbol", "--side", "--quantity", "--price");
      case CANCEL -> List.of("--order-id");
      case DEPOSIT -> List.of("--amount");
    };
  }

  private Request createRequest() {
    try {
      Request request =
          switch (type) {
            case ORDER ->
                new Request()
                    .setOrder(
                        account,
                        id,
                        symbol,
                        parseSide(side),
                        quantity,
                        parsePositiveMoney("--price", price));
            case CANCEL -> new Request().setCancel(account, id, orderId);
            case DEPOSIT ->
                new Request().setDeposit(account, id, parsePositiveMoney("--amount", amount));
          };
      return request.setTradingDay(tradingDay);
    } catch (IllegalArgumentException e) {
      throw CommandException.forBadInput(e);
    }
  }

  private ObjectNode describeResult(Result result) {
    ObjectNode fields =
        JsonNodeFactory.instance
            .objectNode()
            .put("outcome", result.getOutcome().toString())
            .put("reason", result.getReason().toString())
            .put("partition", result.getPartition());
    if (result.getOutcome().isDecision()) {
      fields.put("sequence", result.getSequence()).put("duplicate", result.isDuplicate());
    }
    return fields.put("trading_day", result.getTradingDay()).put("id", id);
  }
}
