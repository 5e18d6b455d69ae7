package dev.orderpipe.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.node.status.ServiceState;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.protocol.site.SiteRole;
import dev.orderpipe.supervisor.PortReservations;
import dev.orderpipe.supervisor.support.FileTrees;
import dev.orderpipe.systemtests.GatewayFixture.GatewayProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Follows each procedure of docs/operating/standby.md, with a gateway and a subscriber that never
 * restart.
 */
class StandbyProcedureTest {
  private static final String WITHDRAWAL = "{'account':5,'id':'W','amount':40}";

  @TempDir private Path directory;
  private final List<ClusterFixture> sites = new ArrayList<>();
  private ClusterFixture east;
  private ClusterFixture west;
  private HttpTestClient http;

  @AfterEach
  void stopProcesses() throws IOException {
    for (ClusterFixture site : sites) {
      site.stopProcesses();
    }
  }

  @Test
  void switchesOverInBothDirectionsAndSurvivesTheLossOfThePrimary() throws Exception {
    east = new ClusterFixture(directory, new ClusterDirectory(directory.resolve("east")));
    GatewayFixture gateways = new GatewayFixture(east, directory);
    sites.add(east);
    gateways.startCluster();
    GatewayProcess gateway = gateways.startGateway(2);
    CommandProcess subscriber = east.startCommand("follow", "--from=1");
    try (HttpTestClient client = new HttpTestClient(gateway, gateways.getTreasury())) {
      http = client;
      long firstSequence = http.postDeposit(5, "D-1", 100).get("sequence").asLong();
      west = createStandby(east, "west");

      switchOver(east, west);
      assertThat(http.postDeposit(5, "D-1", 100).get("sequence").asLong()).isEqualTo(firstSequence);
      http.postDeposit(5, "D-2", 100);
      switchOver(west, east);
      http.postDeposit(5, "D-3", 100);
      assertThat(http.getAccountField(5, "balance")).isEqualTo("300.0000");

      loseWithdrawalAndPrimary();
      promoteStandby(gateway);
      reconcile();
      assertThat(subscriber.awaitResult().assertExitCode(1).output().lines())
          .map(StandbyProcedureTest::describeEvent)
          .filteredOn(event -> !event.equals("L"))
          .containsExactly("D-1", "timeline_started", "D-1", "D-2", "timeline_started", "D-3", "W");
      replaceOldPrimary();
    }
  }

  private ClusterFixture createStandby(ClusterFixture primary, String name) throws Exception {
    Path target = directory.resolve(name);
    int basePort = PortReservations.reservePorts(ClusterFixture.PORT_COUNT);
    primary.runCommand("standby", target.toString(), "--base-port=" + basePort).assertExitCode(0);
    ClusterFixture standby = new ClusterFixture(directory, new ClusterDirectory(target));
    sites.add(standby);
    standby.runCommand("format").assertExitCode(2);
    assertThat(standby.runCommand("up", "--no-restart").assertExitCode(0).output())
        .contains("is a standby site");
    awaitStandby(primary);
    primary.runCommand("standby", target + "-2", "--base-port=" + basePort).assertExitCode(1);

    JsonNode status = standby.readJson("status", "--json").get("partitions").get(0);
    assertThat(status.get("site_role").asText()).isEqualTo("standby");
    assertThat(status.get("standby_lag_ms").isNumber()).isTrue();
    return standby;
  }

  private static void awaitStandby(ClusterFixture primary) throws IOException {
    primary.awaitStatus(
        status -> status.isAvailable() && status.partitions().getFirst().site().lagMillis() == 0);
  }

  private void switchOver(ClusterFixture primary, ClusterFixture standby) throws Exception {
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(primary.runCommand("switchover", getPath(standby)).assertExitCode(0).output())
          .contains(getPath(standby) + " is the primary");
    }
    primary.awaitStatus(
        status -> status.getState() == ServiceState.STANDBY && status.areAllNodesActive());
    standby.awaitStatus(ClusterStatus::isHealthy);
    http.awaitStatus("/v1/accounts/5", 200);
  }

  private void loseWithdrawalAndPrimary() throws Exception {
    awaitStandby(east);
    east.runCommand("lag-limit", "--seconds=1").assertExitCode(0);
    west.runCommand("down").assertExitCode(0);
    east.runCommand("submit", "deposit", "--id=L", "--account=6", "--amount=1", "--timeout=2");
    east.awaitStatus(status -> status.getState() == ServiceState.LAG_LIMIT);
    http.awaitStatus("/v1/accounts/5", 503);
    east.runCommand("lag-limit", "--seconds=0").assertExitCode(0);
    http.awaitStatus("/v1/accounts/5", 200);

    assertThat(http.postJson("/v1/withdrawals", WITHDRAWAL, 200).get("outcome").asText())
        .isEqualTo("accepted");
    east.runCommand("switchover", getPath(west), "--timeout=1").assertExitCode(1);
    east.runCommand("down").assertExitCode(0);
    west.runCommand("up", "--no-restart").assertExitCode(0);
  }

  private void promoteStandby(GatewayProcess gateway) throws Exception {
    west.runCommand("promote").assertExitCode(2);
    assertThat(west.runCommand("promote", "--accept-data-loss").assertExitCode(0).output())
        .containsPattern("timeline 4\\.\\w{8} continues after sequence number \\d+ of \\d{4}-");
    gateway.awaitLogText("The lost decisions are in");
    http.awaitStatus("/v1/accounts/5", 200);

    assertThat(http.getAccountField(5, "balance")).isEqualTo("300.0000");
    assertThat(http.postJson("/v1/withdrawals", WITHDRAWAL, 503).get("reason").asText())
        .isEqualTo("reconciling");
    assertThat(west.readJson("status", "--json").get("state").asText()).isEqualTo("reconciling");
  }

  private void reconcile() throws Exception {
    List<Path> files = FileTrees.listFiles(directory.resolve("east/logs"), "lost-decisions-*.csv");
    assertThat(files).hasSize(1);
    List<String> lines =
        Files.readAllLines(files.getFirst()).stream()
            .filter(line -> line.matches("(outcome|accepted),.*"))
            .toList();
    assertThat(lines).hasSize(2);
    String lost = Files.write(directory.resolve("lost.csv"), lines).toString();

    west.runCommand("reconcile", "--operators-only").assertExitCode(0);
    http.postJson("/v1/withdrawals", WITHDRAWAL, 503);
    west.runCommand(
            "replay",
            lost,
            "--as-operator",
            "--exact-ids",
            "--ignore-columns=outcome,reason,sequence",
            "--output=" + directory.resolve("results.csv"))
        .assertExitCode(0);
    west.runCommand("reconcile").assertExitCode(0);

    assertThat(http.postJson("/v1/withdrawals", WITHDRAWAL, 200).get("duplicate").asBoolean())
        .isTrue();
    assertThat(http.getAccountField(5, "balance")).isEqualTo("260.0000");
  }

  private void replaceOldPrimary() throws Exception {
    east.runCommand("up", "--host=127.0.0.1").assertExitCode(0);
    east.awaitStatus(status -> status.partitions().getFirst().site().role() == SiteRole.SUPERSEDED);
    assertThat(east.runCommand("status").assertExitCode(1).output())
        .contains("the other site was promoted");
    east.runCommand("down").assertExitCode(0);

    ClusterFixture replacement = createStandby(west, "east-2");
    west.runCommand("remove-standby").assertExitCode(0);
    replacement.awaitStatus(
        status -> status.partitions().getFirst().site().role() == SiteRole.REMOVED);
    assertThat(http.postDeposit(5, "D-4", 1).get("outcome").asText()).isEqualTo("accepted");
  }

  private static String describeEvent(String line) throws IOException {
    JsonNode event = new ObjectMapper().readTree(line);
    return event.path("id").asText("").isEmpty()
        ? event.get("type").asText()
        : event.get("id").asText();
  }

  private static String getPath(ClusterFixture site) throws IOException {
    return site.openCluster().directory().path().toString();
  }
}
