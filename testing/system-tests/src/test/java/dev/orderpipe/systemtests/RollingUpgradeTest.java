package dev.orderpipe.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.client.GatewayClient;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.nextbuild.NextBuild;
import dev.orderpipe.nextbuild.NextVersionMachine;
import dev.orderpipe.node.NodeHooks;
import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.config.NodeConfig;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Follows docs/operating/upgrading.md on three hosts, while a gateway of the old build sends
 * deposits.
 */
class RollingUpgradeTest {
  private static final List<String> HOSTS = List.of("127.0.0.1", "127.0.0.2", "127.0.0.3");

  private ClusterFixture fixture;
  private Path newBuildDirectory;
  private volatile boolean isLoadStopped;

  @BeforeEach
  void formatCluster(@TempDir Path directory) throws Exception {
    newBuildDirectory = directory.resolve("new-build");
    Path services = Files.createDirectories(newBuildDirectory.resolve("META-INF/services"));
    Files.writeString(services.resolve(NodeHooks.class.getName()), NextBuild.class.getName());
    fixture = new ClusterFixture(directory);
    fixture.initializeCluster("--accounts=100", "--hosts=" + String.join(",", HOSTS));
    for (String host : HOSTS) {
      fixture.runCommand("format", "--host=" + host).assertExitCode(0);
    }
  }

  @AfterEach
  void stopProcesses() throws IOException {
    isLoadStopped = true;
    fixture.stopProcesses();
  }

  @Test
  void upgradesWithARollbackAndRefusesNoRequest() throws Exception {
    fixture.runCommand("up").assertExitCode(0);
    FutureTask<Long> load = new FutureTask<>(this::sendDeposits);
    Thread.ofPlatform().start(load);

    // The two commands must alternate, or the cluster loses its majorities.
    CommandProcess concurrentRestart = startNewBuild("restart", "--host=" + HOSTS.get(0));
    startNewBuild("restart", "--host=" + HOSTS.get(1)).awaitResult().assertExitCode(0);
    concurrentRestart.awaitResult().assertExitCode(0);
    fixture.runCommand("restart", "--host=" + HOSTS.get(0)).assertExitCode(0);
    assertThat(startNewBuild("activate-version").awaitResult().assertExitCode(1).errorOutput())
        .contains("sequencer-1", "reply-3")
        .doesNotContain("risk-2");

    try (CommandProcess _ = startNewBuild("restart")) {
      fixture.awaitStatus(status -> !status.areAllNodesActive());
    }
    startNewBuild("restart").awaitResult().assertExitCode(0);
    assertThat(submitToUnknownAccount("before")).contains(NextVersionMachine.OLD_REASON.toString());

    assertThat(startNewBuild("activate-version").awaitResult().assertExitCode(0).output())
        .contains("Version 2 is active");
    assertThat(submitToUnknownAccount("before")).contains(NextVersionMachine.OLD_REASON.toString());
    assertThat(submitToUnknownAccount("after")).contains(NextVersionMachine.NEW_REASON.toString());
    assertThat(fixture.runCommand("restart").assertExitCode(1).errorOutput())
        .contains("nothing was restarted", "active version is 2");

    isLoadStopped = true;
    long depositCount = load.get();
    fixture.runCommand("down").assertExitCode(0);
    assertThat(fixture.runCommand("node", "risk-1").assertExitCode(1).errorOutput())
        .contains("active version is 2, but this build supports version 1");
    startNewBuild("up").awaitResult().assertExitCode(0);
    assertThat(fixture.readJson("account", "1", "--json").get("balance").asText())
        .isEqualTo(depositCount + ".0000");
  }

  @Test
  void stopsNothingBesideAStoppedPeerAndLeavesAForegroundNodeToItsManager() throws Exception {
    fixture.runCommand("up", "--no-restart").assertExitCode(0);
    NodeConfig risk = fixture.openCluster().selectNode("risk-2");
    fixture.killNodes(List.of(risk));
    List<ProcessHandle> processes = fixture.findProcesses();

    assertThat(
            fixture
                .runCommand("restart", "--host=" + HOSTS.get(0), "--timeout=1")
                .assertExitCode(1)
                .errorOutput())
        .contains("No further node was stopped");
    assertThat(fixture.findProcesses()).containsExactlyInAnyOrderElementsOf(processes);

    CommandProcess foregroundNode = fixture.startCommand("node", risk.name());
    fixture.awaitStatus(ClusterStatus::isHealthy);
    CommandProcess restart = fixture.startCommand("restart", "--host=" + HOSTS.get(1));
    foregroundNode.awaitResult();
    CommandProcess successor = fixture.startCommand("node", risk.name());
    restart.awaitResult().assertExitCode(0);
    assertThat(successor.getHandle().isAlive()).isTrue();
    assertThat(fixture.findProcesses()).as("no supervisor was added").hasSize(NodeId.COUNT);
  }

  /** Deposits 1 into account 1 again and again, and returns how often. */
  private long sendDeposits() throws IOException, InterruptedException {
    ClusterAccess access = ClusterAccess.readGateway(fixture.openCluster().directory().path(), 1);
    long depositCount = 0;
    try (GatewayClient client = GatewayClient.connect(access, GatewaySettings.DEFAULT)) {
      while (!isLoadStopped) {
        Result result =
            client.submit(new Request().setDeposit(1, "D-" + ++depositCount, 10_000)).join();
        assertThat(result.getReason()).as("deposit %d", depositCount).isEqualTo(Reason.OK);
        Thread.sleep(1);
      }
    }
    return depositCount;
  }

  private String submitToUnknownAccount(String id) throws Exception {
    return fixture
        .runCommand("submit", "deposit", "--account=101", "--id=" + id, "--amount=1")
        .assertExitCode(0)
        .output();
  }

  private CommandProcess startNewBuild(String command, String... options) throws IOException {
    return fixture.startCommand(
        variables ->
            variables.merge("CLASSPATH", File.pathSeparator + newBuildDirectory, String::concat),
        command,
        options);
  }
}
