package dev.orderpipe.gateway.http;

import dev.orderpipe.client.Request;
import dev.orderpipe.gateway.auth.Client;
import dev.orderpipe.gateway.auth.Permissions;
import dev.orderpipe.gateway.auth.Privilege;
import dev.orderpipe.gateway.input.FieldParser;
import dev.orderpipe.gateway.input.JsonFields;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The POST operations of {@code openapi.yaml}: their paths, privileges and body fields. */
enum Submission {
  ORDER("/v1/orders", null),
  CANCEL("/v1/cancels", null),
  MASS_CANCEL("/v1/mass-cancels", null),
  DEPOSIT("/v1/deposits", Privilege.DEPOSITS),
  WITHDRAWAL("/v1/withdrawals", Privilege.WITHDRAWALS),
  FILL("/v1/fills", Privilege.FILLS),
  SETTLEMENT("/v1/settlements", Privilege.SETTLEMENTS);

  static final String TRADING_DAY = "trading_day";

  private final String path;
  private final @Nullable Privilege privilege;

  Submission(String path, @Nullable Privilege privilege) {
    this.path = path;
    this.privilege = privilege;
  }

  static Optional<Submission> findByPath(String path) {
    return Stream.of(values()).filter(submission -> submission.path.equals(path)).findFirst();
  }

  /** Parses {@code json}, if a client with {@code permissions} may use this operation. */
  JsonFields parseBody(byte[] json, Permissions permissions) {
    if (privilege != null) {
      permissions.checkPrivilege(privilege);
    }
    List<String> names = new ArrayList<>(List.of("account", "id", TRADING_DAY));
    names.addAll(
        switch (this) {
          case ORDER -> List.of("symbol", "side", "quantity", "price");
          case CANCEL -> List.of("order_id");
          case MASS_CANCEL -> List.of();
          case DEPOSIT, WITHDRAWAL, SETTLEMENT -> List.of("amount");
          case FILL -> List.of("order_id", "quantity", "price", "order_day");
        });
    return JsonFields.parse(json, names);
  }

  /** Returns the request that {@code body} describes. */
  Request createRequest(JsonFields body, Client client) {
    long account = client.permissions().checkAccount(body.getPositiveLong("account"));
    String id = body.getString("id");
    Request request =
        switch (this) {
          case ORDER ->
              new Request()
                  .setOrder(
                      account,
                      id,
                      body.getString("symbol"),
                      FieldParser.parseSide(body.getString("side")),
                      body.getPositiveLong("quantity"),
                      body.getPositiveMoney("price"));
          case CANCEL -> new Request().setCancel(account, id, body.getString("order_id"));
          case MASS_CANCEL -> new Request().setMassCancel(account, id);
          case DEPOSIT -> new Request().setDeposit(account, id, body.getPositiveMoney("amount"));
          case WITHDRAWAL ->
              new Request().setWithdrawal(account, id, body.getPositiveMoney("amount"));
          case SETTLEMENT ->
              new Request().setSettlement(account, id, body.getPositiveMoney("amount"));
          case FILL ->
              new Request()
                  .setFill(
                      account,
                      id,
                      body.getString("order_id"),
                      body.getPositiveLong("quantity"),
                      body.getPositiveMoney("price"),
                      body.getTradingDay("order_day"));
        };
    return request.setClient(client.name()).setTradingDay(body.getTradingDay(TRADING_DAY));
  }
}
