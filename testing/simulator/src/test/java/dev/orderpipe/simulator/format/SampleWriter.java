package dev.orderpipe.simulator.format;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.Request;
import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Money;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.AccountType;
import dev.orderpipe.protocol.record.KillScope;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.protocol.record.TimeInForce;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;

/** Writes the sample of a new format version to the path given as the only argument. */
final class SampleWriter {
  static final long ACCOUNT = 1;
  static final long KILLED_ACCOUNT = 2;
  static final long BALANCE = 1_000_000;
  static final long PRICE = 100;
  static final long MAX_QUANTITY = 5;
  static final int ORDER_COUNT = 70;

  static final long CASH_ACCOUNT = AccountIds.parse("FIRM:CASH");
  static final String SYMBOL = "BRK/B";

  /** The last 10 orders are in the log only. */
  private static final int ORDERS_PER_CHECKPOINT = 20;

  private SampleWriter() {}

  static void main(String[] arguments) throws IOException {
    writeSample(Path.of(arguments[0]));
  }

  static void writeSample(Path archive) throws IOException {
    SampleCluster cluster = SampleCluster.startEmpty();
    submitAccepted(cluster, createDeposit());
    submitAccepted(cluster, new Request().setEndOfDay(1, "operator", "sample").setPartition(0));
    submitAccepted(
        cluster,
        new Request()
            .setKillSwitch(
                KillScope.ACCOUNT, KILLED_ACCOUNT, /* engaged= */ true, "operator", "sample"));
    submitAccepted(
        cluster, new Request().setOrderLimit(ACCOUNT, MAX_QUANTITY, 0, "operator", "sample"));
    listBrokerRequests().forEach(request -> submitAccepted(cluster, request));
    for (int number = 1; number <= ORDER_COUNT; number++) {
      submitAccepted(cluster, createOrder(ACCOUNT, number, 1));
      if (number % ORDERS_PER_CHECKPOINT == 0) {
        cluster.waitForCheckpoint();
      }
    }
    cluster.writeArchive(archive);
  }

  /**
   * From format 4 on. They leave 100 of cash, 4.5 shares, and a sell of 3 at 11 of which 1 is
   * filled.
   */
  static List<Request> listBrokerRequests() {
    BigDecimal three = BigDecimal.valueOf(3);
    return List.of(
        new Request().setOpenAccount(CASH_ACCOUNT, "open", AccountType.CASH),
        new Request().setBalance(CASH_ACCOUNT, "balance", Money.parse("90")),
        new Request()
            .setPosition(CASH_ACCOUNT, "position", SYMBOL, Side.BUY, new BigDecimal("5.5")),
        new Request()
            .setOrder(CASH_ACCOUNT, "sell", SYMBOL, Side.SELL, BigDecimal.TWO, BigDecimal.TEN)
            .setTimeInForce(TimeInForce.GTC),
        new Request()
            .setFill(
                CASH_ACCOUNT, "fill", "sell", SYMBOL, Side.SELL, BigDecimal.ONE, BigDecimal.TEN),
        new Request().setReplace(CASH_ACCOUNT, "replace", "sell", three, BigDecimal.valueOf(11)));
  }

  static Request createDeposit() {
    return new Request().setDeposit(ACCOUNT, "deposit", BALANCE);
  }

  static Request createOrder(long account, int number, long quantity) {
    return new Request().setOrder(account, "order-" + number, "ABC", Side.BUY, quantity, PRICE);
  }

  private static void submitAccepted(SampleCluster cluster, Request request) {
    assertThat(cluster.submitRequest(request).getReason()).isEqualTo(Reason.OK);
  }
}
