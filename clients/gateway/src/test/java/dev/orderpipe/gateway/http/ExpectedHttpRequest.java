package dev.orderpipe.gateway.http;

import dev.orderpipe.client.Request;
import dev.orderpipe.gateway.FieldList;
import dev.orderpipe.protocol.Prices;
import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.protocol.record.TimeInForce;
import java.util.Locale;
import java.util.Optional;

/** An independent reading of a request of desk-a, which has every privilege but withdrawals. */
record ExpectedHttpRequest(boolean isPost, String resource, FieldList fields) {
  /** Returns the record that the request describes, or empty if it is invalid or not permitted. */
  Optional<String> encodeContent() {
    return FieldList.encodeRecord(
        () -> {
          long account = fields.getPermittedAccount("account");
          Request request =
              isPost ? readSubmission(account).setClient("desk-a") : readQuery(account);
          return request.setTradingDay(
              Math.toIntExact(fields.getLongOrDefault("trading_day", Request.UNDATED)));
        });
  }

  private Request readQuery(long account) {
    return switch (resource) {
      case "requests" -> new Request().setDecisionQuery(account, fields.getText("id"));
      case "orders" -> new Request().setOrderStatusQuery(account, fields.getText("id"));
      default -> new Request().setAccountQuery(account);
    };
  }

  private Request readOrder(long account, String id) {
    boolean isMarket = getKeyword("order_type", "limit").equals("MARKET");
    FieldList.checkCondition(
        isMarket
            ? fields.listValues("price").isEmpty()
            : getKeyword("order_type", "limit").equals("LIMIT"),
        "a price exactly for a limit order");
    Side side = Side.valueOf(getKeyword("side", ""));
    Request order =
        isMarket
            ? new Request()
                .setMarketOrder(
                    account, id, fields.getText("symbol"), side, fields.getDecimal("quantity"))
            : new Request()
                .setOrder(
                    account,
                    id,
                    fields.getText("symbol"),
                    side,
                    fields.getDecimal("quantity"),
                    fields.getDecimal("price"));
    return order.setTimeInForce(TimeInForce.valueOf(getKeyword("time_in_force", "day")));
  }

  private Request readTrade(RecordType type, long account, String id) {
    return new Request()
        .setContent(
            type,
            account,
            id,
            fields.getText("order_id"),
            fields.listValues("symbol").isEmpty() ? null : fields.getText("symbol"),
            Side.valueOf(getKeyword("side", "null_val")),
            Quantities.fromDecimal(fields.getDecimal("quantity")),
            Prices.fromDecimal(fields.getDecimal("price")))
        .setOrderDay(Math.toIntExact(fields.getLongOrDefault("order_day", 0)));
  }

  private String getKeyword(String name, String defaultValue) {
    return (fields.listValues(name).isEmpty() ? defaultValue : fields.getText(name))
        .toUpperCase(Locale.ROOT);
  }

  private Request readSubmission(long account) {
    Request request = new Request();
    String id = fields.getText("id");
    return switch (resource) {
      case "orders" -> readOrder(account, id);
      case "replaces" -> readTrade(RecordType.REPLACE, account, id);
      case "busts" -> readTrade(RecordType.BUST, account, id);
      case "cancels" -> request.setCancel(account, id, fields.getText("order_id"));
      case "mass-cancels" -> request.setMassCancel(account, id);
      case "deposits" -> request.setDeposit(account, id, fields.getMoney("amount"));
      case "settlements" -> request.setSettlement(account, id, fields.getMoney("amount"));
      case "fills" -> readTrade(RecordType.FILL, account, id);
      default -> throw new IllegalArgumentException("desk-a may not submit " + resource);
    };
  }
}
