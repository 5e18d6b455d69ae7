package dev.orderpipe.cli.traffic;

import static dev.orderpipe.gateway.input.FieldParser.parsePositiveMoney;
import static dev.orderpipe.gateway.input.FieldParser.parseSide;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.protocol.Outcome;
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
      "  submit DIR fill --account 17 --order-id A-1 --quantity 4 --price 412",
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
      paramLabel = "DATE",
      description = "For a fill: the --trading-day of its order, if that had one.")
  private int orderDay;

  @Option(
      names = "--amount",
      paramLabel = "MONEY",
      description = "For a deposit, withdrawal or settlement: at most 4 decimals.")
  private String amount;

  @Option(
      names = "--trading-day",
      paramLabel = "DATE",
      description = "A date such as 20270110. Without it, the ID can never be used again.")
  private int tradingDay = Request.UNDATED;

  @Mixin private SingleRequestOptions options;

  @Override
  public Integer call() throws IOException {
    checkOptionsMatchType();
    Result result = options.sendRequest(createRequest());
    spec.commandLine().getOut().println(options.formatFields(describeResult(result)));
    printAdvice(result, spec.commandLine().getErr());
    return result.getOutcome().isDecision() ? 0 : CommandException.FAILURE;
  }

  private void printAdvice(Result result, PrintWriter output) {
    String advice = ReasonAdvice.findAdvice(result.getReason());
    if (advice != null) {
      output.println(advice);
    }
    if (result.getOutcome() == Outcome.UNKNOWN && !hasOption("--id")) {
      output.println("A retry needs --id " + id + ".");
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
