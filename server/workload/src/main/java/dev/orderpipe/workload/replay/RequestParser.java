package dev.orderpipe.workload.replay;

import dev.orderpipe.client.Request;
import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.Money;
import dev.orderpipe.protocol.Prices;
import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.protocol.TextField;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.record.AccountStatus;
import dev.orderpipe.protocol.record.AccountType;
import dev.orderpipe.protocol.record.OrderCapacity;
import dev.orderpipe.protocol.record.OrderType;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RejectSubject;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.protocol.record.TimeInForce;
import java.io.IOException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** Checks the fields of a request against their rules, for {@code replay} and {@code submit}. */
public final class RequestParser {
  private static final List<RecordType> TYPES =
      Arrays.stream(RecordType.values()).filter(RecordType::isDecidedRequest).toList();
  private static final List<Side> SIDES = List.of(Side.BUY, Side.SELL, Side.SELL_SHORT);
  private static final List<OrderType> ORDER_TYPES = List.of(OrderType.values());
  private static final List<TimeInForce> TIMES_IN_FORCE = List.of(TimeInForce.values());
  private static final List<AccountType> ACCOUNT_TYPES = List.of(AccountType.values());
  private static final List<AccountStatus> ACCOUNT_STATUSES = List.of(AccountStatus.values());
  private static final List<RejectSubject> SUBJECTS = List.of(RejectSubject.values());
  private static final List<OrderCapacity> CAPACITIES =
      Arrays.stream(OrderCapacity.values())
          .filter(value -> value != OrderCapacity.NULL_VAL)
          .toList();

  private final FieldSource source;
  private final FieldConverter fields;

  public RequestParser(FieldSource source) {
    this.source = source;
    fields = new FieldConverter(source);
  }

  public RecordType parseType() throws IOException {
    return fields.parseKeyword(Column.TYPE, TYPES);
  }

  public Request parseRequest() throws IOException {
    RequestRow row = new RequestRow();
    parseFields(row);
    return row.toRequest(new Request());
  }

  /** Sets all fields of {@code row} but its number, time and gateway. */
  void parseFields(RequestRow row) throws IOException {
    RecordType type = parseType();
    row.type = type;
    row.account =
        fields.convertText(Column.ACCOUNT, source.getAccount(), RequestParser::parseAccount);
    row.id = source.parseId(Column.ID);
    row.tradingDay = parseDay(Column.TRADING_DAY);
    checkUnusedFields(type);
    row.symbol = hasValue(type, Column.SYMBOL) ? fields.parseSymbol() : "";
    row.side =
        hasValue(type, Column.SIDE) ? fields.parseKeyword(Column.SIDE, SIDES) : Side.NULL_VAL;
    parseNumbers(row);
    row.orderId = type.hasOrderId() ? source.parseId(Column.ORDER_ID) : "";
    row.orderDay = parseDay(Column.ORDER_DAY);
    row.keyword = parseKeyword(type);
    parseAuditFields(row);
  }

  /** Returns whether the request lacks a price that it needs. This creates no exception. */
  public boolean lacksPrice(RecordType type) {
    return Column.PRICE.isRequiredFor(type)
        && source.isBlank(Column.PRICE)
        && !source.getText(Column.ORDER_TYPE).equalsIgnoreCase(OrderType.MARKET.name());
  }

  long parsePrice() throws IOException {
    return fields.parseNumber(Column.PRICE, Money.DECIMALS, false, Prices::parse);
  }

  /** A negative number is an account that does not exist. */
  private static long parseAccount(String text) {
    boolean isNegative = text.startsWith("-") && text.matches("-[0-9]{1,17}");
    return isNegative ? Long.parseLong(text) : AccountIds.parse(text);
  }

  /** Rejects a stray value, which usually means that an unquoted comma has shifted the cells. */
  private void checkUnusedFields(RecordType type) throws IOException {
    for (Column column : Column.TYPE_SPECIFIC) {
      // As in FIX, a cancel may repeat its order's quantity and price for information.
      boolean isRepeated =
          type == RecordType.CANCEL && (column == Column.QUANTITY || column == Column.PRICE);
      if (!column.isUsedBy(type) && !isRepeated && !source.isBlank(column)) {
        throw source.createRuleError(
            column, "empty for type " + type.name().toLowerCase(Locale.ROOT));
      }
    }
  }

  private boolean hasValue(RecordType type, Column column) {
    return column.isRequiredFor(type) || !source.isBlank(column);
  }

  private void parseNumbers(RequestRow row) throws IOException {
    RecordType type = row.type;
    row.quantity = 0;
    row.money = 0;
    if (type == RecordType.SET_POSITION) {
      parsePosition(row);
    } else if (Column.AMOUNT.isUsedBy(type)) {
      boolean allowsZero = type == RecordType.SET_BALANCE;
      row.money = fields.parseNumber(Column.AMOUNT, Money.DECIMALS, allowsZero, Money::parse);
    } else if (Column.PRICE.isUsedBy(type)) {
      row.quantity = fields.parseNumber(Column.QUANTITY, 0, false, Quantities::parse);
      if (fields.parseOptionalKeyword(Column.ORDER_TYPE, ORDER_TYPES) == OrderType.LIMIT) {
        row.money = parsePrice();
      } else if (!source.isBlank(Column.PRICE)) {
        throw source.createRuleError(Column.PRICE, "empty for a market order");
      }
    }
  }

  /** A negative quantity without a side is a short position. */
  private void parsePosition(RequestRow row) throws IOException {
    String text = source.getNumber(Column.QUANTITY, 0);
    if (text.startsWith("-") && row.side == Side.NULL_VAL) {
      row.side = Side.SELL_SHORT;
      row.quantity = fields.convertText(Column.QUANTITY, text.substring(1), Quantities::parse);
    } else if (row.side == Side.SELL) {
      throw source.createRuleError(Column.SIDE, "buy for a long position, or sell_short");
    } else {
      row.quantity = fields.parseNumber(Column.QUANTITY, 0, true, Quantities::parse);
    }
  }

  private short parseKeyword(RecordType type) throws IOException {
    return switch (type) {
      case ORDER -> fields.parseOptionalKeyword(Column.TIME_IN_FORCE, TIMES_IN_FORCE).value();
      case OPEN_ACCOUNT -> fields.parseOptionalKeyword(Column.ACCOUNT_TYPE, ACCOUNT_TYPES).value();
      case SET_ACCOUNT_STATUS ->
          fields.parseKeyword(Column.ACCOUNT_STATUS, ACCOUNT_STATUSES).value();
      case VENUE_REJECT -> fields.parseOptionalKeyword(Column.REJECT_SUBJECT, SUBJECTS).value();
      default -> 0;
    };
  }

  private void parseAuditFields(RequestRow row) throws IOException {
    row.capacity = fields.parseOptionalKeyword(Column.CAPACITY, CAPACITIES);
    row.transactTimeMicros = source.isBlank(Column.TRANSACT_TIME) ? 0 : parseTransactTime();
    row.trader = source.getText(Column.TRADER);
    if (!row.trader.isEmpty() && !TextField.of(row.trader).isPrintable(Limits.MAX_TRADER_LENGTH)) {
      throw source.createRuleError(
          Column.TRADER, "1 to " + Limits.MAX_TRADER_LENGTH + " printable ASCII characters");
    }
  }

  private long parseTransactTime() throws IOException {
    try {
      Instant time = OffsetDateTime.parse(source.getText(Column.TRANSACT_TIME)).toInstant();
      return ChronoUnit.MICROS.between(Instant.EPOCH, time);
    } catch (DateTimeParseException | ArithmeticException _) {
      throw source.createRuleError(Column.TRANSACT_TIME, "a time such as 2027-01-10T14:30:00.25Z");
    }
  }

  private int parseDay(Column column) throws IOException {
    long day =
        source.isBlank(column) ? 0 : source.parseInteger(column, Long.MIN_VALUE, Long.MAX_VALUE);
    if (day != Request.UNDATED && !TradingDays.isDate(day)) {
      throw source.createRuleError(column, TradingDays.OPTIONAL_RULE);
    }
    return (int) day;
  }
}
