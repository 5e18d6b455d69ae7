package dev.orderpipe.gateway.dispatch;

import dev.orderpipe.client.Request;
import dev.orderpipe.protocol.record.Side;

/** A validated order, cancel or deposit with its identity. It owns {@code content}. */
public record ClientRequest(long account, String id, Request content) {
  public static ClientRequest createOrder(
      long account, String id, String symbol, Side side, long quantity, long price) {
    return new ClientRequest(
        account, id, new Request().setOrder(account, id, symbol, side, quantity, price));
  }

  public static ClientRequest createCancel(long account, String id, String orderId) {
    return new ClientRequest(account, id, new Request().setCancel(account, id, orderId));
  }

  public static ClientRequest createDeposit(long account, String id, long amount) {
    return new ClientRequest(account, id, new Request().setDeposit(account, id, amount));
  }
}
