package dev.orderpipe.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.client.GatewayClient;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.auth.KeyFiles;
import dev.orderpipe.protocol.auth.KeyRevokedException;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.subscriber.EventType;
import dev.orderpipe.subscriber.FeedAccess;
import dev.orderpipe.subscriber.FeedEvent;
import dev.orderpipe.subscriber.FeedSubscriber;
import dev.orderpipe.supervisor.PortReservations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Follows each procedure of docs/operating/security.md. Every machine has a cluster directory of
 * its own.
 */
@Timeout(400)
class KeyProcedureTest {
  private static final List<String> HOSTS = List.of("127.0.0.1", "127.0.0.2", "127.0.0.3");
  private static final String[] SERVER_KEYS = {"node.key", "operator.key"};

  @TempDir private Path directory;

  private final List<ClusterFixture> fixtures = new ArrayList<>();
  private final List<FeedEvent> events = new ArrayList<>();

  private ClusterFixture admin;

  @AfterEach
  void stopProcesses() throws IOException {
    for (ClusterFixture fixture : fixtures) {
      fixture.stopProcesses();
    }
  }

  @Test
  void revokesIssuesAndRotatesOnSeveralMachines() throws Exception {
    admin = createFixture("admin");
    admin.initializeCluster("--hosts", String.join(",", HOSTS), "--accounts=100", "--gateways=3");
    List<ClusterFixture> servers = new ArrayList<>();
    for (String host : HOSTS) {
      servers.add(createMachine(host, SERVER_KEYS));
      servers.getLast().runCommand("format", "--host", host).assertExitCode(0);
      servers.getLast().runCommand("up", "--host", host).assertExitCode(0);
    }
    admin.awaitStatus(ClusterStatus::isHealthy);
    createMachine("client", "gateway-1.key", "feed.key");
    ClusterFixture leak = createMachine("leak", "node.key", "operator.key", "gateway-1.key");

    try (GatewayClient gateway = GatewayClient.connect(directory.resolve("client"), 1);
        FeedSubscriber feed =
            FeedSubscriber.openAtOldest(FeedAccess.read(directory.resolve("client")), 0)) {
      replaceGatewayKey();
      servers.getLast().runCommand("down").assertExitCode(0);
      assertThat(runUnderLoad(gateway, feed, "rotate-keys").assertExitCode(1).errorOutput())
          .contains("the old keys are still valid, because machine 127.0.0.3 does not answer");
      leak.runCommand("account", "1").assertExitCode(0);
      copyKeys(directory.resolve("127.0.0.3"), "leak", SERVER_KEYS); // It may have followed.

      runUnderLoad(gateway, feed, "rotate-keys", "--force").assertExitCode(0);
      assertThat(leak.runCommand("status").assertExitCode(1).errorOutput()).contains("wrong key");
      assertThat(leak.runCommand("rotate-keys").assertExitCode(1).errorOutput())
          .contains("retired");
      copyKeys(directory.resolve("admin"), "127.0.0.3", "node.key");
      servers.getLast().runCommand("up", "--host", HOSTS.getLast()).assertExitCode(0);
      servers.getLast().awaitStatus(ClusterStatus::isHealthy);

      runUnderLoad(gateway, feed, "rotate-keys").assertExitCode(0);
    }
    for (String file :
        List.of("127.0.0.2/keys/node.key", "client/keys/gateway-1.key", "client/keys/feed.key")) {
      assertThat(directory.resolve(file))
          .hasSameTextualContentAs(
              directory.resolve("admin/keys").resolve(Path.of(file).getFileName()));
    }
    admin.runCommand("issue-key", "--gateway=2", "--cause=idle").assertExitCode(0);
    copyKeys(directory.resolve("admin"), "gateway-2", "gateway-2.key");
    assertDepositIsAccepted("gateway-2", 2);
    assertThat(events)
        .filteredOn(event -> event.getType() == EventType.CHANGE_KEYS)
        .map(FeedEvent::getSetting)
        .containsSubsequence(
            "revoke key 0 of gateway 2",
            "issue key 1 of gateway 2",
            "activate generation 1",
            "retire the generations before 1",
            "retire the generations before 2");
  }

  @Test
  void namesOperatorsAndKeepsRevocationsInAStandbyASplitAndABackup() throws Exception {
    admin = createFixture("admin");
    admin.initializeWithSparePorts(1, "--accounts=100", "--gateways=3");
    admin.runCommand("up").assertExitCode(0);
    assertDepositIsAccepted("admin", 1);
    admin.runCommand("revoke-key", "--gateway=3", "--cause=retired").assertExitCode(0);
    giveOperatorsKeys();
    admin.runCommand("split", "--partition=0").assertExitCode(0);
    admin.runCommand("backup", directory.resolve("backup").toString()).assertExitCode(0);

    int basePort = PortReservations.reservePorts(2 * ClusterFixture.PORT_COUNT);
    admin
        .runCommand("standby", directory.resolve("standby").toString(), "--base-port=" + basePort)
        .assertExitCode(0);
    ClusterFixture standby = createFixture("standby");

    standby.runCommand("up").assertExitCode(0);
    assertReplayRefusesOnlyGateway3();
    admin.runCommand("rotate-keys").assertExitCode(0);
    assertThat(Files.readString(directory.resolve("admin/keys/gateway-3.key")))
        .doesNotContain("key 1");
    admin.runCommand("switchover", directory.resolve("standby").toString()).assertExitCode(0);
    assertDepositIsAccepted("standby", 1);
    // The old file is retired as well, so only a key of the new generation shows the revocation.
    KeyFiles standbyKeys = standby.openCluster().directory().getKeyFiles();
    standbyKeys.writeIssuedKey(standbyKeys.readNodeKey().getKeys(), 3);
    assertGatewayIsRevoked("standby", 3);
    admin.runCommand("down").assertExitCode(0);
    standby.runCommand("down").assertExitCode(0);

    new ClusterFixture(directory, new ClusterDirectory(directory.resolve("backup")))
        .runCommand("restore", directory.resolve("restored").toString(), "--accept-data-loss")
        .assertExitCode(0);
    ClusterFixture restored = createFixture("restored");
    restored.runCommand("up").assertExitCode(0);
    assertThat(restored.runCommand("account", "1").assertExitCode(0).output()).contains("0.0001");
    assertGatewayIsRevoked("restored", 3);
  }

  private void replaceGatewayKey() throws Exception {
    createMachine("gateway-2", "gateway-2.key");
    try (GatewayClient gateway = GatewayClient.connect(directory.resolve("gateway-2"), 2)) {
      assertThat(
              admin
                  .runCommand("revoke-key", "--gateway=2", "--cause=stolen")
                  .assertExitCode(0)
                  .output())
          .containsPattern("Partition 0, sequence number \\d+: revoke key 0 of gateway 2");
      assertThat(gateway.submit(createDeposit("late")).join().getOutcome().isDecision()).isFalse();
      assertThat(gateway.submit(createDeposit("late")).join().getReason())
          .isEqualTo(Reason.KEY_REVOKED);
    }
    admin.runCommand("issue-key", "--gateway=2", "--cause=replaced").assertExitCode(0);
    assertGatewayIsRevoked("gateway-2", 2);
    copyKeys(directory.resolve("admin"), "gateway-2", "gateway-2.key");
    assertDepositIsAccepted("gateway-2", 2);
  }

  private void giveOperatorsKeys() throws Exception {
    ClusterFixture shared = createMachine("shared", "operator.key", "feed.key");
    for (String name : List.of("alice", "servers")) {
      admin.runCommand("issue-key", "--named-operator", name, "--cause=new").assertExitCode(0);
    }
    ClusterFixture alice = createMachine("alice");
    Files.copy(
        directory.resolve("admin/keys/operator-alice.key"),
        directory.resolve("alice/keys/operator.key"));
    for (ClusterFixture fixture : List.of(alice, shared)) {
      fixture
          .runCommand("order-limit", "--firm", "--max-value=9", "--operator=bob", "--cause=names")
          .assertExitCode(0);
    }
    try (FeedSubscriber feed =
        FeedSubscriber.openAtOldest(FeedAccess.read(directory.resolve("shared")), 0)) {
      while (listLimitOperators().size() < 2) {
        feed.poll(events::add);
      }
      assertThat(listLimitOperators()).containsExactly("alice", "shared:bob");
      assertThat(
              admin
                  .runCommand("revoke-key", "--shared-operator", "--cause=x")
                  .assertExitCode(1)
                  .errorOutput())
          .contains("cannot revoke the key that the command uses");
      Files.move(
          directory.resolve("admin/keys/operator-servers.key"),
          directory.resolve("admin/keys/operator.key"),
          StandardCopyOption.REPLACE_EXISTING);
      alice.runCommand("revoke-key", "--shared-operator", "--cause=unused").assertExitCode(0);
      assertThatThrownBy(
              () -> {
                while (true) {
                  feed.poll(events::add);
                }
              })
          .isInstanceOf(KeyRevokedException.class);
    }
    admin.runCommand("issue-key", "--feed", "--cause=replaced").assertExitCode(0);
    admin.runCommand("follow", "--from=1", "--to=10").assertExitCode(0);
    admin.runCommand("revoke-key", "--named-operator=alice", "--cause=left").assertExitCode(0);
    for (ClusterFixture fixture : List.of(alice, shared)) {
      assertThat(fixture.runCommand("status").assertExitCode(1).errorOutput())
          .contains("is revoked");
    }
    assertThat(alice.runCommand("account", "1").errorOutput()).contains("is revoked");
  }

  private void assertReplayRefusesOnlyGateway3() throws Exception {
    Path requests =
        Files.writeString(
            directory.resolve("requests.csv"),
            "time_us,gateway,type,account,id,amount\n0,2,deposit,2,A,1\n0,3,deposit,2,B,1\n");
    Path results = directory.resolve("results.csv");
    assertThat(
            admin
                .runCommand("replay", requests.toString(), "--output=" + results)
                .assertExitCode(1)
                .errorOutput())
        .contains("is revoked");
    assertThat(CsvRows.readRows(results))
        .map(row -> row.get("reason"))
        .containsExactly("ok", "key_revoked");
  }

  private List<String> listLimitOperators() {
    return events.stream()
        .filter(event -> event.getType() == EventType.ORDER_LIMIT)
        .map(FeedEvent::getOperator)
        .toList();
  }

  /** Each deposit during the command must be accepted, and arrive in the feed. */
  private CommandProcess.Result runUnderLoad(
      GatewayClient gateway, FeedSubscriber feed, String command, String... options)
      throws Exception {
    CommandProcess process = admin.startCommand(command, options);
    for (boolean isRunning = true; isRunning; ) {
      isRunning = process.getHandle().isAlive();
      Result result = gateway.submit(createDeposit("D-" + events.size())).join();
      assertThat(result.getOutcome()).isEqualTo(Outcome.ACCEPTED);
      while (events.isEmpty() || events.getLast().getSequence() < result.getSequence()) {
        feed.poll(events::add);
      }
      Thread.sleep(10);
    }
    return process.awaitResult();
  }

  private void assertDepositIsAccepted(String machine, int gatewayId) throws IOException {
    try (GatewayClient gateway = GatewayClient.connect(directory.resolve(machine), gatewayId)) {
      assertThat(gateway.submit(createDeposit(machine)).join().getOutcome())
          .isEqualTo(Outcome.ACCEPTED);
    }
  }

  private void assertGatewayIsRevoked(String machine, int gatewayId) {
    assertThatThrownBy(() -> GatewayClient.connect(directory.resolve(machine), gatewayId).close())
        .hasMessageContaining("the key of gateway " + gatewayId + " is revoked");
  }

  private static Request createDeposit(String id) {
    return new Request().setDeposit(1, id, 1);
  }

  private ClusterFixture createMachine(String name, String... keyFiles) throws IOException {
    Files.createDirectories(directory.resolve(name).resolve("keys"));
    Files.copy(
        directory.resolve("admin/cluster.toml"), directory.resolve(name).resolve("cluster.toml"));
    copyKeys(directory.resolve("admin"), name, keyFiles);
    return createFixture(name);
  }

  private void copyKeys(Path source, String machine, String... keyFiles) throws IOException {
    for (String file : keyFiles) {
      Files.copy(
          source.resolve("keys").resolve(file),
          directory.resolve(machine).resolve("keys").resolve(file),
          StandardCopyOption.REPLACE_EXISTING);
    }
  }

  private ClusterFixture createFixture(String name) {
    fixtures.add(new ClusterFixture(directory, new ClusterDirectory(directory.resolve(name))));
    return fixtures.getLast();
  }
}
