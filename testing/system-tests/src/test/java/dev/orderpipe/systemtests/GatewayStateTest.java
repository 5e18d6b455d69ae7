package dev.orderpipe.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.support.FileTrees;
import dev.orderpipe.systemtests.GatewayFixture.GatewayProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a gateway process says about a cluster with low or reverted disks. */
class GatewayStateTest {
  @TempDir private Path directory;
  private ClusterFixture commands;
  private GatewayFixture fixture;
  private Cluster cluster;

  @BeforeEach
  void initializeCluster() throws Exception {
    commands = new ClusterFixture(directory);
    fixture = new GatewayFixture(commands, directory);
    cluster = commands.openCluster();
  }

  @AfterEach
  void stopProcesses() throws IOException {
    commands.stopProcesses();
  }

  @Test
  @Timeout(300)
  void healthNamesLowDisksWhileCancelsStillWork() throws Exception {
    Path config = cluster.directory().getConfigFile();
    Files.writeString(
        config, Files.readString(config).replaceFirst("(?<=min_free_disk_mib = ).*", "1000000000"));
    fixture.startCluster();

    try (HttpTestClient http = new HttpTestClient(fixture.startGateway(1), fixture.getTreasury())) {
      http.postJson("/v1/mass-cancels", "{'account':1,'id':'M'}", 200);
      while (http.getJson("/health", 200).get("available").asBoolean()) {
        Thread.sleep(Duration.ofMillis(50));
      }
      assertThat(http.getJson("/health", 200).get("reason").asText()).isEqualTo("low_disk");
      http.postJson("/v1/deposits", "{'account':1,'id':'D','amount':1}", 503);
      http.postJson("/v1/cancels", "{'account':1,'id':'C','order_id':'A'}", 200);
    }
  }

  @Test
  void exitsWithTheCauseWhenTheClusterLacksItsDecisions() throws Exception {
    Path dataDirectory = cluster.directory().getDataRoot();
    Path oldDataDirectory = directory.resolve("old-data");
    FileTrees.copyTree(dataDirectory, oldDataDirectory);
    fixture.startCluster();
    GatewayProcess gateway = fixture.startGateway(1);

    try (HttpTestClient http = new HttpTestClient(gateway, fixture.getTreasury());
        FixTestClient fix = new FixTestClient(gateway, fixture.addClient("desk", "--accounts=1"))) {
      assertThat(http.postDeposit(1, "D", 100).get("outcome").asText()).isEqualTo("accepted");
      commands.runCommand("down").assertExitCode(0);
      cluster.clearSharedMemory(cluster.config().getNodes());
      FileTrees.deleteTree(dataDirectory);
      Files.move(oldDataDirectory, dataDirectory);
      fixture.startCluster();

      assertThat(gateway.process().awaitResult().assertExitCode(3).errorOutput())
          .contains("the cluster lacks decisions that this gateway has received", "Reconcile");
      assertThat(fix.awaitLogoutText()).isEqualTo("the gateway is stopping");
    }
  }
}
