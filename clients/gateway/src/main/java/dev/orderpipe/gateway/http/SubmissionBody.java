package dev.orderpipe.gateway.http;

import dev.orderpipe.client.GatewayRejection;
import dev.orderpipe.client.Request;
import dev.orderpipe.gateway.auth.Client;
import dev.orderpipe.gateway.input.FieldParser;
import dev.orderpipe.gateway.input.JsonFields;
import dev.orderpipe.protocol.Prices;
import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.protocol.record.AccountStatus;
import dev.orderpipe.protocol.record.AccountType;
import dev.orderpipe.protocol.record.OrderCapacity;
import dev.orderpipe.protocol.record.OrderType;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RejectSubject;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.protocol.record.TimeInForce;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.EnumSet;
import java.util.List;

/** Converts the JSON body of a {@link Submission}. */
record SubmissionBody(Submission submission, JsonFields fields) {
  private static final List<Side> SIDES = List.of(Side.BUY, Side.SELL, Side.SELL_SHORT);
  private static final List<OrderType> ORDER_TYPES = List.of(OrderType.values());
  private static final List<TimeInForce> TIMES_IN_FORCE = List.of(TimeInForce.values());
  private static final List<RejectSubject> SUBJECTS =
      List.of(RejectSubject.ORDER, RejectSubject.CANCEL, RejectSubject.REPLACE);
  private static final List<OrderCapacity> CAPACITIES =
      List.copyOf(EnumSet.range(OrderCapacity.AGENCY, OrderCapacity.AGENT_FOR_MEMBER));

  /** A request takes kilobytes of buffers. */
  private static final ThreadLocal<Request> REQUEST = ThreadLocal.withInitial(Request::new);

  /** The result is valid until this thread's next call. */
  Request createRequest(Client client) {
    fields.checkNames(submission.fieldNames);
    long account = client.permissions().checkAccount(fields.getAccount("account"));
    Request request = setContent(REQUEST.get(), account, fields.getString("id"));
    if (fields.hasField("order_day")) {
      request.setOrderDay(fields.getTradingDay("order_day"));
    }
    if (fields.hasField("transact_time")) {
      request.setTransactTimeMicros(parseTransactTime(fields.getString("transact_time")));
    }
    if (fields.hasField("trader")) {
      request.setTrader(fields.getString("trader"));
    }
    if (fields.hasField("capacity")) {
      request.setCapacity(fields.getConstant("capacity", CAPACITIES));
    }
    return request
        .setClient(client.name())
        .setTradingDay(fields.getTradingDay(Submission.TRADING_DAY));
  }

  /** Returns the audit's row for this order or replace, with those fields that can be parsed. */
  GatewayRejection createRejection(Client client, String cause) {
    return new GatewayRejection(
        submission == Submission.REPLACE,
        FieldParser.parseOrZero("", _ -> fields.getAccount("account")),
        fields.formatValue("id"),
        fields.formatValue("symbol"),
        findConstant("side", SIDES, Side.NULL_VAL),
        FieldParser.parseOrZero(fields.formatValue("quantity"), Quantities::parse),
        FieldParser.parseOrZero(fields.formatValue("price"), Prices::parse),
        FieldParser.parseOrZero(
            fields.formatValue("transact_time"), SubmissionBody::parseTransactTime),
        fields.formatValue("trader"),
        findConstant("capacity", CAPACITIES, OrderCapacity.UNSPECIFIED),
        client.name(),
        cause);
  }

  private Request setContent(Request request, long account, String id) {
    return switch (submission) {
      case ORDER ->
          request
              .setContent(
                  RecordType.ORDER,
                  account,
                  id,
                  null,
                  fields.getString("symbol"),
                  fields.getConstant("side", SIDES),
                  getQuantity(),
                  getOrderPrice())
              .setTimeInForce(
                  getConstantOrDefault("time_in_force", TIMES_IN_FORCE, TimeInForce.DAY));
      case CANCEL -> request.setCancel(account, id, getOrderId());
      case REPLACE -> setTrade(request, RecordType.REPLACE, account, id);
      case MASS_CANCEL -> request.setMassCancel(account, id);
      case DEPOSIT -> request.setDeposit(account, id, getAmount());
      case WITHDRAWAL -> request.setWithdrawal(account, id, getAmount());
      case SETTLEMENT -> request.setSettlement(account, id, getAmount());
      case FILL -> setTrade(request, RecordType.FILL, account, id);
      case BUST -> setTrade(request, RecordType.BUST, account, id);
      case VENUE_CANCEL -> request.setVenueCancel(account, id, getOrderId());
      case VENUE_REPLACE -> request.setVenueReplace(account, id, getOrderId());
      case VENUE_REJECT ->
          request.setVenueReject(
              account,
              id,
              getOrderId(),
              getConstantOrDefault("reject_subject", SUBJECTS, RejectSubject.UNSPECIFIED));
      case OPEN_ACCOUNT ->
          request.setOpenAccount(
              account,
              id,
              getConstantOrDefault(
                  "account_type", List.of(AccountType.values()), AccountType.CREDIT));
      case SET_ACCOUNT_STATUS ->
          request.setAccountStatus(
              account, id, fields.getConstant("account_status", List.of(AccountStatus.values())));
      case SET_BALANCE ->
          request.setBalance(
              account, id, FieldParser.parseMoney("amount", fields.getNumberText("amount")));
      case SET_POSITION ->
          request.setPosition(
              account,
              id,
              fields.getString("symbol"),
              getConstantOrDefault("side", List.of(Side.BUY, Side.SELL_SHORT), Side.NULL_VAL),
              Quantities.toDecimal(
                  FieldParser.parseQuantity("quantity", fields.getNumberText("quantity"))));
    };
  }

  private Request setTrade(Request request, RecordType type, long account, String id) {
    return request.setContent(
        type,
        account,
        id,
        getOrderId(),
        fields.hasField("symbol") ? fields.getString("symbol") : null,
        getConstantOrDefault("side", SIDES, Side.NULL_VAL),
        getQuantity(),
        getPrice());
  }

  /** Returns 0 for a market order. */
  private long getOrderPrice() {
    if (getConstantOrDefault("order_type", ORDER_TYPES, OrderType.LIMIT) == OrderType.LIMIT) {
      return getPrice();
    }
    if (fields.hasField("price")) {
      throw new IllegalArgumentException("price must be absent if order_type is market");
    }
    return 0;
  }

  private String getOrderId() {
    return fields.getString("order_id");
  }

  private long getQuantity() {
    return FieldParser.parsePositiveQuantity("quantity", fields.getNumberText("quantity"));
  }

  private long getPrice() {
    return FieldParser.parsePositivePrice("price", fields.getNumberText("price"));
  }

  private long getAmount() {
    return fields.getPositiveMoney("amount");
  }

  private <T extends Enum<T>> T getConstantOrDefault(String name, List<T> choices, T defaultValue) {
    return fields.hasField(name) ? fields.getConstant(name, choices) : defaultValue;
  }

  private <T extends Enum<T>> T findConstant(String name, List<T> choices, T invalidValue) {
    try {
      return getConstantOrDefault(name, choices, invalidValue);
    } catch (IllegalArgumentException _) {
      return invalidValue;
    }
  }

  private static long parseTransactTime(CharSequence text) {
    try {
      Instant time = Instant.parse(text);
      if (time.getEpochSecond() > 0) {
        return ChronoUnit.MICROS.between(Instant.EPOCH, time);
      }
    } catch (DateTimeException | ArithmeticException _) {
      // Reported below.
    }
    throw new IllegalArgumentException(
        "transact_time must be a time such as 2027-01-10T14:30:00.123456Z, but is '" + text + "'");
  }
}
