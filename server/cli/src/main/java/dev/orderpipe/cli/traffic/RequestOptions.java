package dev.orderpipe.cli.traffic;

import dev.orderpipe.cli.support.OptionRanges;
import dev.orderpipe.client.Request;
import dev.orderpipe.protocol.FieldRules;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.supervisor.support.CommandException;
import dev.orderpipe.workload.replay.Column;
import dev.orderpipe.workload.replay.FieldSource;
import dev.orderpipe.workload.replay.RequestParser;
import java.io.IOException;
import java.util.Locale;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The fields of one request, named after the columns of a request file, as a picocli mixin. */
final class RequestOptions implements FieldSource {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec spec;

  private String type = "";

  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "The request ID; random by default. Repeat it to retry.")
  private String id = UUID.randomUUID().toString();

  @Option(
      names = "--account",
      paramLabel = "ACCOUNT",
      required = true,
      description = "The account's number or name.")
  @Nullable String account;

  @Option(
      names = "--trading-day",
      paramLabel = "DATE",
      description = "A date such as 20270110. Without it, the ID can never be used again.")
  @Nullable String tradingDay;

  @Option(names = "--symbol", paramLabel = "SYMBOL", description = "The instrument.")
  @Nullable String symbol;

  @Option(names = "--side", paramLabel = "SIDE", description = "buy, sell or sell-short.")
  @Nullable String side;

  @Option(
      names = "--quantity",
      paramLabel = "N",
      description = "At most 6 decimals. A negative position is short.")
  @Nullable String quantity;

  @Option(names = "--price", paramLabel = "PRICE", description = "At most 6 decimals.")
  @Nullable String price;

  @Option(
      names = "--order-type",
      paramLabel = "TYPE",
      description = "limit (the default) or market.")
  @Nullable String orderType;

  @Option(
      names = "--time-in-force",
      paramLabel = "TIME",
      description = "day (the default), gtc or ioc.")
  @Nullable String timeInForce;

  @Option(
      names = "--order-id",
      paramLabel = "ID",
      description = "The ID of the order or replace that this names.")
  @Nullable String orderId;

  @Option(
      names = "--order-day",
      paramLabel = "DATE",
      description = "The --trading-day of that, which a venue event needs.")
  @Nullable String orderDay;

  @Option(
      names = "--reject-subject",
      paramLabel = "SUBJECT",
      description = "For venue-reject: order, cancel or replace.")
  @Nullable String rejectSubject;

  @Option(names = "--amount", paramLabel = "MONEY", description = "At most 4 decimals.")
  @Nullable String amount;

  @Option(
      names = "--account-type",
      paramLabel = "TYPE",
      description = "credit (the default) or cash.")
  @Nullable String accountType;

  @Option(
      names = "--account-status",
      paramLabel = "STATUS",
      description = "active, closing-only or closed.")
  @Nullable String accountStatus;

  @Option(
      names = "--transact-time",
      paramLabel = "TIME",
      description = "For the audit, such as 2027-01-10T14:30:00Z.")
  @Nullable String transactTime;

  @Option(names = "--trader", paramLabel = "NAME", description = "For the audit.")
  @Nullable String trader;

  @Option(
      names = "--capacity",
      paramLabel = "CAPACITY",
      description = "For the audit, such as agency or principal.")
  @Nullable String capacity;

  String getId() {
    return id;
  }

  Request createRequest(String type) throws IOException {
    this.type = type;
    RequestParser parser = new RequestParser(this);
    checkOptionsMatchType(parser);
    return parser.parseRequest();
  }

  @Override
  public String getText(Column column) {
    return column == Column.TYPE
        ? type
        : Objects.requireNonNullElse(spec.findOption(getOption(column)).getValue(), "");
  }

  @Override
  public String parseId(Column column) throws IOException {
    if (!FieldRules.isValidId(getText(column))) {
      throw createRuleError(column, FieldRules.ID_RULE);
    }
    return getText(column);
  }

  @Override
  public String getAccount() {
    return getText(Column.ACCOUNT);
  }

  @Override
  public String getNumber(Column column, int decimalCount) {
    return getText(column);
  }

  @Override
  public long parseInteger(Column column, long min, long max) throws IOException {
    try {
      long value = Long.parseLong(getText(column));
      OptionRanges.checkRange(getOption(column), value, min, max);
      return value;
    } catch (NumberFormatException _) {
      throw createRuleError(column, "an integer");
    }
  }

  @Override
  public IOException createError(Column column, String cause) {
    String name = column == Column.TYPE ? "TYPE" : getOption(column);
    throw CommandException.forBadInput(name + (cause.startsWith("must") ? " " : ": ") + cause);
  }

  private void checkOptionsMatchType(RequestParser parser) throws IOException {
    RecordType recordType = parser.parseType();
    for (Column column : Column.TYPE_SPECIFIC) {
      boolean isGiven = spec.commandLine().getParseResult().hasMatchedOption(getOption(column));
      boolean isRequired =
          column == Column.PRICE ? parser.lacksPrice(recordType) : column.isRequiredFor(recordType);
      if (isGiven ? !column.isUsedBy(recordType) : isRequired) {
        throw CommandException.forBadInput(
            recordType.name().toLowerCase(Locale.ROOT)
                + (isGiven ? " does not take " : " needs ")
                + getOption(column));
      }
      if (isGiven && isBlank(column)) {
        throw CommandException.forBadInput(getOption(column) + " is empty");
      }
    }
  }

  private static String getOption(Column column) {
    return "--" + column.toString().replace('_', '-');
  }
}
