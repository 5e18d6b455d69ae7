package dev.orderpipe.systemtests;

import static dev.orderpipe.systemtests.FixTestClient.assertFields;
import static dev.orderpipe.systemtests.FixTestClient.createCancel;
import static dev.orderpipe.systemtests.FixTestClient.createOrder;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import dev.orderpipe.systemtests.GatewayFixture.GatewayProcess;
import java.util.List;
import org.junit.jupiter.api.Test;
import quickfix.Message;
import quickfix.field.Account;
import quickfix.field.ClOrdID;
import quickfix.field.MassCancelRequestType;
import quickfix.field.TransactTime;
import quickfix.fix44.OrderMassCancelRequest;

/** Fills, settlements, withdrawals, mass cancels and order status. */
abstract class GatewayBackOfficeCases extends GatewayCases {
  GatewayBackOfficeCases(
      GatewayFixture fixture,
      GatewayProcess gateway,
      HttpTestClient treasury,
      FixTestClient trader) {
    super(fixture, gateway, treasury, trader);
  }

  @Test
  void aKillSwitchForAMisspeltClientFails() throws Exception {
    ClusterFixture cluster = fixture.getCluster();
    CommandProcess.Result result =
        cluster.runCommand("kill-switch", "engage", "--client=tresury", "--cause=test");
    assertThat(result.assertExitCode(1).errorOutput()).contains("'tresury' has no file");
    cluster
        .runCommand("kill-switch", "release", "--client=tresury", "--cause=test")
        .assertExitCode(0);

    fixture.addClient("halted", "--accounts=21");
    cluster
        .runCommand("kill-switch", "engage", "--client=halted", "--cause=test")
        .assertExitCode(0);
  }

  @Test
  void moneyLeavesAfterAFillIsSettled() throws Exception {
    treasury.postDeposit(21, "D", 100);
    trader.requestReport(createOrder(21, "A", 60));
    assertFillReason(21, "F", "'quantity':60,'price':0.5", "ok");
    assertFillReason(21, "G", "'quantity':1,'price':1", "late_fill");
    assertThat(treasury.getAccountField(21, "filled_exposure")).isEqualTo("31.0000");
    assertReason("withdrawals", "{'account':21,'id':'W1','amount':70}", "insufficient_funds");
    assertReason("settlements", "{'account':21,'id':'S1','amount':32}", "excess_settlement");
    assertReason("settlements", "{'account':21,'id':'S2','amount':31}", "ok");
    assertReason("withdrawals", "{'account':21,'id':'W2','amount':70}", "ok");
    assertThat(treasury.getAccountField(21, "balance")).isEqualTo("30.0000");
  }

  @Test
  void eachBackOfficeRequestNeedsItsOwnPrivilege() throws Exception {
    try (HttpTestClient router =
            new HttpTestClient(
                gateway, fixture.addClient("router", "--accounts=22", "--allow-fills"));
        HttpTestClient desk = new HttpTestClient(gateway, fixture.getTrader())) {
      String fill = "{'account':22,'id':'F','order_id':'A','quantity':1,'price':1}";
      desk.postJson("/v1/fills", fill, 403);
      router.postJson("/v1/fills", fill, 200);
      router.postJson("/v1/fills", fill.replace("22", "23"), 403);
      router.postJson("/v1/mass-cancels", "{'account':23,'id':'M'}", 403);
      router.getJson("/v1/accounts/23/orders/A", 403);
      for (String operation : List.of("deposits", "withdrawals", "settlements")) {
        router.postJson("/v1/" + operation, "{'account':22,'id':'X','amount':1}", 403);
      }
    }
  }

  @Test
  void reportsAndRejectionsCarryTheOrdersStatus() throws Exception {
    treasury.postDeposit(24, "D", 100);
    assertFields(trader.requestStatus(24, "A"), "150=I", "39=8", "103=5");
    Message original = createOrder(24, "A", 10);
    trader.requestReport(original);
    assertFields(trader.requestStatus(24, "A"), "150=I", "39=0", "151=10", "44=1.0000");
    assertFields(
        trader.requestReport(createOrder(24, "A", 11)), "150=8", "39=0", "38=10", "151=10");

    assertFillReason(24, "F", "'quantity':4,'price':0.5", "ok");
    assertFields(trader.requestStatus(24, "A"), "39=1", "38=10", "151=6", "14=4", "6=0.5");
    JsonNode order = treasury.getJson("/v1/accounts/24/orders/A", 200);
    assertThat(order.get("status").asText()).isEqualTo("partially_filled");
    assertThat(order.get("open_quantity").asLong()).isEqualTo(6);

    assertFillReason(24, "G", "'quantity':6,'price':1", "ok");
    assertFields(
        trader.requestStatus(24, "A"), "39=2", "151=0", "14=10", "6=0.8", "55=[N/A]", "54=7");
    assertFields(trader.requestReport(createCancel(24, "C", "A")), "35=9", "39=2", "102=0");
    assertFields(
        trader.requestReport(FixTestClient.markAsResend(original)),
        "150=I",
        "39=2",
        "151=0",
        "14=10");
    trader.requestReport(createOrder(24, "B", 1000));
    assertFields(
        trader.requestStatus(24, "B"),
        "39=8",
        "58=insufficient_funds; not stored: CumQty(14) AvgPx(6)");
  }

  @Test
  void aCancelAndItsResendReportTheOrdersFills() throws Exception {
    treasury.postDeposit(26, "D", 100);
    trader.requestReport(createOrder(26, "A", 10));
    assertFillReason(26, "F", "'quantity':4,'price':0.5", "ok");
    Message cancel = createCancel(26, "C", "A");

    Message original = trader.requestReport(cancel);
    assertFields(original, "150=4", "151=0", "14=4", "6=0.5");
    assertFields(
        trader.requestReport(cancel),
        "97=Y",
        "17=" + original.getString(FIX44Tags.ExecID),
        "37=" + original.getString(FIX44Tags.OrderID),
        "150=4",
        "39=4",
        "151=0",
        "14=4",
        "6=0.5",
        "55=[N/A]",
        "54=7");
  }

  @Test
  void aMassCancelClosesTheOrdersThatPrecedeIt() throws Exception {
    treasury.postDeposit(25, "D", 100);
    trader.requestReport(createOrder(25, "A", 1));
    Message massCancel =
        new OrderMassCancelRequest(
            new ClOrdID("M"),
            new MassCancelRequestType(MassCancelRequestType.CANCEL_ALL_ORDERS),
            new TransactTime());
    assertFields(trader.requestReport(massCancel), "35=j", "380=6", "379=M");
    massCancel.setInt(Account.FIELD, 25);
    assertFields(trader.requestReport(massCancel), "35=r", "11=M", "531=7");
    assertFields(trader.requestStatus(25, "A"), "39=4");

    trader.requestReport(createOrder(25, "B", 1));
    assertFields(trader.requestReport(massCancel), "531=7", "97=Y");
    assertThat(treasury.getAccountField(25, "open_orders")).isEqualTo("1");
    assertReason("mass-cancels", "{'account':25,'id':'N'}", "ok");
    assertThat(treasury.getAccountField(25, "exposure")).isEqualTo("0.0000");
  }

  /** Fills the order A, which FIX has dated. */
  private void assertFillReason(int account, String id, String values, String expected)
      throws Exception {
    String body = "{'account':%d,'id':'%s','order_id':'A',%s".formatted(account, id, values);
    assertReason("fills", body + "}", "order_day_required");
    assertReason(
        "fills",
        body + ",'order_day':" + treasury.getAccountField(account, "trading_day") + "}",
        expected);
  }

  private void assertReason(String operation, String body, String expected) throws Exception {
    assertThat(treasury.postJson("/v1/" + operation, body, 200).get("reason").asText())
        .isEqualTo(expected);
  }
}
