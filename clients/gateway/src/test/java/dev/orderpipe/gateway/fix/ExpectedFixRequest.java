package dev.orderpipe.gateway.fix;

import static dev.orderpipe.gateway.FieldList.checkCondition;
import static dev.orderpipe.gateway.FieldList.encodeRecord;

import dev.orderpipe.client.Request;
import dev.orderpipe.gateway.FieldList;
import dev.orderpipe.protocol.Prices;
import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.protocol.record.TimeInForce;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** An independent reading of an application message of desk-a. */
record ExpectedFixRequest(char type, FieldList body) {
  /** Returns the record that the message describes, or empty if it is invalid or not permitted. */
  Optional<String> encodeContent() {
    return encodeRecord(
        () ->
            type == 'H'
                ? readContent().setTradingDay(getOrderDay())
                : readContent()
                    .setClient("desk-a")
                    .setTransactTimeMicros(getTransactMicros())
                    .setTradingDay(getTradingDay())
                    .setPossibleResend(
                        body.listValues("97").contains("Y")
                            || body.listValues("43").contains("Y")));
  }

  /** Returns the content, and the queries that its report may need. */
  List<String> listPermittedRecords() {
    return Stream.of(
            encodeContent(),
            encodeRecord(
                () ->
                    new Request()
                        .setDecisionQuery(getAccount(), body.getText("11"))
                        .setTradingDay(getTradingDay())),
            encodeRecord(this::createStatusQuery),
            encodeRecord(
                () ->
                    createStatusQuery()
                        .setTradingDay(type == 'D' ? getTradingDay() : getOrderDay())),
            encodeRecord(
                () ->
                    new Request()
                        .setOrderStatusQuery(getAccount(), body.getText("11"))
                        .setTradingDay(getTradingDay())
                        .setPossibleResend(type == 'D')),
            encodeRecord(
                () ->
                    new Request()
                        .setOrderStatusQuery(
                            getAccount(), body.getText(type == 'H' ? "11" : "41"))))
        .flatMap(Optional::stream)
        .toList();
  }

  private Request createStatusQuery() {
    return new Request().setOrderStatusQuery(getAccount(), getOrderName());
  }

  private String getOrderName() {
    if (type == 'D' || body.listValues("37").isEmpty() || body.getText("37").equals("NONE")) {
      return body.getText(type == 'F' || type == 'G' ? "41" : "11");
    }
    String[] parts = body.getText("37").split("-", 3);
    checkCondition(
        parts.length == 3 && Long.parseLong(parts[1]) == getAccount(), "an OrderID of the account");
    return parts[2];
  }

  private long getTransactMicros() {
    String[] parts = (body.getText("60") + ".").split("[-:.]", -1);
    checkCondition(parts.length >= 5, "a date and a time");
    long seconds =
        LocalDate.parse(parts[0], DateTimeFormatter.BASIC_ISO_DATE).toEpochDay() * 86_400
            + Long.parseLong(parts[1]) * 3600
            + Long.parseLong(parts[2]) * 60
            + Long.parseLong(parts[3]);
    return seconds * 1_000_000 + Long.parseLong((parts[4] + "000000").substring(0, 6));
  }

  /** A leap second at the end of a date belongs to the next one. */
  private int getTradingDay() {
    String time = body.getText("60");
    int date = Integer.parseInt(time.split("-", -1)[0]);
    return time.contains("-23:59:60")
        ? TradingDays.fromEpochDay(TradingDays.toEpochDay(date) + 1)
        : date;
  }

  private boolean namesUndatedOrder() {
    return getOrderDay() == Request.UNDATED
        && body.listValues("37").stream().anyMatch(orderId -> !orderId.equals("NONE"));
  }

  private int getOrderDay() {
    List<String> orderIds = body.listValues("37");
    if (orderIds.isEmpty() || orderIds.getFirst().equals("NONE")) {
      return Request.UNDATED;
    }
    int day = Integer.parseInt(orderIds.getFirst().split("-", -1)[0]);
    return TradingDays.isDate(day) ? day : TradingDays.fromEpochDay(day);
  }

  private Request readContent() {
    String id = body.getText("11");
    return switch (type) {
      case 'D' -> readOrder(id);
      case 'F' ->
          new Request()
              .setCancel(getAccount(), id, getOrderName(), body.getText("55"), getSide())
              .setOrderDay(namesUndatedOrder() ? TradingDays.UNDATED_ORDER : getOrderDay());
      case 'G' -> {
        checkCondition(body.getLong("40") == 2, "a limit order");
        yield new Request()
            .setContent(
                RecordType.REPLACE,
                getAccount(),
                id,
                getOrderName(),
                body.getText("55"),
                getSide(),
                Quantities.fromDecimal(body.getDecimal("38")),
                Prices.fromDecimal(body.getDecimal("44")))
            .setOrderDay(namesUndatedOrder() ? TradingDays.UNDATED_ORDER : getOrderDay());
      }
      case 'q' -> {
        checkCondition(
            body.getText("530").equals("7") && body.listValues("55").isEmpty(), "all orders");
        yield new Request().setMassCancel(getAccount(), id);
      }
      case 'H' -> createStatusQuery();
      default -> throw new IllegalArgumentException("unsupported MsgType " + type);
    };
  }

  private Request readOrder(String id) {
    boolean isMarket = body.getLong("40") == 1 && body.listValues("44").isEmpty();
    checkCondition(
        (isMarket || body.getLong("40") == 2) && body.listValues("99").isEmpty(),
        "a limit or market order");
    TimeInForce timeInForce =
        Map.of(0L, TimeInForce.DAY, 1L, TimeInForce.GTC, 3L, TimeInForce.IOC)
            .get(body.getLongOrDefault("59", 0));
    checkCondition(timeInForce != null, "a supported time in force");
    checkCondition(body.getLongOrDefault("231", 1) == 1, "a multiplier of 1");
    checkCondition(!body.listValues("15").contains("USD"), "the cluster's currency");
    Request order =
        isMarket
            ? new Request()
                .setMarketOrder(
                    getAccount(), id, body.getText("55"), getSide(), body.getDecimal("38"))
            : new Request()
                .setOrder(
                    getAccount(),
                    id,
                    body.getText("55"),
                    getSide(),
                    body.getDecimal("38"),
                    body.getDecimal("44"));
    return order.setTimeInForce(timeInForce);
  }

  private long getAccount() {
    if ("FGH".indexOf(type) >= 0 && body.listValues("1").isEmpty()) {
      String[] parts = body.getText("37").split("-", -1);
      checkCondition(parts.length >= 2, "an OrderID with an account");
      return new FieldList(List.of(new FieldList.Field("1", parts[1]))).getPermittedAccount("1");
    }
    return body.getPermittedAccount("1");
  }

  private Side getSide() {
    return switch (body.getText("54")) {
      case "1" -> Side.BUY;
      case "2" -> Side.SELL;
      case "5" -> Side.SELL_SHORT;
      default -> throw new IllegalArgumentException("Side(54) must be 1, 2 or 5");
    };
  }
}
