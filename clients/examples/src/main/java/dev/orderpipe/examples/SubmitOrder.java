package dev.orderpipe.examples;

import dev.orderpipe.client.GatewayClient;
import dev.orderpipe.client.Request;
import dev.orderpipe.protocol.Money;
import dev.orderpipe.protocol.record.Side;
import java.io.IOException;
import java.nio.file.Path;

/** Funds an account, submits an order, retries it and cancels it. */
public final class SubmitOrder {
  private static final int GATEWAY_ID = 1;
  private static final long ACCOUNT = 17;

  private SubmitOrder() {}

  /** Takes the cluster directory as its only argument. */
  public static void main(String[] args) throws IOException {
    try (GatewayClient client = GatewayClient.connect(Path.of(args[0]), GATEWAY_ID)) {
      int today = client.getCurrentDay(ACCOUNT);
      Request deposit = new Request().setDeposit(ACCOUNT, "D-1", Money.parse("5000"));
      System.out.println("deposit: " + client.submit(deposit.setTradingDay(today)).join());

      Request order =
          new Request().setOrder(ACCOUNT, "A-1", "BRK.B", Side.BUY, 10, Money.parse("412.50"));
      System.out.println("order:   " + client.submit(order.setTradingDay(today)).join());

      // After an unknown outcome, resend the request unchanged. It is executed at most once.
      System.out.println("retry:   " + client.submit(order).join());

      Request cancel = new Request().setCancel(ACCOUNT, "A-2", "A-1");
      System.out.println("cancel:  " + client.submit(cancel.setTradingDay(today)).join());
    }
  }
}
