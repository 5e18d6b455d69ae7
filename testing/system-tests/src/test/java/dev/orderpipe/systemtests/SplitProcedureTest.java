package dev.orderpipe.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.client.GatewayClient;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.protocol.Money;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.PortReservations;
import dev.orderpipe.supervisor.operator.ControlListing;
import dev.orderpipe.supervisor.support.FileTrees;
import dev.orderpipe.supervisor.support.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Follows "Splitting a partition" in docs/operating/scaling.md, with a client that keeps its first
 * configuration.
 */
class SplitProcedureTest {
  private static final int ACCOUNT_COUNT = 20;
  private static final int PORT_COUNT = 3 * NodeId.COUNT + 1;
  private static final List<String> FIRST_HOSTS = List.of("127.0.0.1", "127.0.0.2", "127.0.0.3");
  private static final List<String> NEW_HOSTS = List.of("127.0.0.4", "127.0.0.5", "127.0.0.6");

  @TempDir private Path directory;
  private final List<ClusterFixture> machines = new ArrayList<>();

  @AfterEach
  void stopProcesses() throws IOException {
    for (ClusterFixture machine : machines) {
      machine.stopProcesses();
    }
  }

  @Test
  void splitsOntoNewMachinesAfterACancellationAndWithoutItsCommand() throws Exception {
    ClusterFixture first = createCluster("first", "--hosts=" + String.join(",", FIRST_HOSTS));
    ClusterFixture added = copyConfiguration("first", "added");
    copyConfiguration("first", "client");
    for (String host : FIRST_HOSTS) {
      first.runCommand("format", "--host", host).assertExitCode(0);
      first.runCommand("up", "--host", host).assertExitCode(0);
    }
    first.awaitStatus(ClusterStatus::isHealthy);
    first.runCommand("exposure-limit", "--firm", "--amount=1000", "--cause=test").assertExitCode(0);
    first.runCommand("order-limit", "--firm", "--max-quantity=7", "--cause=test").assertExitCode(0);
    List<Result> originals = submitDeposits();

    String hosts = "--hosts=" + String.join(",", NEW_HOSTS);
    first.runCommand("split", "--partition=1").assertExitCode(2);
    first.runCommand("split", "--partition=0", "--hosts=127.0.0.4,127.0.0.5").assertExitCode(2);
    added.runCommand("up", "--host", NEW_HOSTS.getFirst()).assertExitCode(0);
    assertThat(
            first
                .runCommand("split", "--partition=0", hosts, "--timeout=2")
                .assertExitCode(1)
                .errorOutput())
        .contains("do not all follow partition 0");
    Path childLog = directory.resolve("added/data/p1-sequencer-1/log-vote");
    waitUntil(() -> Files.exists(childLog));
    assertThat(first.runCommand("split", "--partition=0", "--cancel").assertExitCode(0).output())
        .contains("is cancelled");
    waitUntil(
        () ->
            Files.notExists(childLog)
                && Files.notExists(directory.resolve("added/data/cancelled-split")));

    try (CommandProcess _ = first.startCommand("split", "--partition=0", hosts)) {
      waitUntil(() -> Files.exists(directory.resolve("added/data/pending-split")));
    }
    for (String host : NEW_HOSTS) {
      added.runCommand("up", "--host", host).assertExitCode(0);
    }
    waitUntil(() -> added.openCluster().config().getPartitionCount() == 2);
    assertThat(first.runCommand("split", "--partition=0", hosts).assertExitCode(0).output())
        .contains("Partition 1 has taken over");
    assertThat(first.openCluster().config().getPartitionCount()).isEqualTo(2);

    assertRetriesGet(originals);
    try (GatewayClient operator =
        GatewayClient.connect(
            ClusterAccess.readOperator(directory.resolve("first")), GatewaySettings.DEFAULT)) {
      assertThat(ControlListing.readControls(operator))
          .singleElement()
          .satisfies(
              listing -> {
                assertThat(listing.partitions()).containsExactly(0, 1);
                assertThat(listing.control().maxExposure()).isEqualTo(Money.parse("500"));
                assertThat(listing.control().maxQuantity()).isEqualTo(Quantities.parse("7"));
              });
    }
  }

  @Test
  void splitsOnOneMachineWithAStandbyThatThenTakesOver() throws Exception {
    ClusterFixture east = createCluster("east");
    copyConfiguration("east", "client");
    east.runCommand("up", "--no-restart").assertExitCode(0);
    List<Result> originals = submitDeposits();
    String westPath = directory.resolve("west").toString();
    east.runCommand("standby", westPath, "--base-port=" + PortReservations.reservePorts(PORT_COUNT))
        .assertExitCode(0);
    ClusterFixture west = addMachine("west");
    west.runCommand("up").assertExitCode(0);

    east.runCommand("split", "--partition=0").assertExitCode(0);
    assertThat(east.runCommand("switchover", westPath).assertExitCode(0).output())
        .contains("Partition 1: timeline 1.");
    waitUntil(() -> west.openCluster().config().getPartitionCount() == 2);
    west.awaitStatus(ClusterStatus::isHealthy);
    assertRetriesGet(originals);

    west.runCommand("down").assertExitCode(0);
    assertThat(east.runCommand("promote", "--accept-data-loss").assertExitCode(0).output())
        .contains("Partition 1: timeline 3.");
    east.runCommand("reconcile").assertExitCode(0);
    assertRetriesGet(originals);
  }

  @Test
  void aParentThatHasLostItsSplitDecidesNothing() throws Exception {
    ClusterFixture fixture = createCluster("cluster");
    copyConfiguration("cluster", "client");
    fixture.runCommand("up", "--no-restart").assertExitCode(0);
    submitDeposits();
    fixture.runCommand("down").assertExitCode(0);
    Cluster unsplit = fixture.openCluster();
    List<NodeConfig> parentNodes = unsplit.config().getNodes();
    Path data = unsplit.directory().getDataRoot();
    Path oldData = directory.resolve("old-data");
    FileTrees.copyTree(data, oldData);
    fixture.runCommand("up", "--no-restart").assertExitCode(0);
    Path pendingFile = data.resolve("pending-split");
    CommandProcess split = fixture.startCommand("split", "--partition=0");
    waitUntil(() -> Files.exists(pendingFile));
    byte[] pendingPlan = Files.readAllBytes(pendingFile);
    split.awaitResult().assertExitCode(0);

    // The parent's machine fails before it has stored the commit, and its disks are old.
    fixture.killNodes(parentNodes);
    unsplit.clearSharedMemory(parentNodes);
    for (NodeConfig node : parentNodes) {
      Path nodeData = unsplit.directory().getDataDirectory(node);
      FileTrees.deleteTree(nodeData);
      FileTrees.copyTree(oldData.resolve(nodeData.getFileName()), nodeData);
    }
    Files.write(pendingFile, pendingPlan);
    Files.copy(
        directory.resolve("client/cluster.toml"),
        unsplit.directory().getConfigFile(),
        StandardCopyOption.REPLACE_EXISTING);
    fixture.runCommand("accept-data-loss", "--partition=0").assertExitCode(0);
    assertThat(fixture.openCluster().config().getPartitionCount()).isEqualTo(2);

    try (CommandProcess _ = fixture.startCommand("up", "--no-restart")) {
      waitUntil(() -> hasSequencerLogged("lacks the split that created partition 1"));
      try (GatewayClient client = connectClient()) {
        assertThat(client.submit(new Request().setAccountQuery(1)).join().getReason())
            .isEqualTo(Reason.UNAVAILABLE);
      }
    }
  }

  private boolean hasSequencerLogged(String message) throws IOException {
    for (Path file : FileTrees.listFiles(directory.resolve("cluster/logs"), "*sequencer-*.log")) {
      if (Files.readString(file).contains(message)) {
        return true;
      }
    }
    return false;
  }

  private void assertRetriesGet(List<Result> originals) throws IOException {
    List<Result> retries = submitDeposits();
    for (int index = 0; index < originals.size(); index++) {
      assertThat(retries.get(index))
          .extracting(Result::isDuplicate, Result::getPartition, Result::getSequence)
          .containsExactly(true, 0, originals.get(index).getSequence());
    }
    try (GatewayClient client = connectClient()) {
      List<Result> states =
          IntStream.rangeClosed(1, ACCOUNT_COUNT)
              .mapToObj(account -> client.submit(new Request().setAccountQuery(account)).join())
              .toList();
      assertThat(states).extracting(Result::getBalance).containsOnly(Money.parse("100"));
      assertThat(states).extracting(Result::getPartition).containsOnly(0, 1);
    }
  }

  private List<Result> submitDeposits() throws IOException {
    try (GatewayClient client = connectClient()) {
      List<Result> results =
          IntStream.rangeClosed(1, ACCOUNT_COUNT)
              .mapToObj(
                  account ->
                      client
                          .submit(new Request().setDeposit(account, "D-1", Money.parse("100")))
                          .join())
              .toList();
      assertThat(results).extracting(Result::getReason).containsOnly(Reason.OK);
      return results;
    }
  }

  private GatewayClient connectClient() throws IOException {
    return GatewayClient.connect(directory.resolve("client"), /* gatewayId= */ 1);
  }

  private ClusterFixture createCluster(String name, String... options) throws Exception {
    ClusterFixture cluster = addMachine(name);
    String basePort = "--base-port=" + PortReservations.reservePorts(PORT_COUNT);
    cluster
        .runCommand(
            "init", Stream.concat(Stream.of(options), Stream.of(basePort)).toArray(String[]::new))
        .assertExitCode(0);
    return cluster;
  }

  private ClusterFixture copyConfiguration(String source, String target) throws IOException {
    Path targetPath = Files.createDirectories(directory.resolve(target));
    FileTrees.copyTree(directory.resolve(source).resolve("keys"), targetPath.resolve("keys"));
    Files.copy(
        directory.resolve(source).resolve("cluster.toml"), targetPath.resolve("cluster.toml"));
    return addMachine(target);
  }

  private ClusterFixture addMachine(String name) {
    machines.add(new ClusterFixture(directory, new ClusterDirectory(directory.resolve(name))));
    return machines.getLast();
  }

  private static void waitUntil(Polling.Condition condition) throws IOException {
    assertThat(Polling.waitUntil(CommandProcess.TIMEOUT, condition)).isTrue();
  }
}
