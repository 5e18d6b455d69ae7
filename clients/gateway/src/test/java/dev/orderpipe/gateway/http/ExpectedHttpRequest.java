package dev.orderpipe.gateway.http;

import dev.orderpipe.client.Request;
import dev.orderpipe.gateway.FieldList;
import dev.orderpipe.protocol.record.Side;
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

  private Request readSubmission(long account) {
    Request request = new Request();
    String id = fields.getText("id");
    return switch (resource) {
      case "orders" ->
          request.setOrder(
              account,
              id,
              fields.getText("symbol"),
              Side.valueOf(fields.getText("side").toUpperCase(Locale.ROOT)),
              fields.getLong("quantity"),
              fields.getMoney("price"));
      case "cancels" -> request.setCancel(account, id, fields.getText("order_id"));
      case "mass-cancels" -> request.setMassCancel(account, id);
      case "deposits" -> request.setDeposit(account, id, fields.getMoney("amount"));
      case "settlements" -> request.setSettlement(account, id, fields.getMoney("amount"));
      case "fills" ->
          request.setFill(
              account,
              id,
              fields.getText("order_id"),
              fields.getLong("quantity"),
              fields.getMoney("price"),
              Math.toIntExact(fields.getLongOrDefault("order_day", 0)));
      default -> throw new IllegalArgumentException("desk-a may not submit " + resource);
    };
  }
}
