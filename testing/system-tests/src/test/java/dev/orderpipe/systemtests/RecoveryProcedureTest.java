package dev.orderpipe.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.support.FileTrees;
import dev.orderpipe.supervisor.support.Polling;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows "When the sequencers do not start" in docs/operating/outages.md. */
class RecoveryProcedureTest {
  private static final List<String> HOSTS = List.of("127.0.0.1", "127.0.0.2", "127.0.0.3");
  private static final String UNSAFE_LOGS = "Two or more logs are unformatted, old or corrupt";

  private ClusterFixture fixture;
  private Cluster cluster;
  private List<NodeConfig> sequencers;

  @BeforeEach
  void createCluster(@TempDir Path directory) throws Exception {
    fixture = new ClusterFixture(directory);
    fixture.initializeCluster("--hosts", String.join(",", HOSTS));
    cluster = fixture.openCluster();
    sequencers =
        List.of("sequencer-1", "sequencer-2", "sequencer-3").stream()
            .map(cluster::selectNode)
            .toList();
  }

  @AfterEach
  void stopProcesses() throws IOException {
    fixture.stopProcesses();
  }

  @Test
  void startsANewClusterThatWasNotFormatted() throws Exception {
    startNodes();
    awaitLogMessage(UNSAFE_LOGS);

    stopNodes();
    for (NodeConfig sequencer : sequencers) {
      for (Path file : listFiles(sequencer, "*")) {
        FileTrees.deleteTree(file);
      }
    }
    formatAndStartNodes();

    assertThat(submitDeposit("first")).contains("accepted");
  }

  @Test
  void continuesWithOneLostAndOneRebootedMachine() throws Exception {
    formatAndStartNodes();
    submitDeposit("first");
    fixture.killNodes(listNodesOn(0));
    fixture.killNodes(listNodesOn(1));
    cluster.clearSharedMemory(listNodesOn(1));

    fixture.runCommand("trust-disk", "sequencer-2").assertExitCode(0);
    startNodes("--host", HOSTS.get(1));

    fixture.awaitStatus(ClusterStatus::isAvailable);
    assertThat(submitDeposit("first")).contains("accepted", "duplicate");
  }

  @Test
  void continuesWithTheOnlyIntactLog() throws Exception {
    formatAndStartNodes();
    submitDeposit("first");
    fixture.killNodes(sequencers.subList(2, 3));
    assertThat(submitWithdrawal("lost")).contains("accepted");

    loseTwoLogsAndAcceptDataLoss();

    fixture.awaitStatus(ClusterStatus::isAvailable);
    assertThat(submitDeposit("first")).contains("accepted", "duplicate");
    assertThat(submitWithdrawal("lost")).contains("reconciling");
    fixture.runCommand("accept-data-loss").assertExitCode(1);

    fixture.awaitStatus(ClusterStatus::isHealthy);
    fixture.runCommand("reconcile").assertExitCode(0);
    assertThat(submitWithdrawal("next")).contains("accepted");
    stopNodes();
    startNodes();
    fixture.awaitStatus(ClusterStatus::isAvailable);
    assertThat(submitWithdrawal("last")).contains("accepted");
  }

  @Test
  void continuesWithAnIntactLogThatLacksTwoCheckpoints() throws Exception {
    Path configFile = cluster.directory().getConfigFile();
    Files.writeString(
        configFile,
        Files.readString(configFile)
            .replaceAll("(?m)^(checkpoint_interval_requests) = .*$", "$1 = 1000"));
    formatAndStartNodes();
    replayDeposits("first");
    fixture.killNodes(sequencers.subList(2, 3));
    replayDeposits("lost");

    loseTwoLogsAndAcceptDataLoss();

    if (!Polling.waitUntil(Duration.ofSeconds(10), () -> cluster.queryStatus().isAvailable())) {
      throw new TimeoutException("the cluster accepts no requests after 10 s");
    }
  }

  private void replayDeposits(String idPrefix) throws Exception {
    StringBuilder rows = new StringBuilder("time_us,gateway,type,account,id,amount\n");
    for (int index = 0; index < 5000; index++) {
      rows.append("%d,1,deposit,5,%s-%d,1\n".formatted(index * 1000, idPrefix, index));
    }
    Path file =
        Files.writeString(cluster.directory().path().resolveSibling(idPrefix + ".csv"), rows);
    fixture
        .runCommand("replay", file.toString(), "--take-over", "--output=" + file + ".results")
        .assertExitCode(0);
  }

  private void loseTwoLogsAndAcceptDataLoss() throws Exception {
    stopNodes();
    deleteFiles(sequencers.subList(0, 2), "log-*");
    startNodes();
    awaitLogMessage(UNSAFE_LOGS);

    stopNodes();
    deleteFiles(sequencers.subList(0, 1), "log-*");
    for (Path file : listFiles(sequencers.getLast(), "log-*")) {
      Files.copy(file, getDataDirectory(sequencers.getFirst()).resolve(file.getFileName()));
    }
    fixture.runCommand("trust-disk", "sequencer-1", "--accept-data-loss").assertExitCode(0);
    startNodes();
    awaitLogMessage("replicas have received entries that this log");
    stopNodes();
    for (String host : HOSTS) {
      fixture.runCommand("accept-data-loss", "--host", host).assertExitCode(0);
    }
    startNodes();
  }

  private void formatAndStartNodes() throws Exception {
    for (String host : HOSTS) {
      fixture.runCommand("format", "--host", host).assertExitCode(0);
    }
    startNodes();
    fixture.awaitStatus(ClusterStatus::isHealthy);
  }

  /** Ignores the exit code, which is 1 unless the cluster accepts requests within the timeout. */
  private void startNodes(String... options) throws Exception {
    List<String> arguments = new ArrayList<>(List.of("--no-restart", "--warm-up=0", "--timeout=1"));
    arguments.addAll(List.of(options));
    fixture.runCommand("up", arguments.toArray(String[]::new));
  }

  private void stopNodes() throws Exception {
    fixture.runCommand("down").assertExitCode(0);
  }

  private String submitDeposit(String id) throws Exception {
    return fixture
        .runCommand("submit", "deposit", "--account=5", "--amount=100", "--id=" + id)
        .assertExitCode(0)
        .output();
  }

  private String submitWithdrawal(String id) throws Exception {
    return fixture
        .runCommand("submit", "withdrawal", "--account=5", "--amount=10", "--id=" + id)
        .output();
  }

  private void awaitLogMessage(String message) throws IOException {
    assertThat(Polling.waitUntil(CommandProcess.TIMEOUT, () -> hasLogMessage(message)))
        .as("a sequencer has logged: %s", message)
        .isTrue();
  }

  private boolean hasLogMessage(String message) throws IOException {
    for (NodeConfig sequencer : sequencers) {
      if (Files.readString(cluster.getLogFile(sequencer.getFileName())).contains(message)) {
        return true;
      }
    }
    return false;
  }

  private List<NodeConfig> listNodesOn(int replicaIndex) {
    return cluster.config().getNodes().stream()
        .filter(node -> node.id().replicaIndex() == replicaIndex)
        .toList();
  }

  private Path getDataDirectory(NodeConfig node) {
    return cluster.directory().getDataDirectory(node);
  }

  private List<Path> listFiles(NodeConfig node, String glob) throws IOException {
    List<Path> files = new ArrayList<>();
    try (DirectoryStream<Path> stream = Files.newDirectoryStream(getDataDirectory(node), glob)) {
      stream.forEach(files::add);
    }
    return files;
  }

  private void deleteFiles(List<NodeConfig> nodes, String glob) throws IOException {
    for (NodeConfig node : nodes) {
      for (Path file : listFiles(node, glob)) {
        Files.delete(file);
      }
    }
  }
}
