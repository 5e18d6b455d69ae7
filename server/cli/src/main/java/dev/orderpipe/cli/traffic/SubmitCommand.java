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
import dev.orderpipe.workload.replay.Column;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;

/** The {@code submit} command. Its options are named after the columns of a request file. */
@Command(
    name = "submit",
    description = "Send one request, and print its decision.",
    sortOptions = false,
    footer = {
      "%nExamples:",
      "  submit DIR deposit --account 17 --amount 5000",
      "  submit DIR order --account 17 --id A-1 --symbol BRK.B --side buy \\",
      "      --quantity 10 --price 412.5",
      "  submit DIR fill --account 17 --order-id A-1 --order-day 1 \\",
      "      --quantity 4 --price 412",
      "  submit DIR cancel --account 17 --order-id A-1",
      "  submit DIR mass-cancel --account 17",
      "%nExit code: 0 if accepted or rejected, 1 if refused or unknown, 2 for bad input."
    })
public final class SubmitCommand implements Callable<Integer> {
  /** Takes the spelling of the command line, and that of request files. */
  static final class TypeConverter implements ITypeConverter<RequestType> {
    @Override
    public RequestType convert(String text) {
      return Arrays.stream(RequestType.values())
          .filter(type -> type.name().equalsIgnoreCase(text.replace('-', '_')))
          .findFirst()
          .orElseThrow(
              () ->
                  new TypeConversionException(
                      "expected one of " + List.of(RequestType.values()) + ", but found " + text));
    }
  }

  @Spec private CommandSpec spec;

  @Parameters(
      index = "1",
      paramLabel = "TYPE",
      converter = TypeConverter.class,
      description = "order, cancel, deposit, withdrawal, fill, settlement or mass-cancel.")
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

  @Option(
      names = "--symbol",
      paramLabel = "SYMBOL",
      description = "For an order, and optionally a cancel: the instrument.")
  private String symbol;

  @Option(
      names = "--side",
      paramLabel = "SIDE",
      description = "For an order, and optionally a cancel: buy or sell.")
  private String side;

  @Option(
      names = "--quantity",
      paramLabel = "N",
      description = "For an order or fill: a positive integer.")
  private long quantity;

  @Option(
      names = "--price",
      paramLabel = "MONEY",
      description = "For an order or fill: at most 4 decimals.")
  private String price;

  @Option(
      names = "--order-id",
      paramLabel = "ID",
      description = "For a cancel or fill: the ID of the order.")
  private String orderId;

  @Option(
      names = "--order-day",
      paramLabel = "DAY",
      description = "For a fill: the trading_day of its order.")
  private int orderDay;

  @Option(
      names = "--amount",
      paramLabel = "MONEY",
      description = "For a deposit, withdrawal or settlement: at most 4 decimals.")
  private String amount;

  @Option(
      names = "--trading-day",
      paramLabel = "DAY",
      description = "For a retry: the trading_day of the first attempt, with its sign.")
  private int tradingDay = Request.CURRENT_TRADING_DAY;

  @Mixin private SingleRequestOptions options;

  @Override
  public Integer call() throws IOException {
    checkOptionsMatchType();
    Result result = options.sendRequest(account, createRequest());
    spec.commandLine().getOut().println(options.formatFields(describeResult(result)));
    printAdvice(result, spec.commandLine().getErr());
    return result.getOutcome().isDecision() ? 0 : CommandException.FAILURE;
  }

  private void printAdvice(Result result, PrintWriter output) {
    int day = result.getTradingDay();
    if (result.getReason() == Reason.AMBIGUOUS_DAY) {
      output.printf(
          "Nothing was executed: this request was decided on the previous day. Pass --trading-day"
              + " %d for that decision, or --trading-day %d to execute it again today.%n",
          day, day + 1);
    } else if (result.getReason() == Reason.DAY_EXPIRED) {
      output.printf(
          "This attempt executed nothing, but an equal request may have been accepted on day %d,"
              + " whose decisions are no longer kept. To execute a new one, use another --id.%n",
          Math.abs(day));
    } else if (result.getReason() == Reason.LATE_FILL && orderDay == 0) {
      output.println(
          "The fill was added, but released nothing: its order is not open, or an earlier day may"
              + " have had that order ID too. Pass --order-day with every fill.");
    } else if (result.getOutcome() == Outcome.UNKNOWN) {
      output.printf(
          "The request may have been applied. Retry with %s and --trading-day=%d.%n",
          hasOption("--id") ? "the same --id" : "--id " + id, day);
    }
  }

  private boolean hasOption(String option) {
    return spec.commandLine().getParseResult().hasMatchedOption(option);
  }

  private void checkOptionsMatchType() {
    for (Column column : Column.TYPE_SPECIFIC) {
      String option = "--" + column.toString().replace('_', '-');
      if (hasOption(option) != column.isRequiredFor(type) && !column.isOptionalFor(type)) {
        throw CommandException.forBadInput(
            type + (hasOption(option) ? " does not take " : " needs ") + option);
      }
    }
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
            case CANCEL ->
                new Request()
                    .setCancel(account, id, orderId, symbol, side == null ? null : parseSide(side));
            case FILL ->
                new Request()
                    .setFill(
                        account,
                        id,
                        orderId,
                        quantity,
                        parsePositiveMoney("--price", price),
                        orderDay);
            case MASS_CANCEL -> new Request().setMassCancel(account, id);
            case WITHDRAWAL ->
                new Request().setWithdrawal(account, id, parsePositiveMoney("--amount", amount));
            case SETTLEMENT ->
                new Request().setSettlement(account, id, parsePositiveMoney("--amount", amount));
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
