package dev.orderpipe.systemtests;

import static dev.orderpipe.systemtests.FixTestClient.assertFields;
import static dev.orderpipe.systemtests.FixTestClient.createOrder;

import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.systemtests.GatewayFixture.GatewayProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** How a gateway starts, and what needs no restart. */
class GatewayRestartTest {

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
}
