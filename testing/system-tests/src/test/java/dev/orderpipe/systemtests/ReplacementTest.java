package dev.orderpipe.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.support.FileTrees;
import dev.orderpipe.supervisor.support.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Moving slots between hosts, which are loopback addresses. */
class ReplacementTest {
  private static final String SPARE = "127.0.0.2";
  private static final String UNLISTED_HOST = "127.0.0.3";

  @TempDir private Path directory;
  private ClusterFixture fixture;

  @BeforeEach
  void createFixture() {
    fixture = new ClusterFixture(directory);
  }

  @AfterEach
  void stopProcesses() throws IOException {
    fixture.stopProcesses();
  }

  @Test
  void movesTheLeaderAndReplacesADeadNode() throws Exception {
    fixture.initializeCluster("--spares", SPARE, "--refill-delay", "3");
    fixture.runCommand("up", "--host", "127.0.0.1", "--no-restart").assertExitCode(0);
    fixture.awaitStatus(ClusterStatus::isHealthy);
    fixture.runCommand("submit", "deposit", "--account", "17", "--amount", "100").assertExitCode(0);
    Cluster cluster = fixture.openCluster();

    NodeConfig leader =
        Polling.waitForValue(
                CommandProcess.TIMEOUT,
                () -> cluster.queryStatus().findLeader(0),
                Optional::isPresent)
            .orElseThrow()
            .orElseThrow();
    fixture.runCommand("up", "--host", UNLISTED_HOST).assertExitCode(0);
    fixture.runCommand("replace", leader.name(), "--host", UNLISTED_HOST).assertExitCode(0);
    assertThat(Files.readString(cluster.getLogFile(leader.name()))).contains("is fenced");
    String peer = leader.id().getPeer(0).toString();
    assertThat(
            fixture
                .runCommand("replace", peer, "--host", UNLISTED_HOST)
                .assertExitCode(1)
                .errorOutput())
        .contains("another node of its group is on that host");

    NodeConfig replica = cluster.config().getNode(0, NodeId.of(Role.RISK, 0));
    fixture.runCommand("up", "--host", SPARE).assertExitCode(0);
    fixture.killNodes(List.of(replica));
    fixture.awaitStatus(
        status -> status.isHealthy() && status.getSummary(replica).node().getHost().equals(SPARE));
    assertThat(fixture.readJson("account", "17", "--json").get("balance").asText())
        .isEqualTo("100.0000");

    fixture.runCommand("replace", peer, "--host", SPARE).assertExitCode(0);
    assertBackupWorksWithoutSlotTables(cluster.directory());
  }

  private void assertBackupWorksWithoutSlotTables(ClusterDirectory source) throws Exception {
    Path operator = Files.createDirectory(directory.resolve("operator"));
    Files.copy(source.getConfigFile(), operator.resolve("cluster.toml"));
    FileTrees.copyTree(source.path().resolve("keys"), operator.resolve("keys"));

    new ClusterFixture(directory, new ClusterDirectory(operator))
        .runCommand("backup", directory.resolve("backup").toString())
        .assertExitCode(0);
  }
}
