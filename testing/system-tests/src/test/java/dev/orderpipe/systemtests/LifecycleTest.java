package dev.orderpipe.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.node.status.NodeState;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.process.JavaCommands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Starting, supervising and stopping a cluster. */
class LifecycleTest {
  private ClusterFixture fixture;

  @BeforeEach
  void createFixture(@TempDir Path directory) {
    fixture = new ClusterFixture(directory);
  }

  @AfterEach
  void stopProcesses() throws IOException {
    fixture.stopProcesses();
  }

  @Test
  void nodeThatCannotUnpackZstandardFailsAtItsStart() throws Exception {
    fixture.initializeCluster();
    String directory = fixture.openCluster().directory().path().toString();
    ProcessBuilder command =
        JavaCommands.createToolCommand(List.of("node", directory, "sequencer-1"));
    command.command().add(1, "-Djava.io.tmpdir=/dev/null");
    Path output = Path.of(directory, "output");

    Process node = command.redirectErrorStream(true).redirectOutput(output.toFile()).start();
    try {
      assertThat(node.waitFor(CommandProcess.TIMEOUT)).isTrue();
    } finally {
      node.destroyForcibly();
    }

    assertThat(node.exitValue()).isOne();
    assertThat(output).content().contains("cannot load the Zstandard library");
  }

  @Test
  void downSignalsNoProcessIdOfAnotherPidNamespace() throws Exception {
    fixture.initializeCluster();
    fixture.runCommand("up", "--no-restart", "--warm-up=0").assertExitCode(0);
    Cluster cluster = fixture.openCluster();
    Path pidFile = cluster.getPidFile(cluster.config().getNodes().getFirst()).path();
    String content = Files.readString(pidFile);

    Files.writeString(pidFile, content.replaceAll("pid:\\[\\d+]", "pid:[1]"));
    CommandProcess.Result result = fixture.runCommand("down");
    Files.writeString(pidFile, content);

    assertThat(result.assertExitCode(1).errorOutput()).contains("another PID namespace");
  }

  @Test
  void restartsCrashedNodesUntilDown() throws Exception {
    fixture.initializeCluster();
    fixture.runCommand("up").assertExitCode(0);
    fixture.awaitStatus(ClusterStatus::isHealthy);
    assertThat(fixture.findProcesses()).as("the nodes and the supervisor").hasSize(13);
    assertThat(fixture.runCommand("node", "risk-1").assertExitCode(1).errorOutput())
        .contains("data/risk-1 is in use", "already running as process");

    fixture.killNodes(fixture.openCluster().config().getNodes().subList(2, 4));
    fixture.awaitStatus(ClusterStatus::isHealthy);

    fixture.runCommand("down").assertExitCode(0);
    assertThat(fixture.findProcesses()).isEmpty();
    assertThat(fixture.runCommand("status").assertExitCode(1).output())
        .contains("unknown state", "12 not answering");
  }

  @Test
  void startsEachHostSeparatelyAndLeavesForegroundNodesRunning() throws Exception {
    List<String> hosts = List.of("127.0.0.1", "127.0.0.2", "127.0.0.3");
    fixture.initializeCluster("--hosts", String.join(",", hosts));
    for (String host : hosts) {
      fixture.runCommand("format", "--host", host).assertExitCode(0);
    }
    ProcessHandle foregroundNode = fixture.startCommand("node", "reply-3").getHandle();
    fixture.awaitStatus(status -> status.nodes().getLast().getState() != NodeState.DOWN);
    for (String host : hosts) {
      fixture.runCommand("up", "--host", host, "--no-restart").assertExitCode(0);
    }
    fixture.awaitStatus(ClusterStatus::isHealthy);
    assertThat(fixture.findProcesses()).as("the nodes and no supervisor").hasSize(12);

    JsonNode nodes = fixture.readJson("status", "--json").get("nodes");
    assertThat(nodes).hasSize(12);
    JsonNode node = nodes.get(11);
    assertThat(node.fieldNames())
        .toIterable()
        .contains("partition", "state", "leader", "udp_ports", "applied", "digests");
    assertThat(node.get("name").asText()).isEqualTo("reply-3");
    assertThat(node.get("role").asText()).isEqualTo("reply");
    assertThat(node.get("pid").asLong()).isEqualTo(foregroundNode.pid());
    assertThat(Path.of(node.get("data_directory").asText())).isDirectory();

    fixture.runCommand("down").assertExitCode(0);
    assertThat(fixture.findProcesses()).containsExactly(foregroundNode);
  }
}
