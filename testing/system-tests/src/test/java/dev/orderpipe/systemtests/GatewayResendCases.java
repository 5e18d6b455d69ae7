package dev.orderpipe.systemtests;

import static dev.orderpipe.systemtests.FixTestClient.assertFields;
import static dev.orderpipe.systemtests.FixTestClient.assertSameDecision;
import static dev.orderpipe.systemtests.FixTestClient.createCancel;
import static dev.orderpipe.systemtests.FixTestClient.createOrder;
import static dev.orderpipe.systemtests.FixTestClient.markAsResend;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.support.Polling;
import dev.orderpipe.supervisor.support.Signals;
import dev.orderpipe.systemtests.GatewayFixture.GatewayProcess;
import java.io.IOException;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quickfix.Message;
import quickfix.field.Account;
import quickfix.field.ClOrdID;
import quickfix.field.ExecID;
import quickfix.field.ExecType;
import quickfix.field.OrderID;
import quickfix.field.TransactTime;

/** Resends after the loss of a gateway, an outage, or the expiry of their order. */
@Timeout(120)
abstract class GatewayResendCases extends GatewayCases {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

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
      // Reports of different orders can overtake each other, but their decisions keep the order of
      // sending.
      Map<String, Message> reportsById = new HashMap<>();
      while (reportsById.size() < orders.size()) {
        Message report = client.awaitReport();
        assertThat(reportsById.put(report.getString(ClOrdID.FIELD), report)).isNull();
      }
      long previousSequence = 0;
      for (int index = 0; index < orders.size(); index++) {
        Message report = reportsById.get("A" + index);
        assertFields(report, index < fundedOrderCount ? "150=0" : "150=8");
        long sequence = Long.parseLong(report.getString(ExecID.FIELD).split("-", -1)[1]);
        assertThat(sequence)
            .as("the sequence number of A%d", index)
            .isGreaterThan(previousSequence);
        previousSequence = sequence;
      }
      for (Message original : originals) {
        assertSameDecision(reportsById.get(original.getString(ClOrdID.FIELD)), original);
      }
    }
    assertThat(treasury.getAccountField(11, "open_orders")).isEqualTo("%d", fundedOrderCount);
  }

  @Test
  void aResendAfterTheExpiryGetsItsDecisionAndOpensNoOrder() throws Exception {
    treasury.postDeposit(12, "D", 100);
    Message order = createOrder(12, "A", 1);
    String execId = "17=" + trader.requestReport(order).getString(ExecID.FIELD);
    fixture.getCluster().runCommand("end-of-day", "--force").assertExitCode(0);

    assertFields(trader.requestReport(order), execId, "150=I", "39=3", "151=0");
    assertFields(trader.requestReport(markAsResend(order)), execId, "150=I", "39=3");
    assertFields(trader.requestReport(createOrder(12, "A", 2)), "150=8", "58=id_conflict");
    assertThat(treasury.getAccountField(12, "open_orders")).isEqualTo("0");
  }

  @ParameterizedTest
  @CsvSource({
    "-1, 150=8, day_closed",
    "-30, 35=j, unknown: day_expired",
    "2, 35=j, unknown: day_not_started"
  })
  void anOrderOfAnotherDateIsNotExecuted(int dayOffset, String execType, String text)
      throws Exception {
    treasury.postDeposit(17, "D", 100);
    Message order = moveByDays(createOrder(17, "A", 1), dayOffset);

    assertFields(trader.requestReport(order), execType, "58=" + text);
    assertThat(treasury.getAccountField(17, "open_orders")).isEqualTo("0");
  }

  @Test
  void anIdIsNewInAnotherDateUnlessItsRequestIsAFlaggedResend() throws Exception {
    treasury.postDeposit(13, "D", 100);
    for (String id : List.of("A", "B")) {
      assertFields(trader.requestReport(moveByDays(createOrder(13, id, 1), -1)), "58=day_closed");
    }

    assertFields(trader.requestReport(createOrder(13, "A", 1)), "150=0");
    assertFields(
        trader.requestReport(markAsResend(createOrder(13, "B", 1))),
        "150=8",
        "58=possible_duplicate; not stored: CumQty(14) AvgPx(6)");
    assertThat(treasury.getAccountField(13, "open_orders")).isEqualTo("1");
  }

  @Test
  void aCancelFindsItsOrderByOrderIdAloneAndNoOrderOfALaterDate() throws Exception {
    treasury.postDeposit(16, "D", 100);
    String orderId = trader.requestReport(createOrder(16, "A", 1)).getString(OrderID.FIELD);
    Message cancel = createCancel(16, "C", "A");
    cancel.removeField(Account.FIELD);

    cancel.setString(OrderID.FIELD, "20000101-16-A");
    assertFields(trader.requestReport(cancel), "35=9");
    cancel.setString(ClOrdID.FIELD, "E");
    cancel.setString(OrderID.FIELD, orderId);
    assertFields(trader.requestReport(cancel), "150=4", "37=" + orderId);

    treasury.postJson(
        "/v1/orders",
        "{'account':16,'id':'U','symbol':'BRK.B','side':'buy','quantity':1,'price':1}",
        200);
    assertFields(trader.requestReport(createOrder(16, "U", 2)), "150=8", "39=0", "58=id_in_use");
    assertFields(trader.requestReport(createCancel(16, "F", "U")), "150=4", "37=0-16-U");

    String undatedOrder =
        "{'account':16,'id':'V','symbol':'BRK.B','side':'buy','quantity':1,'price':1}";
    treasury.postJson("/v1/orders", undatedOrder, 200);
    Message undatedCancel = createCancel(16, "G", "V");
    undatedCancel.setString(OrderID.FIELD, "0-16-V");
    assertFields(trader.requestReport(undatedCancel), "150=4", "37=0-16-V");
    assertFields(trader.requestReport(createOrder(16, "V", 2)), "150=0");
    undatedCancel.setString(ClOrdID.FIELD, "H");
    assertFields(trader.requestReport(undatedCancel), "35=9", "39=3", "37=0-16-V");
    assertThat(treasury.getAccountField(16, "open_orders")).isEqualTo("1");
  }

  @Test
  void anHttpRetryWithOrWithoutItsDateGetsTheOriginalDecision() throws Exception {
    String fields = "{'account':14,'id':'D','amount':100";
    String day = treasury.getAccountField(14, "trading_day");
    String datedBody = fields + ",'trading_day':" + day + "}";
    ObjectNode expected = (ObjectNode) treasury.postJson("/v1/deposits", datedBody, 200);
    expected.put("duplicate", true);

    assertThat(treasury.postJson("/v1/deposits", datedBody, 200)).isEqualTo(expected);
    assertThat(treasury.getJson("/v1/accounts/14/requests/D?trading_day=" + day, 200))
        .isEqualTo(expected);
    assertThat(treasury.postJson("/v1/deposits", fields + "}", 200))
        .isEqualTo(expected.put("trading_day", 0));
    treasury.postJson("/v1/deposits", fields + ",'trading_day':1}", 400);
    treasury.postJson("/v1/deposits", fields + ",'trading_day':21000101}", 504);
    assertThat(treasury.getAccountField(14, "balance")).isEqualTo("100.0000");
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
        // The library can call the start of an outage an overload.
        assertThat(fix.requestReport(markAsResend(order)).toString())
            .containsAnyOf("\001150=A\001", "\00158=refused: overloaded\001");
        http.postJson("/v1/deposits", "{'account':15,'id':'D','amount':100}", 503);
        http.awaitStatus("/health", 503);
      } finally {
        Signals.sendSignal("CONT", nodePids);
      }
    }
    fixture.getCluster().awaitStatus(ClusterStatus::isHealthy);
    assertSameDecision(resendUntilDecided(order), original);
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

  private static Message moveByDays(Message request, int dayCount) {
    request.setField(new TransactTime(LocalDateTime.now(ZoneOffset.UTC).plusDays(dayCount)));
    return request;
  }

  private long[] findNodePids() throws IOException {
    Cluster nodes = fixture.getCluster().openCluster();
    LongStream.Builder pids = LongStream.builder();
    for (NodeConfig node : nodes.config().getNodes()) {
      pids.add(nodes.getPidFile(node).findOwner().orElseThrow().pid());
    }
    return pids.build().toArray();
  }
}
