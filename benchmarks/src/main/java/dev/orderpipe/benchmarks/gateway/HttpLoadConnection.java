package dev.orderpipe.benchmarks.gateway;

import java.io.IOException;

/** An HTTP/1.1 connection that sends one request at a time, for one account. */
final class HttpLoadConnection extends Connection {
  private final String authorization;
  private final int tradingDay;

  HttpLoadConnection(int account, String idPrefix, String authorization, int tradingDay)
      throws IOException {
    super(GatewayProcess.API_PORT, account, idPrefix);
    this.authorization = authorization;
    this.tradingDay = tradingDay;
  }

  @Override
  long getMaxUnansweredCount() {
    return 1;
  }

  @Override
  String formatRequest(long number) {
    boolean isOrder = number % 2 == 0;
    String body =
        "{\"account\":"
            + account
            + ",\"id\":\""
            + idPrefix
            + number
            + "\",\"trading_day\":"
            + tradingDay
            + (isOrder
                ? ",\"symbol\":\"ABC\",\"side\":\"buy\",\"quantity\":10,\"price\":\"12.5\"}"
                : ",\"order_id\":\"" + idPrefix + (number - 1) + "\"}");
    return "POST /v1/"
        + (isOrder ? "orders" : "cancels")
        + " HTTP/1.1\r\nHost: localhost\r\nAuthorization: "
        + authorization
        + "\r\nContent-Type: application/json\r\nContent-Length: "
        + body.length()
        + "\r\n\r\n"
        + body;
  }

  @Override
  int findMessageEnd(String text, int start) {
    int index = text.indexOf("}\n", start);
    return index < 0 ? -1 : index + 2;
  }

  @Override
  Kind checkMessage(String message) {
    return message.startsWith("HTTP/1.1 200")
            && message.contains("\"outcome\":\"accepted\"")
            && message.contains("\"duplicate\":false")
        ? Kind.ACCEPTANCE
        : Kind.OTHER_RESPONSE;
  }
}
