package dev.orderpipe.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.node.status.NodeSummary;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.NodeStatus;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.PidFile;
import dev.orderpipe.supervisor.PortReservations;
import dev.orderpipe.supervisor.process.BackgroundStopper;
import dev.orderpipe.supervisor.process.JavaCommands;
import dev.orderpipe.supervisor.support.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A cluster directory on free ports that a test operates through the command line. */
final class ClusterFixture {
  /** For the nodes, the supervisor and the moved slots. */
  static final int PORT_COUNT = 2 * NodeId.COUNT + 1;

  private final List<CommandProcess> processes = new ArrayList<>();
  private final Path workDirectory;
  private final ClusterDirectory directory;
  private Duration clockOffset = Duration.ZERO;

  ClusterFixture(Path workDirectory) {
    this(workDirectory, new ClusterDirectory(workDirectory.resolve("test cluster (100%)")));
  }

  ClusterFixture(Path workDirectory, ClusterDirectory directory) {
    this.workDirectory = workDirectory;
    this.directory = directory;
  }

  void initializeCluster(String... options) throws Exception {
    initializeCluster(/* partitionCount= */ 1, options);
  }

  void initializeCluster(int partitionCount, String... options) throws Exception {
    List<String> arguments = new ArrayList<>(List.of(options));
    if (partitionCount > 1) {
      arguments.add("--partitions=" + partitionCount);
    }
    arguments.add("--base-port=" + PortReservations.reservePorts(partitionCount * PORT_COUNT));
    runCommand("init", arguments.toArray(String[]::new)).assertExitCode(0);
  }

  /** Creates one partition, and reserves the ports for the children of splits. */
  void initializeWithSparePorts(int sparePartitionCount, String... options) throws Exception {
    List<String> arguments = new ArrayList<>(List.of(options));
    arguments.add(
        "--base-port=" + PortReservations.reservePorts((1 + sparePartitionCount) * PORT_COUNT));
    runCommand("init", arguments.toArray(String[]::new)).assertExitCode(0);
  }

  void setLimit(String key, long value) throws IOException {
    Path config = directory.getConfigFile();
    Files.writeString(
        config, Files.readString(config).replaceFirst(key + " = .*", key + " = " + value));
  }

  /** Returns the first partition's view of its date, once a leader has one. */
  NodeStatus.Assessment awaitDate() throws IOException {
    return awaitDateAfter(TradingDays.NONE);
  }

  /** Restarts the cluster with clocks that are a day later, and waits for that date. */
  NodeStatus.Assessment advanceDate() throws Exception {
    int date = awaitDate().tradingDay();
    clockOffset = clockOffset.plusDays(1);
    runCommand("down").assertExitCode(0);
    String setting =
        "jvm_options = [\"-Dorderpipe.clockOffsetSeconds=" + clockOffset.toSeconds() + "\"]";
    Path config = directory.getConfigFile();
    Files.writeString(
        config, Files.readString(config).replaceFirst("(?m)^jvm_options = .*", setting));
    runCommand("up", "--no-restart", "--host=127.0.0.1").assertExitCode(0);
    awaitStatus(status -> status.getState().isDeciding());
    return awaitDateAfter(date);
  }

  private NodeStatus.Assessment awaitDateAfter(int date) throws IOException {
    Cluster cluster = openCluster();
    return Polling.waitForValue(
            CommandProcess.TIMEOUT,
            () ->
                cluster.queryStatus().nodes().stream()
                    .filter(NodeSummary::leader)
                    .map(leader -> leader.findStatus().orElseThrow().assessment())
                    .findFirst()
                    .orElse(NodeStatus.Assessment.NONE),
            assessment -> assessment.tradingDay() > date)
        .orElseThrow();
  }

  Cluster openCluster() throws IOException {
    return Cluster.open(directory);
  }

  /** Starts {@code command} with the cluster directory as its first argument. */
  CommandProcess startCommand(String command, String... options) throws IOException {
    return startCommand(_ -> {}, command, options);
  }

  /** {@code changeVariables} edits the environment of the process. */
  CommandProcess startCommand(
      Consumer<Map<String, String>> changeVariables, String command, String... options)
      throws IOException {
    List<String> arguments = new ArrayList<>(List.of(command, directory.path().toString()));
    arguments.addAll(List.of(options));
    ProcessBuilder builder = JavaCommands.createToolCommand(arguments);
    changeVariables.accept(builder.environment());
    processes.add(new CommandProcess(workDirectory, builder));
    return processes.getLast();
  }

  CommandProcess.Result runCommand(String command, String... options) throws Exception {
    return startCommand(command, options).awaitResult();
  }

  JsonNode readJson(String command, String... options) throws Exception {
    return new ObjectMapper().readTree(runCommand(command, options).output());
  }

  void awaitStatus(Predicate<ClusterStatus> condition) throws IOException {
    Cluster cluster = openCluster();
    boolean met =
        Polling.waitUntil(CommandProcess.TIMEOUT, () -> condition.test(cluster.queryStatus()));
    assertThat(met).as("the cluster reached the expected status").isTrue();
  }

  /** Returns the live processes whose command line names the cluster directory. */
  List<ProcessHandle> findProcesses() {
    String path = directory.path().toString();
    return ProcessHandle.allProcesses()
        .filter(process -> process.info().commandLine().orElse("").contains(path))
        .toList();
  }

  void killNodes(List<NodeConfig> nodes) throws IOException {
    List<PidFile> files = nodes.stream().map(openCluster()::getPidFile).toList();
    for (PidFile file : files) {
      Optional<PidFile.Owner> owner = file.findOwner();
      ProcessHandle.of(owner.orElseThrow().pid()).orElseThrow().destroyForcibly();
      assertThat(Polling.waitUntil(CommandProcess.TIMEOUT, () -> !file.findOwner().equals(owner)))
          .isTrue();
    }
  }

  void stopProcesses() throws IOException {
    processes.forEach(CommandProcess::close);
    BackgroundStopper.stopCluster(directory);
    Cluster cluster = openCluster();
    cluster.clearSharedMemory(cluster.config().getNodes());
  }
}
