package dev.orderpipe.systemtests;

import static dev.orderpipe.systemtests.FixTestClient.assertFields;
import static dev.orderpipe.systemtests.FixTestClient.createOrder;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.systemtests.GatewayFixture.Credentials;
import dev.orderpipe.systemtests.GatewayFixture.GatewayProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quickfix.Message;
import quickfix.field.ClOrdID;
import quickfix.field.ExecID;
import quickfix.field.HandlInst;

/** What a client keeps through a restart of its gateway, and what needs no restart. */
class GatewayRestartTest {
  private static final int ROUND_COUNT = 4;
  private static final int ORDERS_PER_ROUND = 4_000;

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
   * The application never resends. One stop is by SIGTERM, the others by SIGKILL, and one follows
   * the kill of four nodes.
   */
  @ParameterizedTest
  @CsvSource({"FIX.4.4, 1", "FIX.4.2, 2"})
  void anEngineWithDefaultSettingsGetsEveryDecisionThroughKills(String version, int account)
      throws Exception {
    fixture.startCluster();
    cluster.awaitStatus(ClusterStatus::isHealthy);
    Credentials client = fixture.addClient("engine-" + account, "--accounts=" + account);
    GatewayProcess gateway = fixture.startGateway(account);
    try (HttpTestClient treasury = new HttpTestClient(gateway, fixture.getTreasury())) {
      treasury.postDeposit(account, "D", 1_000_000);
    }
    Map<String, String> execIdsByOrder = new HashMap<>();
    try (FixTestClient engine = new FixTestClient(gateway, client, version, "")) {
      for (int round = 0; round < ROUND_COUNT; round++) {
        // The first half is being answered when the gateway stops.
        sendOrders(engine, account, "a" + round, ORDERS_PER_ROUND / 2);
        if (round == 2) {
          killMinority();
        }
        readDecisions(engine, execIdsByOrder, round * ORDERS_PER_ROUND + 1);
        fixture.stopGateway(gateway, /* isForced= */ round != 1);
        sendOrders(engine, account, "b" + round, ORDERS_PER_ROUND / 2);
        gateway = fixture.restartGateway(account, gateway);
      }
      readDecisions(engine, execIdsByOrder, ROUND_COUNT * ORDERS_PER_ROUND);

      assertThat(engine.getSentRejects()).isEmpty();
    }
    try (HttpTestClient treasury = new HttpTestClient(gateway, fixture.getTreasury())) {
      assertThat(treasury.getAccountField(account, "open_orders"))
          .isEqualTo(String.valueOf(ROUND_COUNT * ORDERS_PER_ROUND));
    }
  }

  @Test
  void aGatewayThatStartsDuringAnOutageWaitsForTheCluster() throws Exception {
    cluster.runCommand("down").assertExitCode(0);
    GatewayProcess gateway = fixture.startGateway(4);
    gateway.awaitLogText("no sequencer responded");

    fixture.startCluster();
    cluster.awaitStatus(ClusterStatus::isHealthy);

    try (FixTestClient fix = new FixTestClient(gateway, fixture.getTrader())) {
      assertFields(fix.requestStatus(4, "unused"), "150=I");
    }
    fixture.stopGateway(gateway, /* isForced= */ false);
  }

  @Test
  void aChangedCertificateIsLoadedAndAnInvalidOneIgnored() throws Exception {
    GatewayProcess gateway = fixture.startTlsGateway(3);
    try (FixTestClient earlier = new FixTestClient(gateway, fixture.getTrader())) {
      earlier.requestStatus(3, "A");
      Files.writeString(gateway.keyStore(), "invalid");
      gateway.awaitLogText("keeping the previous TLS certificate");
      Files.delete(gateway.keyStore());
      fixture.createKeyStore();
      gateway.awaitLogText("loaded the changed TLS certificate");

      // These trust only the new certificate. QuickFIX/J caches a trust store by its path.
      Path copy = Files.copy(gateway.keyStore(), gateway.keyStore().resolveSibling("new.p12"));
      var renewed =
          new GatewayProcess(gateway.process(), gateway.fixPort(), gateway.httpPort(), copy);
      try (FixTestClient fix = new FixTestClient(renewed, fixture.getTreasury());
          HttpTestClient http = new HttpTestClient(gateway, fixture.getTreasury())) {
        http.postDeposit(3, "D", 10);
        assertFields(fix.requestReport(createOrder(3, "A", 1)), "150=0");
      }
      assertFields(earlier.requestStatus(3, "A"), "39=0");
    }
  }

  private static void killMinority() throws IOException {
    cluster.killNodes(
        Stream.of("sequencer-1", "order-2", "risk-3", "reply-1")
            .map(cluster.openCluster()::selectNode)
            .toList());
  }

  private static void sendOrders(FixTestClient engine, int account, String prefix, int count)
      throws Exception {
    for (int index = 0; index < count; index++) {
      Message order = createOrder(account, prefix + "-" + index, 1);
      order.setChar(
          HandlInst.FIELD, HandlInst.AUTOMATED_EXECUTION_ORDER_PRIVATE_NO_BROKER_INTERVENTION);
      engine.queueRequest(order);
    }
  }

  private static void readDecisions(
      FixTestClient engine, Map<String, String> execIdsByOrder, int expectedCount)
      throws Exception {
    while (execIdsByOrder.size() < expectedCount) {
      Message report = engine.awaitReport();
      String execId = report.getString(ExecID.FIELD);
      String earlierExecId = execIdsByOrder.put(report.getString(ClOrdID.FIELD), execId);
      assertFields(report, "39=0");
      if (earlierExecId != null) {
        assertFields(report, "97=Y", "17=" + earlierExecId);
      }
    }
  }
}
