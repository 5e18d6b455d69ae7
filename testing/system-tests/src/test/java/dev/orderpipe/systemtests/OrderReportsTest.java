package dev.orderpipe.systemtests;

import static dev.orderpipe.systemtests.FixTestClient.assertFields;
import static dev.orderpipe.systemtests.FixTestClient.createCancel;
import static dev.orderpipe.systemtests.FixTestClient.createOrder;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.supervisor.PortReservations;
import dev.orderpipe.supervisor.support.Polling;
import dev.orderpipe.systemtests.GatewayFixture.Credentials;
import dev.orderpipe.systemtests.GatewayFixture.GatewayProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quickfix.Message;
import quickfix.field.MsgType;

/** Unmodified FIX engines and an HTTP stream get exactly the changes that the audit has. */
class OrderReportsTest {
  private static final int ROUND_COUNT = 3;
  private static final int ORDERS_PER_ROUND = 1_200;
  private static final int ORDER_QUANTITY = 10;
  private static final int VENUE_GATEWAY_ID = 9;

  private static ClusterFixture cluster;
  private static GatewayFixture fixture;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new ClusterFixture(directory);
    fixture = new GatewayFixture(cluster, directory);
    fixture.startCluster();
  }

  @AfterAll
  static void stopProcesses() throws IOException {
    cluster.stopProcesses();
  }

  /**
   * A venue fills every order while the client cancels every third, so they race. Each round kills
   * the gateway, one also four nodes, and the client then moves to a gateway that has never seen
   * it.
   */
  @ParameterizedTest
  @CsvSource({"FIX.4.4, 1", "FIX.4.2, 3"})
  void everyChangeIsReportedOnceAndInOrderThroughKills(String version, int account)
      throws Exception {
    fixture.startCluster();
    cluster.awaitStatus(ClusterStatus::isHealthy);
    Credentials client = fixture.addClient("engine-" + account, "--accounts=" + account);
    Credentials observer =
        fixture.addClient("copy-" + account, "--accounts=" + account, "--drop-copy");
    GatewayProcess gateway = fixture.startGateway(account);
    Map<String, List<String>> expected;
    try (AuditedVenue venue = new AuditedVenue(cluster, VENUE_GATEWAY_ID, account);
        FixTestClient engine =
            new FixTestClient(gateway, client, version, "").includeUnsolicitedReports();
        FixTestClient copy =
            new FixTestClient(gateway, observer, version, "").includeUnsolicitedReports()) {
      copy.requestStatus(account, "none");
      String streamId = readStream(gateway, client, "", "start", 1).getLast().get("id");
      for (int round = 0; round < ROUND_COUNT; round++) {
        sendRequests(engine, account, "a" + round);
        if (round == 2) {
          cluster.killNodes(
              Stream.of("sequencer-" + account, "order-2", "risk-3", "reply-1")
                  .map(cluster.openCluster()::selectNode)
                  .toList());
        }
        venue.awaitOrders(round * ORDERS_PER_ROUND + 1);
        fixture.stopGateway(gateway, /* isForced= */ round != 1);
        sendRequests(engine, account, "b" + round);
        gateway = fixture.restartGateway(account, gateway);
      }
      venue.awaitOrders(ROUND_COUNT * ORDERS_PER_ROUND);
      engine.requestStatusLater(account, "last");
      List<Message> reports = readUntilStatus(engine, new ArrayList<>());
      expected = venue.cancelAllAndListChanges();
      int changeCount = expected.values().stream().mapToInt(List::size).sum();

      engine.requestStatusLater(account, "last");
      assertThat(groupChanges(readUntilStatus(engine, reports))).isEqualTo(expected);
      copy.requestStatusLater(account, "last");
      assertThat(groupChanges(readUntilStatus(copy, new ArrayList<>()))).isEqualTo(expected);
      assertThat(engine.getSentRejects()).isEmpty();
      assertThat(copy.getSentRejects()).isEmpty();

      List<Map<String, String>> events =
          readStream(gateway, client, "?after=" + streamId, "change", changeCount / 2);
      events.addAll(
          readStream(
              gateway,
              client,
              "?after=" + events.getLast().get("id"),
              "change",
              changeCount - events.size()));
      assertThat(groupStreamedChanges(events)).isEqualTo(expected);
    }
    checkMassStatus(fixture.startGateway(account + 1), client, version, expected, expected.size());
  }

  @Test
  void anOutageEndsEveryPendingReportAndADisconnectionCancels() throws Exception {
    fixture.startCluster();
    cluster.awaitStatus(ClusterStatus::isHealthy);
    Credentials client = fixture.addClient("fast", "--accounts=5", "--cancel-on-disconnect");
    GatewayProcess gateway = fixture.startGateway(5);
    try (HttpTestClient treasury = new HttpTestClient(gateway, fixture.getTreasury())) {
      treasury.postDeposit(5, "D", 100);
      try (FixTestClient engine = new FixTestClient(gateway, client).includeUnsolicitedReports()) {
        assertFields(engine.requestReport(createOrder(5, "A", 1)), "150=0");
        cluster.killNodes(
            Stream.of("risk-1", "risk-2").map(cluster.openCluster()::selectNode).toList());
        treasury.awaitStatus("/health", 503);
        assertFields(engine.requestReport(createOrder(5, "B", 1)), "150=A");
        fixture.startCluster();
        assertFields(engine.awaitReport(), "11=B", "150=0");
      }
      assertThat(Polling.waitUntil(CommandProcess.TIMEOUT, () -> hasNoOpenOrders(treasury)))
          .isTrue();
    }
  }

  @Test
  void reportsContinueThroughASplitAndASwitchover(@TempDir Path directory) throws Exception {
    ClusterFixture east =
        new ClusterFixture(directory, new ClusterDirectory(directory.resolve("east")));
    ClusterFixture west =
        new ClusterFixture(directory, new ClusterDirectory(directory.resolve("west")));
    east.initializeWithSparePorts(/* sparePartitionCount= */ 1, "--accounts=20");
    try {
      east.runCommand("up").assertExitCode(0);
      String password =
          east.runCommand("add-client", "a", "--accounts=*", "--allow-deposits", "--allow-fills")
              .output()
              .strip();
      Credentials client = new Credentials("a", password);
      try (FollowedOrders orders =
          new FollowedOrders(GatewayFixture.startGateway(east, 1), client, 1, 20)) {
        orders.fillOrders();
        east.runCommand("split", "--partition=0").assertExitCode(0);
        orders.fillOrders();
        String westPath = directory.resolve("west").toString();
        east.runCommand(
                "standby",
                westPath,
                "--base-port=" + PortReservations.reservePorts(2 * ClusterFixture.PORT_COUNT))
            .assertExitCode(0);
        west.runCommand("up", "--no-restart").assertExitCode(0);
        east.awaitStatus(
            status ->
                status.partitions().stream()
                    .allMatch(partition -> partition.site().lagMillis() == 0));
        east.runCommand("switchover", westPath).assertExitCode(0);
        orders.awaitHealth();
        orders.fillOrders();
        west.runCommand("end-of-day", "--force").assertExitCode(0);
        orders.expectReports("C");
      }
      Map<String, List<String>> lastChange = Map.of("A", List.of(" 3 0"));
      checkMassStatus(GatewayFixture.startGateway(east, 2), client, "FIX.4.4", lastChange, 20);
    } finally {
      east.stopProcesses();
      if (Files.exists(directory.resolve("west"))) {
        west.stopProcesses();
      }
    }
  }

  private static boolean hasNoOpenOrders(HttpTestClient treasury) {
    try {
      return treasury.getAccountField(5, "open_orders").equals("0");
    } catch (Exception e) {
      throw new AssertionError(e);
    }
  }

  private static void checkMassStatus(
      GatewayProcess gateway,
      Credentials client,
      String version,
      Map<String, List<String>> changes,
      int orderCount)
      throws Exception {
    Message request = new Message();
    if (version.equals("FIX.4.4")) {
      request.getHeader().setString(MsgType.FIELD, MsgType.ORDER_MASS_STATUS_REQUEST);
      request.setString(FIX44Tags.MassStatusReqID, "Q");
      request.setInt(FIX44Tags.MassStatusReqType, 7);
    } else {
      request.getHeader().setString(MsgType.FIELD, MsgType.ORDER_STATUS_REQUEST);
      request.setString(FIX44Tags.OrderID, "*");
      request.setString(FIX44Tags.ClOrdID, "Q");
    }
    try (FixTestClient engine =
        new FixTestClient(gateway, client, version, "ResetOnLogon=Y\n")
            .includeUnsolicitedReports()) {
      engine.sendRequest(request);
      for (int index = 0; index < orderCount; index++) {
        Message report = engine.awaitReport();
        String lastChange = changes.get(report.getString(FIX44Tags.ClOrdID)).getLast();
        assertThat(lastChange).endsWith(" " + report.getString(FIX44Tags.CumQty) + " 0");
        assertFields(report, "17=0", "151=0", "55=BRK.B");
      }
      assertFields(engine.awaitReport(), "58=end of " + orderCount + " status reports");
      assertThat(engine.getSentRejects()).isEmpty();
    }
    fixture.stopGateway(gateway, /* isForced= */ false);
  }

  private static void sendRequests(FixTestClient engine, int account, String prefix)
      throws Exception {
    for (int index = 0; index < ORDERS_PER_ROUND / 2; index++) {
      Message order = createOrder(account, prefix + "-" + index, ORDER_QUANTITY);
      order.setChar(FIX44Tags.HandlInst, '1');
      engine.queueRequest(order);
      if (index % 3 == 0) {
        engine.queueRequest(
            createCancel(account, "c" + prefix + "-" + index, prefix + "-" + index / 3));
      }
    }
  }

  /** A status report follows the reports of every earlier change. */
  private static List<Message> readUntilStatus(FixTestClient engine, List<Message> reports)
      throws Exception {
    for (Message report = engine.awaitReport();
        !report.getOptionalString(FIX44Tags.ClOrdID).equals(Optional.of("last"));
        report = engine.awaitReport()) {
      reports.add(report);
    }
    return reports;
  }

  /** Skips the pending reports and the rejected cancels, which change nothing. */
  private static Map<String, List<String>> groupChanges(List<Message> reports) throws Exception {
    Map<String, List<String>> changesByOrder = new TreeMap<>();
    for (Message report : reports) {
      assertThat(report.getHeader().getString(MsgType.FIELD)).as("%s", report).isIn("8", "9");
      if (report.isSetField(FIX44Tags.ExecID)
          && !report.getString(FIX44Tags.OrderID).equals("NONE")) {
        changesByOrder
            .computeIfAbsent(
                report.getString(FIX44Tags.OrderID).split("-", 3)[2], _ -> new ArrayList<>())
            .add(
                String.join(
                    " ",
                    report.getString(FIX44Tags.ExecID).split("-", 3)[1],
                    report.getString(FIX44Tags.CumQty),
                    report.getString(FIX44Tags.LeavesQty)));
      }
    }
    return changesByOrder;
  }

  private static Map<String, List<String>> groupStreamedChanges(List<Map<String, String>> events)
      throws IOException {
    Map<String, List<String>> changesByOrder = new TreeMap<>();
    ObjectMapper mapper = new ObjectMapper();
    for (Map<String, String> event : events) {
      JsonNode change = mapper.readTree(event.get("data"));
      changesByOrder
          .computeIfAbsent(change.get("order_id").asText(), _ -> new ArrayList<>())
          .add(
              change.get("sequence")
                  + " "
                  + change.get("filled_quantity")
                  + " "
                  + change.get("open_quantity"));
    }
    return changesByOrder;
  }

  /** Returns the fields of the first {@code count} server-sent events of {@code type}. */
  private static List<Map<String, String>> readStream(
      GatewayProcess gateway, Credentials client, String query, String type, int count)
      throws Exception {
    List<Map<String, String>> events = new ArrayList<>();
    try (HttpTestClient http = new HttpTestClient(gateway, client);
        Stream<String> lines = http.getLines("/v1/events" + query)) {
      Map<String, String> fields = new HashMap<>();
      for (Iterator<String> iterator = lines.iterator(); events.size() < count; ) {
        String[] field = iterator.next().split(": ", 2);
        if (field.length == 2) {
          fields.put(field[0], field[1]);
        } else if (fields.get("event").equals(type)) {
          events.add(Map.copyOf(fields));
        } else {
          assertThat(fields.get("event")).isEqualTo("start");
        }
      }
    }
    return events;
  }
}
