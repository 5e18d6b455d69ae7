package dev.orderpipe.systemtests;

import static dev.orderpipe.systemtests.FixTestClient.assertFields;
import static dev.orderpipe.systemtests.FixTestClient.assertSameDecision;
import static dev.orderpipe.systemtests.FixTestClient.createCancel;
import static dev.orderpipe.systemtests.FixTestClient.createOrder;
import static dev.orderpipe.systemtests.FixTestClient.markAsResend;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.orderpipe.client.GatewayClient;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.protocol.Money;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.support.Polling;
import dev.orderpipe.supervisor.support.Signals;
import dev.orderpipe.systemtests.GatewayFixture.Credentials;
import dev.orderpipe.systemtests.GatewayFixture.GatewayProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quickfix.Message;
import quickfix.field.ExecID;
import quickfix.field.ExecType;
import quickfix.field.Text;
import quickfix.field.TransactTime;

/** Resends after the loss of a gateway, an outage, or the end of a trading day. */
@Timeout(120)
abstract class GatewayResendCases extends GatewayCases {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private static final String AMBIGUOUS_DAY_TEXT =
      "unknown: ambiguous_day: the previous day has an equal request. For its decision, resend with"
          + " its TransactTime(60) and PossResend(97)=Y; to execute this one, use another"
          + " ClOrdID(11)";

  GatewayResendCases(
      GatewayFixture fixture,
      GatewayProcess gateway,
      HttpTestClient treasury,
      FixTestClient trader) {
    super(fixture, gateway, treasury, trader);
  }

  @Test
  void aResendThroughAnotherGatewayGetsTheSameDecision() throws Exception {
    int fundedOrderCount = 300;
    treasury.postDeposit(11, "D", fundedOrderCount);
    List<Message> orders =
        IntStream.range(0, 2000).mapToObj(index -> createOrder(11, "A" + index, 1)).toList();
    List<Message> originals = sendAndKillGateway(orders, 2 * fundedOrderCount);
    assertThat(originals.size()).isLessThan(orders.size());

    try (FixTestClient client = new FixTestClient(gateway, fixture.getTreasury())) {
      for (Message order : orders) {
        client.sendRequest(markAsResend(order));
      }
      for (int index = 0; index < orders.size(); index++) {
        Message report = client.awaitReport();
        assertFields(report, "11=A" + index, index < fundedOrderCount ? "150=0" : "150=8");
        if (index < originals.size()) {
          assertSameDecision(report, originals.get(index));
        }
      }
    }
    assertThat(treasury.getAccountField(11, "open_orders")).isEqualTo("%d", fundedOrderCount);
  }

  @Test
  void aFixResendNeverBecomesAnOrderOfALaterDay() throws Exception {
    treasury.postDeposit(12, "D", 100);
    Message order = createOrder(12, "A", 1);
    Message lostOrder = createOrder(12, "B", 1);
    Message original = trader.requestReport(order);
    closeTradingDay();

    String execId = "17=" + original.getString(ExecID.FIELD);
    assertFields(trader.requestReport(order), execId, "150=I", "39=3");
    assertFields(trader.requestReport(markAsResend(order)), execId, "150=I", "39=3");
    assertFields(trader.requestReport(markAsResend(lostOrder)), "150=8", "58=day_closed");
    assertFields(
        trader.requestReport(createOrder(12, "A", 1)), "150=A", "58=" + AMBIGUOUS_DAY_TEXT);
    Message withLaterTime = markAsResend(createOrder(12, "A", 1));
    assertFields(trader.requestReport(withLaterTime), "150=A", "58=" + AMBIGUOUS_DAY_TEXT);
    withLaterTime.setField(new TransactTime(LocalDateTime.now(ZoneOffset.UTC).plusMinutes(10)));
    assertFields(trader.requestReport(withLaterTime), "150=A", "58=" + AMBIGUOUS_DAY_TEXT);
    withLaterTime.setField(new TransactTime(LocalDateTime.now(ZoneOffset.UTC).plusHours(1)));
    Message report = trader.requestReport(withLaterTime);
    assertFields(report, "150=A", "39=A");
    assertThat(report.getString(Text.FIELD))
        .startsWith(AMBIGUOUS_DAY_TEXT + ". TransactTime(60) is 60 minutes ahead of the cluster's");
    assertThat(treasury.getAccountField(12, "open_orders")).isEqualTo("0");

    closeTradingDay();
    assertFields(trader.requestReport(markAsResend(order)), "150=A", "58=unknown: day_expired");
    assertThat(trader.requestReport(createOrder(12, "A", 1)).getString(Text.FIELD))
        .startsWith("unknown: day_expired: an earlier day has an equal request");
  }

  @Test
  void theStatusOfYesterdaysOrderStatesNoFillTotals() throws Exception {
    treasury.postDeposit(20, "D", 100);
    trader.requestReport(createOrder(20, "A", 1));
    closeTradingDay();

    assertThat(treasury.getJson("/v1/accounts/20/orders/A", 200).has("filled_quantity")).isFalse();
    String expectedText = "58=status: closed; not stored: CumQty(14) AvgPx(6)";
    assertFields(trader.requestStatus(20, "A"), "35=j", expectedText);
    treasury.postDeposit(20, "A", 1);
    assertThat(treasury.getJson("/v1/accounts/20/orders/A", 200).get("status").asText())
        .isEqualTo("closed");
    assertFields(trader.requestStatus(20, "A"), "35=j", expectedText);
    Result status = submitThroughLibrary(new Request().setOrderStatusQuery(20, "A"));
    Result order =
        submitThroughLibrary(
            new Request().setDecisionQuery(20, "A").setTradingDay(status.getTradingDay()));
    assertThat(treasury.getAccountField(20, "trading_day"))
        .isEqualTo("%d", status.getTradingDay() + 1);
    assertThat(status.getOrderState().sequence()).isEqualTo(order.getSequence());
  }

  @Test
  void aFixClientCanUseItsIdsAgainOnTheNextDay() throws Exception {
    treasury.postDeposit(13, "D", 100);
    Credentials daily = fixture.addClient("daily", "--accounts=13", "--reuses-ids");
    try (FixTestClient client = new FixTestClient(gateway, daily)) {
      client.requestReport(createOrder(13, "A", 1));
      client.requestReport(createOrder(13, "B", 1));
      closeTradingDay();
      // Only a round trip since the close proves that a reused ID is not a delayed attempt.
      assertFields(client.requestReport(createCancel(13, "X", "A")), "35=9");

      Message order = createOrder(13, "A", 1);
      Message original = client.requestReport(order);
      assertSameDecision(client.requestReport(markAsResend(order)), original);
      // The cancel must not overtake the resend, which first searches the previous day.
      client.sendRequest(markAsResend(createOrder(13, "B", 2)));
      client.sendRequest(createCancel(13, "C", "B"));
      assertFields(client.awaitReport(), "11=B", "150=0");
      assertFields(client.awaitReport(), "11=C", "150=4");
    }
    assertThat(treasury.getAccountField(13, "exposure")).isEqualTo("1.0000");
  }

  /** Whether the gateway can tell that the order follows the close depends on timing. */
  @Test
  void anIdReusedJustAfterACloseIsExecutedAtMostOnce() throws Exception {
    treasury.postDeposit(47, "D", 100);
    Credentials daily = fixture.addClient("daily-at-close", "--accounts=47", "--reuses-ids");
    try (FixTestClient client = new FixTestClient(gateway, daily)) {
      assertFields(client.requestReport(createOrder(47, "A", 1)), "150=0");
      closeTradingDay();

      Message order = createOrder(47, "A", 2);
      Message report = client.requestReport(order);
      boolean isAccepted = assertAcceptedOnceOrPending(report, 47, "2.0000");
      Message resendReport = client.requestReport(markAsResend(order));
      assertAcceptedOnceOrPending(resendReport, 47, "2.0000");
      if (isAccepted) {
        assertSameDecision(resendReport, report);
      }
    }
  }

  @Test
  void anUndatedHttpRetryOfThePreviousDayIsAmbiguous() throws Exception {
    ObjectNode expected = ((ObjectNode) treasury.postDeposit(14, "D", 100)).put("duplicate", true);
    closeTradingDay();
    String fields = "{'account':14,'id':'D','amount':100";
    JsonNode error = treasury.postJson("/v1/deposits", fields + "}", 409);
    assertThat(error.get("reason").asText()).isEqualTo("ambiguous_day");
    assertThat(error.get("error").asText()).contains("Set trading_day to");
    assertThat(
            treasury.postJson(
                "/v1/deposits", fields + ",'trading_day':" + error.get("trading_day") + "}", 200))
        .isEqualTo(expected);
    assertThat(treasury.getJson("/v1/accounts/14/requests/D", 200)).isEqualTo(expected);

    closeTradingDay();
    treasury.postJson(
        "/v1/deposits",
        "{'account':14,'id':'D','amount':100,'trading_day':" + expected.get("trading_day") + "}",
        410);
    assertThat(treasury.getJson("/v1/accounts/14/requests/D", 404).get("error").asText())
        .contains("has no decision on trading day", "were not searched");
    assertThat(treasury.postJson("/v1/deposits", fields + "}", 410).get("trading_day"))
        .isEqualTo(expected.get("trading_day"));
    String arguments = "deposit --account 14 --id D --amount 100";
    assertThat(fixture.getCluster().runCommand("submit", arguments.split(" ")).errorOutput())
        .contains("executed nothing", "on day " + expected.get("trading_day"));
    assertThat(treasury.getAccountField(14, "balance")).isEqualTo("100.0000");
  }

  @Test
  void aRetryWithAnUndecidedResultsDayCreditsNothingTwice(@TempDir Path directory)
      throws Exception {
    treasury.postDeposit(18, "D", 100);
    closeTradingDay();
    Request deposit = new Request().setDeposit(18, "D", Money.parse("100"));
    int assumedDay = submitToClosedClient(deposit).getTradingDay();

    assertThat(submitThroughLibrary(deposit.setTradingDay(assumedDay)).getReason())
        .isEqualTo(Reason.AMBIGUOUS_DAY);
    String arguments = "deposit --account 18 --id D --amount 100 --trading-day " + assumedDay;
    assertThat(fixture.getCluster().runCommand("submit", arguments.split(" ")).output())
        .contains("reason=ambiguous_day");
    Path requests =
        Files.writeString(
            directory.resolve("requests.csv"),
            "time_us,gateway,type,account,id,symbol,side,quantity,price,amount,order_id,trading_day\n"
                + "0,7,deposit,18,D,,,,,100,,"
                + assumedDay);
    Path results = directory.resolve("results.csv");
    fixture
        .getCluster()
        .runCommand("replay", requests.toString(), "--output=" + results)
        .assertExitCode(1);
    assertThat(results)
        .content()
        .contains("unknown,ambiguous_day")
        .endsWith("," + (-assumedDay - 1) + "\n");
    assertThat(treasury.getAccountField(18, "balance")).isEqualTo("100.0000");
  }

  @Test
  void aRetryWithAnAssumedDayGetsItsDecisionAfterTheClose() throws Exception {
    Request deposit = new Request().setDeposit(19, "D", Money.parse("100"));
    int assumedDay = submitToClosedClient(deposit).getTradingDay();
    Result original = submitThroughLibrary(deposit.setTradingDay(assumedDay));
    closeTradingDay();

    assertThat(submitThroughLibrary(deposit))
        .extracting(Result::getReason, Result::getSequence, Result::getTradingDay)
        .containsExactly(Reason.OK, original.getSequence(), -assumedDay);
    Request lostDeposit = new Request().setDeposit(19, "E", 1).setTradingDay(assumedDay);
    assertThat(submitThroughLibrary(lostDeposit).getReason()).isEqualTo(Reason.DAY_CHANGED);
    closeTradingDay();
    assertThat(submitThroughLibrary(deposit).getReason()).isEqualTo(Reason.DAY_EXPIRED);
    assertThat(treasury.getAccountField(19, "balance")).isEqualTo("100.0000");
  }

  @Test
  void anUndatedHttpRequestIsNeverAcceptedWithoutAnEffect() throws Exception {
    treasury.postDeposit(16, "D", 100);
    String order = "{'account':16,'id':'A','symbol':'X','side':'buy','quantity':1,'price':%d}";
    String cancel = "{'account':16,'id':'C','order_id':'A'}";
    treasury.postJson("/v1/orders", order.formatted(1), 200);
    treasury.postJson("/v1/cancels", cancel, 200);
    closeTradingDay();

    treasury.postJson("/v1/orders", order.formatted(1), 409);
    treasury.postJson("/v1/orders", order.formatted(2), 200);
    treasury.postJson("/v1/cancels", cancel, 409);
    assertThat(treasury.getAccountField(16, "exposure")).isEqualTo("2.0000");
  }

  @ParameterizedTest
  @ValueSource(ints = {-5, 9})
  void aTransactTimeInLocalTimeGetsAnErrorThatNamesTheClock(int offsetHours) throws Exception {
    while (Integer.parseInt(treasury.getAccountField(17, "trading_day")) < 3) {
      closeTradingDay();
    }
    treasury.postDeposit(17, "D" + offsetHours, 100);
    Message order = createOrder(17, "A" + offsetHours, 1);
    order.setField(new TransactTime(LocalDateTime.now(ZoneOffset.ofHours(offsetHours))));
    Message report = trader.requestReport(order);
    // In this cluster a time that is hours old precedes every kept day.
    assertFields(report, offsetHours < 0 ? "150=A" : "150=8", offsetHours < 0 ? "39=A" : "39=8");
    assertThat(report.getString(Text.FIELD))
        .startsWith(
            (offsetHours < 0 ? "unknown: day_expired. " : "")
                + "TransactTime(60) is "
                + 60 * Math.abs(offsetHours)
                + " minutes")
        .contains("the cluster's clock");
    assertThat(treasury.getAccountField(17, "open_orders")).isEqualTo("0");
  }

  @Test
  void aResendDuringAnOutageIsNotRejected() throws Exception {
    treasury.postDeposit(15, "D", 100);
    Message order = createOrder(15, "A", 1);
    Message original = resendUntilDecided(order);
    GatewayProcess shortTimeout = fixture.startGateway(3, "--timeout=0.2");
    try (FixTestClient fix = new FixTestClient(shortTimeout, fixture.getTreasury());
        HttpTestClient http = new HttpTestClient(shortTimeout, fixture.getTreasury())) {
      fix.requestReport(order);
      long[] nodePids = findNodePids();
      Signals.sendSignal("STOP", nodePids);
      try {
        assertFields(fix.requestReport(order), "150=A");
        assertFields(fix.requestReport(markAsResend(order)), "150=A");
        http.postJson("/v1/deposits", "{'account':15,'id':'D','amount':100}", 503);
        http.awaitStatus("/health", 503);
      } finally {
        Signals.sendSignal("CONT", nodePids);
      }
    }
    fixture.getCluster().awaitStatus(ClusterStatus::isHealthy);
    assertSameDecision(resendUntilDecided(order), original);
  }

  /** Returns whether the order was accepted. {@code account} must have no other open order. */
  private boolean assertAcceptedOnceOrPending(Message report, int account, String orderValue)
      throws Exception {
    boolean isAccepted = report.getChar(ExecType.FIELD) == ExecType.NEW;
    if (!isAccepted) {
      assertFields(report, "150=A", "39=A");
      assertThat(report.getString(Text.FIELD)).matches("unknown: (ambiguous_day: .*|day_changed)");
    }
    assertThat(treasury.getAccountField(account, "exposure"))
        .isEqualTo(isAccepted ? orderValue : "0.0000");
    return isAccepted;
  }

  /** Returns the reports that arrived, which are at least {@code minReportCount}. */
  private List<Message> sendAndKillGateway(List<Message> orders, int minReportCount)
      throws Exception {
    GatewayProcess failing = fixture.startGateway(2);
    List<Message> reports = new ArrayList<>();
    try (FixTestClient client = new FixTestClient(failing, fixture.getTreasury())) {
      for (Message order : orders.subList(0, orders.size() - 1)) {
        client.sendRequest(order);
      }
      while (reports.size() < minReportCount) {
        reports.add(client.awaitReport());
      }
      // The pause guarantees an unanswered order, however fast the gateway is.
      Signals.sendSignal("STOP", failing.process().getHandle().pid());
      client.sendRequest(orders.getLast());
      failing.process().close();
      reports.addAll(client.getUnreadReports());
    }
    return reports;
  }

  private Message resendUntilDecided(Message order) throws Exception {
    try (FixTestClient client = new FixTestClient(gateway, fixture.getTreasury())) {
      while (true) {
        Message report = client.requestReport(markAsResend(order));
        if (report.getChar(ExecType.FIELD) != ExecType.PENDING_NEW) {
          return report;
        }
        Polling.sleep(POLL_INTERVAL);
      }
    }
  }

  private Result submitThroughLibrary(Request request) throws IOException {
    try (GatewayClient client = connectLibrary()) {
      return client.submit(request).join();
    }
  }

  private Result submitToClosedClient(Request request) throws IOException {
    GatewayClient client = connectLibrary();
    client.close();
    return client.submit(request).join();
  }

  private GatewayClient connectLibrary() throws IOException {
    return GatewayClient.connect(fixture.getCluster().openCluster().directory().path(), 6);
  }

  private long[] findNodePids() throws IOException {
    Cluster nodes = fixture.getCluster().openCluster();
    LongStream.Builder pids = LongStream.builder();
    for (NodeConfig node : nodes.config().getNodes()) {
      pids.add(nodes.getPidFile(node).findOwner().orElseThrow().pid());
    }
    return pids.build().toArray();
  }

  /** Returns when the gateway knows the new day. */
  private void closeTradingDay() throws Exception {
    String closedDay = treasury.getAccountField(11, "trading_day");
    fixture.getCluster().runCommand("end-of-day", "--trading-day", closedDay).assertExitCode(0);
    while (treasury.getAccountField(11, "trading_day").equals(closedDay)) {
      Polling.sleep(POLL_INTERVAL);
    }
  }
}
