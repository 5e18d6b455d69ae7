package dev.orderpipe.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.support.FileTrees;
import dev.orderpipe.supervisor.support.Signals;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/operating/replacement.md, with a separate cluster directory for the new machine. */
class ReplacementProcedureTest {
  private static final List<String> HOSTS = List.of("127.0.0.1", "127.0.0.2", "127.0.0.3");
  private static final String NEW_HOST = "127.0.0.4";

  @TempDir private Path directory;
  private final List<ClusterFixture> machines = new ArrayList<>();

  @AfterEach
  void stopProcesses() throws IOException {
    for (ClusterFixture machine : machines) {
      machine.stopProcesses();
    }
  }

  @Test
  void movesASlotAwayAndBackAndThenReusesTheMachineAsASpare() throws Exception {
    ClusterFixture first = new ClusterFixture(directory);
    machines.add(first);
    first.initializeCluster("--hosts", String.join(",", HOSTS), "--refill-delay=3");
    for (String host : HOSTS) {
      first.runCommand("format", "--host", host).assertExitCode(0);
      first.runCommand("up", "--host", host).assertExitCode(0);
    }
    first.awaitStatus(ClusterStatus::isHealthy);
    first.runCommand("submit", "deposit", "--account=17", "--amount=100").assertExitCode(0);
    Cluster cluster = first.openCluster();
    ClusterFixture second = createMachine(cluster.directory(), "second");
    machines.add(second);

    second.runCommand("up", "--host", NEW_HOST).assertExitCode(0);
    for (int run = 0; run < 2; run++) {
      second.runCommand("replace", "risk-2", "--host", NEW_HOST).assertExitCode(0);
    }
    assertOneCurrentHostRevealsTheMove(cluster.directory());

    Cluster secondCluster = second.openCluster();
    NodeConfig fenced = secondCluster.selectNode("risk-2");
    preventSlotTableWrites(secondCluster.directory());
    first.runCommand("replace", "risk-2", "--host", HOSTS.get(1)).assertExitCode(0);
    assertThat(FileTrees.listFiles(cluster.directory().getDataRoot(), "risk-2*"))
        .map(path -> path.getFileName().toString())
        .containsExactly("risk-2", "risk-2.g2");

    replaceText(
        cluster.directory().getConfigFile(), "spares = []", "spares = [\"" + NEW_HOST + "\"]");
    second.runCommand("down").assertExitCode(0);
    assertThat(Files.readString(secondCluster.getLogFile(fenced.getFileName())))
        .contains("is fenced");
    assertThat(Files.readString(secondCluster.getLogFile("supervisor-" + NEW_HOST)))
        .as("the supervisor does not restart a node that exited with code 3")
        .containsOnlyOnce("Starting a node");

    for (NodeId id : NodeId.getGroup(Role.SEQUENCER)) {
      first.killNodes(List.of(cluster.config().getNode(0, id)));
      first.awaitStatus(ClusterStatus::isHealthy);
    }
    FileTrees.deleteTree(secondCluster.directory().getDataRoot());
    second.runCommand("up", "--host", NEW_HOST).assertExitCode(0);
    NodeConfig silent = cluster.selectNode("reply-1");
    long pid = cluster.getPidFile(silent).findOwner().orElseThrow().pid();
    Signals.sendSignal("STOP", pid);
    try {
      first.awaitStatus(
          status ->
              status.isHealthy() && status.getSummary(silent).node().getHost().equals(NEW_HOST));
    } finally {
      Signals.sendSignal("CONT", pid);
    }
    assertBalance(first);
  }

  private void assertOneCurrentHostRevealsTheMove(ClusterDirectory source) throws Exception {
    ClusterFixture client = createMachine(source, "client");
    Path configFile = client.openCluster().directory().getConfigFile();
    replaceText(configFile, "127.0.0.", "127.0.9.");
    replaceText(configFile, "spares = []", "spares = [\"" + NEW_HOST + "\"]");
    assertThat(client.runCommand("status").output()).containsPattern("risk-2 .*" + NEW_HOST);
  }

  /** As on a full disk, no table then tells the supervisor that its node has been replaced. */
  private static void preventSlotTableWrites(ClusterDirectory machine) throws IOException {
    for (Path dataDirectory : FileTrees.listFiles(machine.getDataRoot(), "*")) {
      Path temporaryFile = dataDirectory.resolve("slot-table-0.partial");
      Files.deleteIfExists(temporaryFile);
      Files.createDirectory(temporaryFile);
    }
  }

  private ClusterFixture createMachine(ClusterDirectory source, String name) throws IOException {
    Path target = directory.resolve(name);
    Files.createDirectories(target.resolve("keys"));
    for (String file : List.of("cluster.toml", "keys/node.key", "keys/operator.key")) {
      Files.copy(source.path().resolve(file), target.resolve(file));
    }
    return new ClusterFixture(directory, new ClusterDirectory(target));
  }

  private static void replaceText(Path file, String target, String replacement) throws IOException {
    Files.writeString(file, Files.readString(file).replace(target, replacement));
  }

  private static void assertBalance(ClusterFixture machine) throws Exception {
    assertThat(machine.runCommand("account", "17").assertExitCode(0).output()).contains("100.0000");
  }
}
