package dev.orderpipe.gateway.fix;

import static dev.orderpipe.gateway.FieldList.checkCondition;
import static dev.orderpipe.gateway.FieldList.encodeRecord;

import dev.orderpipe.client.Request;
import dev.orderpipe.gateway.FieldList;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.record.Side;
import java.util.List;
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
                        .setTradingDay(type == 'D' ? getTradingDay() : getOrderDay())))
        .flatMap(Optional::stream)
        .toList();
  }

  private Request createStatusQuery() {
    return new Request().setOrderStatusQuery(getAccount(), body.getText(type == 'F' ? "41" : "11"));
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
              .setCancel(getAccount(), id, body.getText("41"), body.getText("55"), getSide())
              .setOrderDay(namesUndatedOrder() ? TradingDays.UNDATED_ORDER : getOrderDay());
      case 'q' -> {
        checkCondition(
            body.getText("530").equals("7") && body.listValues("55").isEmpty(), "all orders");
        yield new Request().setMassCancel(getAccount(), id);
      }
      case 'H' -> new Request().setOrderStatusQuery(getAccount(), id);
      default -> throw new IllegalArgumentException("unsupported MsgType " + type);
    };
  }

  private Request readOrder(String id) {
    checkCondition(body.getLong("40") == 2 && body.listValues("99").isEmpty(), "a limit order");
    checkCondition(body.getLongOrDefault("59", 0) == 0, "a day order");
    checkCondition(body.getLongOrDefault("231", 1) == 1, "a multiplier of 1");
    checkCondition(!body.listValues("15").contains("USD"), "the cluster's currency");
    return new Request()
        .setOrder(
            getAccount(),
            id,
            body.getText("55"),
            getSide(),
            body.getLong("38"),
            body.getMoney("44"));
  }

  private long getAccount() {
    if ((type == 'F' || type == 'H') && body.listValues("1").isEmpty()) {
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
      default -> throw new IllegalArgumentException("Side(54) must be 1 or 2");
    };
  }
}
