package dev.orderpipe.systemtests;

import static dev.orderpipe.systemtests.FixTestClient.assertFields;
import static dev.orderpipe.systemtests.FixTestClient.createCancel;
import static dev.orderpipe.systemtests.FixTestClient.createOrder;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.orderpipe.systemtests.GatewayFixture.Credentials;
import dev.orderpipe.systemtests.GatewayFixture.GatewayProcess;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.http.HttpRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quickfix.Message;
import quickfix.field.Account;
import quickfix.field.Symbol;
import quickfix.field.Text;

/** The messages, permissions and limits of both front ends. */
abstract class GatewayApiCases extends GatewayCases {
  GatewayApiCases(
      GatewayFixture fixture,
      GatewayProcess gateway,
      HttpTestClient treasury,
      FixTestClient trader) {
    super(fixture, gateway, treasury, trader);
  }

  @Test
  void fixReportsEachDecision() throws Exception {
    treasury.postDeposit(1, "D", 100);
    String orderId = "37=" + treasury.getAccountField(1, "trading_day") + "-1-A";
    assertFields(trader.requestReport(createOrder(1, "A", 60)), "35=8", "150=0", orderId, "151=60");
    assertFields(
        trader.requestReport(createOrder(1, "B", 60)), "150=8", "103=3", "58=insufficient_funds");
    assertFields(trader.requestReport(createOrder(1, "A", 1)), "150=8", "103=6");
    assertFields(trader.requestReport(createCancel(1, "C", "A")), "150=4", orderId, "41=A");
    assertFields(trader.requestReport(createCancel(1, "E", "A")), "35=9", "102=0");
    assertThat(treasury.getAccountField(1, "exposure")).isEqualTo("0.0000");
  }

  @ParameterizedTest
  @CsvSource({
    "40, 3, unsupported OrdType(40) 3",
    "59, 4, unsupported TimeInForce(59) 4",
    "54, 6, unsupported Side(54) 6",
    "38, 1.0000005, OrderQty(38): 1.0000005 has more than 6 decimals",
    "44, 1.0000001, more than 6 decimals",
    "55, ABCDEFGHIJKLMNOPQRSTUVWXY, symbol must be",
    "167, OPT, unsupported SecurityType(167) OPT",
    "231, 100, unsupported ContractMultiplier(231) 100",
    "15, JPY, unsupported Currency(15) JPY; supported: USD"
  })
  void fixRejectsAnInvalidOrderWithoutSubmittingIt(int tag, String value, String expectedText)
      throws Exception {
    Message order = createOrder(2, "A", 1);
    order.setString(tag, value);
    Message report = trader.requestReport(order);
    assertFields(report, "150=8");
    assertThat(report.getString(Text.FIELD)).contains(expectedText);
    treasury.getJson("/v1/accounts/" + order.getString(Account.FIELD) + "/requests/A", 404);
  }

  @Test
  void fixStatesNoDecisionForAnAccountThatIsNotPermitted() throws Exception {
    Message report = trader.requestReport(createOrder(51, "A", 1));
    assertFields(report, "35=j", "380=6", "379=A");
    assertThat(report.getString(Text.FIELD)).contains("may not use account 51");
    treasury.getJson("/v1/accounts/51/requests/A", 404);
  }

  @Test
  void fixRejectsAnUnsupportedMessageType() throws Exception {
    Message request = new quickfix.fix44.NewOrderList();
    assertFields(trader.requestReport(request), "35=j", "380=3");
  }

  @Test
  void fixClosesAConnectionWithAnOversizedMessage() throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), gateway.fixPort())) {
      OutputStream output = socket.getOutputStream();
      output.write("8=FIX.4.4\0019=999999999\001".getBytes(UTF_8));
      assertThatThrownBy(() -> output.write(new byte[64 << 20]))
          .isInstanceOf(SocketException.class);
    }
  }

  @Test
  void bothFrontEndsRejectAWrongPassword() throws Exception {
    Credentials wrong = new Credentials("treasury", fixture.getTrader().password());
    try (FixTestClient fix = new FixTestClient(gateway, wrong);
        HttpTestClient http = new HttpTestClient(gateway, wrong)) {
      assertThat(fix.awaitLogoutText()).contains("wrong Password(554)");
      http.getJson("/v1/accounts/1", 401);
      http.awaitStatus("/health", 200);
      assertThat(http.sendRequest(http.createRequest("/openapi.yaml"), 200)).contains("/v1/orders");
    }
  }

  @Test
  void fixRepairsASequenceGapOfAnySize() throws Exception {
    try (FixTestClient fix = new FixTestClient(gateway, fixture.getTreasury())) {
      fix.skipSequenceNumbers(5);
      assertFields(fix.requestReport(createOrder(3, "after-small-gap", 1_000_000)), "150=8");
      fix.skipSequenceNumbers(20_000);
      assertFields(fix.requestReport(createOrder(3, "after-large-gap", 1_000_000)), "150=8");
    }
  }

  @Test
  void bothFrontEndsSupportTls() throws Exception {
    GatewayProcess secure = fixture.startTlsGateway(4);
    try (FixTestClient fix = new FixTestClient(secure, fixture.getTreasury());
        HttpTestClient http = new HttpTestClient(secure, fixture.getTreasury())) {
      http.postDeposit(3, "D", 10);
      assertThat(http.getAndHalfClose("/v1/accounts/3")).contains("200 OK", "balance");
      assertFields(fix.requestReport(createOrder(3, "A", 10)), "150=0");
      for (int index = 0; index < 1000; index++) {
        fix.sendRequest(createOrder(3, "T" + index, 1));
      }
      for (int index = 0; index < 1000; index++) {
        assertFields(fix.awaitReport(), "11=T" + index, "58=insufficient_funds");
      }
    }
  }

  @Test
  void httpReturnsDecisionsAndAccountState() throws Exception {
    treasury.postDeposit(4, "D", 100);
    String order =
        "{'account':4,'id':'a/b +?','symbol':'X','side':'sell','quantity':3,'price':8.5}";
    ObjectNode decision = (ObjectNode) treasury.postJson("/v1/orders", order, 200);
    assertThat(decision.get("outcome").asText()).isEqualTo("accepted");
    assertThat(decision.get("duplicate").asBoolean()).isFalse();
    decision.put("duplicate", true);
    assertThat(treasury.postJson("/v1/orders", order, 200)).isEqualTo(decision);
    assertThat(treasury.getJson("/v1/accounts/4/requests/a%2Fb%20+%3F", 200)).isEqualTo(decision);
    assertThat(treasury.getAccountField(4, "exposure")).isEqualTo("25.5000");
    treasury.postJson("/v1/cancels", "{'account':4,'id':'C','order_id':'a/b +?'}", 200);
    assertThat(treasury.getAccountField(4, "open_orders")).isEqualTo("0");
  }

  @Test
  void httpRejectsQueryParametersOfAPost() throws Exception {
    treasury.postJson("/v1/deposits?trading_day=1", "{'account':7,'id':'D','amount':1}", 400);
    treasury.getJson("/v1/accounts/7?trading_day=1", 400);
    assertThat(treasury.getAccountField(7, "balance")).isEqualTo("0.0000");
  }

  @Test
  void httpAcceptsExactNumbersWithAnExponent() throws Exception {
    treasury.postJson("/v1/deposits", "{'account':8,'id':'D','amount':1.0E7}", 200);
    treasury.postJson(
        "/v1/orders",
        "{'account':8,'id':'A','symbol':'X','side':'buy','quantity':1e2,'price':25E-4}",
        200);
    assertThat(treasury.getAccountField(8, "balance")).isEqualTo("10000000.0000");
    assertThat(treasury.getAccountField(8, "exposure")).isEqualTo("0.2500");
  }

  @Test
  void anotherClientsUseOfAnIdIsAConflict() throws Exception {
    treasury.postDeposit(9, "D", 100);
    assertFields(trader.requestReport(createOrder(9, "A", 1)), "150=0");
    String body = "{'account':9,'id':'A','symbol':'BRK.B','side':'buy','quantity':1,'price':1}";
    try (FixTestClient other = new FixTestClient(gateway, fixture.getTreasury());
        HttpTestClient same = new HttpTestClient(gateway, fixture.getTrader())) {
      assertFields(other.requestReport(createOrder(9, "A", 1)), "150=8", "58=id_conflict");
      assertThat(treasury.postJson("/v1/orders", body, 200).get("reason").asText())
          .isEqualTo("id_conflict");
      assertThat(same.postJson("/v1/orders", body, 200).get("duplicate").asBoolean()).isTrue();
    }
  }

  @Test
  void aCancelWithAnotherSymbolOrSideCancelsNothing() throws Exception {
    treasury.postDeposit(10, "D", 100);
    trader.requestReport(createOrder(10, "A", 1));
    Message otherSymbol = createCancel(10, "C1", "A");
    otherSymbol.setString(Symbol.FIELD, "MSFT");
    assertFields(trader.requestReport(otherSymbol), "35=9", "39=0", "58=order_mismatch");
    Message otherSide = createCancel(10, "C2", "A");
    otherSide.setChar(quickfix.field.Side.FIELD, quickfix.field.Side.SELL);
    assertFields(trader.requestReport(otherSide), "35=9", "39=0", "58=order_mismatch");
    assertThat(treasury.getAccountField(10, "open_orders")).isEqualTo("1");
  }

  @Test
  void httpEnforcesPermissions() throws Exception {
    try (HttpTestClient http = new HttpTestClient(gateway, fixture.getTrader())) {
      http.postJson("/v1/deposits", "{'account':5,'id':'D','amount':1}", 403);
      http.postJson(
          "/v1/orders",
          "{'account':51,'id':'A','symbol':'X','side':'buy','quantity':1,'price':1}",
          403);
      http.postJson("/v1/cancels", "{'account':51,'id':'C','order_id':'A'}", 403);
      http.getJson("/v1/accounts/51", 403);
      http.getJson("/v1/accounts/51/requests/A", 403);
      assertThat(http.getAccountField(5, "balance")).isEqualTo("0.0000");
    }
    treasury.postJson("/v1/deposits", "{'account':201,'id':'D','amount':1}", 403);
  }

  @Test
  void httpNamesTheCauseOfAnError() throws Exception {
    assertThat(
            treasury.postJson("/v1/deposits", "{'account':6,'id':'D'}", 400).get("error").asText())
        .isEqualTo("amount is missing");
    treasury.postJson("/v1/orders", " ".repeat(9000), 413);
    treasury.sendRequest(
        treasury.createRequest("/v1/orders").POST(HttpRequest.BodyPublishers.ofString("{}")), 415);
    treasury.getJson("/v1/orders", 405);
    treasury.getJson("/v1/absent", 404);
    treasury.getJson("/v1/accounts/101", 404);
    treasury.getJson("/v1/accounts/6/requests/A?day=1", 400);
    treasury.getJson("/v1/accounts/6/requests/A?trading_day=99", 400);
    treasury.postJson("/v1/deposits", "{'account':6,'id':'D','amount':1,'trading_day':99}", 400);
  }
}
