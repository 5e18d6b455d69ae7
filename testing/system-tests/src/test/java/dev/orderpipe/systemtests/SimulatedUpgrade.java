package dev.orderpipe.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.client.Gateway;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.node.Node;
import dev.orderpipe.node.NodeDisks;
import dev.orderpipe.node.NodeHooks;
import dev.orderpipe.node.NodeIdentity;
import dev.orderpipe.node.NodeSettings;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.EndOfDaySchedule;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.simulatedio.SimulatedDisk;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.supervisor.support.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of this build in a simulation, on the data directories of a {@link RecordedRelease}.
 */
final class SimulatedUpgrade {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final long POLL_INTERVAL_NS = 500_000;
  private static final int MAX_PENDING_REQUESTS = 500;
  private static final long OPEN_ORDER_CAPACITY = 1_000_000;

  private record Disks(SimulatedDisk data, SimulatedDisk proof) {}

  private final Simulation simulation;
  private ClusterConfig config;
  private final Key nodeKey;
  private final Map<NodeConfig, Disks> disksByNode = new LinkedHashMap<>();
  private final Map<NodeConfig, SimulatedProcess> processes = new LinkedHashMap<>();
  private final Map<NodeConfig, Node> nodes = new LinkedHashMap<>();
  private final Map<Long, Result> resultsByTag = new TreeMap<>();
  private final List<Metrics> allMetrics = new ArrayList<>();
  private Duration clockOffset;
  private @Nullable SimulatedProcess client;
  private @Nullable Gateway gateway;

  /** The clocks show the time of the recording. No node runs yet. */
  SimulatedUpgrade(RecordedRelease release, long seed) throws IOException {
    simulation = new Simulation(seed);
    config = release.getCluster().readConfig();
    nodeKey = Key.generate(simulation.createRandom());
    long startMicros = simulation.createProcess("clock").getClock().getEpochMicros();
    clockOffset =
        Duration.between(Instant.EPOCH.plus(startMicros, ChronoUnit.MICROS), release.readTime());
    for (NodeConfig node : config.getNodes()) {
      SimulatedDisk disk = simulation.createDisk();
      for (Path file : FileTrees.listFiles(release.getCluster().getDataDirectory(node), "[!.]*")) {
        byte[] content = Files.readAllBytes(file);
        try (DiskFile copy = disk.open(file.getFileName().toString(), Disk.Mode.WRITE)) {
          copy.write(0, content, 0, content.length);
          copy.sync();
        }
      }
      disk.syncDirectory();
      disksByNode.put(node, new Disks(disk, simulation.createDisk()));
    }
  }

  /** Starts the nodes of the machines with these {@code slots}. */
  void startMachines(int... slots) throws IOException {
    NodeSettings defaults = NodeSettings.createDefault(config, /* partition= */ 0);
    NodeSettings settings =
        new NodeSettings(
            defaults.log(),
            defaults.sequencer(),
            defaults.replica().withMemory(defaults.replica().link(), () -> OPEN_ORDER_CAPACITY),
            defaults.storage(),
            defaults.profile());
    for (NodeConfig node : listNodes(slots)) {
      SimulatedProcess process = createProcess(node.name());
      NodeIdentity identity = new NodeIdentity(config, node, nodeKey, /* pid= */ 1);
      nodes.put(node, Node.open(identity, settings, process, getDisks(node), NodeHooks.NONE));
      process.start(nodes.get(node));
      processes.put(node, process);
    }
  }

  /** Kills the machines' nodes. With {@code losesPower}, their unsynced writes are lost too. */
  void stopMachines(boolean losesPower, int... slots) {
    for (NodeConfig node : listNodes(slots)) {
      processes.remove(node).crash();
      nodes.remove(node);
      if (losesPower) {
        disksByNode.get(node).data().losePower();
        disksByNode.get(node).proof().erase();
      }
    }
  }

  void eraseMachine(int replicaIndex) {
    listNodes(replicaIndex).forEach(node -> disksByNode.get(node).data().erase());
  }

  /** Does what {@code trust-disk} does for the machines' sequencers. */
  void trustDisks(int... slots) throws IOException {
    for (int replicaIndex : slots) {
      getDisks(config.getNode(0, NodeId.of(Role.SEQUENCER, replicaIndex)))
          .trustLog(/* acceptDataLoss= */ false);
    }
  }

  /** Deletes the newest snapshot of each replica of {@code stage}, which must be stopped. */
  void deleteNewestSnapshots(Role stage) throws IOException {
    for (NodeId id : NodeId.getGroup(stage)) {
      Disk disk = getDisks(config.getNode(0, id)).data();
      disk.delete(
          Collections.max(
              disk.listFiles().stream().filter(name -> name.endsWith(".manifest")).toList(),
              Comparator.comparingLong(name -> Long.parseLong(name.split("-", -1)[1]))));
    }
  }

  /** Takes effect for the processes that start afterwards. */
  void advanceClocks(Duration duration) {
    clockOffset = clockOffset.plus(duration);
  }

  /** Replaces the operator's session, and returns once the cluster accepts requests. */
  void connect() throws IOException {
    if (client != null) {
      client.crash();
    }
    client = createProcess("operator");
    ClusterAccess access =
        new ClusterAccess(
            config, Principals.OPERATOR, nodeKey.deriveClientKey(Principals.OPERATOR));
    gateway =
        new Gateway(
            client,
            access,
            GatewaySettings.DEFAULT,
            (tag, result) -> resultsByTag.put(tag, result.copy()));
    client.start(gateway);
    waitUntil("the cluster is available", gateway::isAvailable);
  }

  void setSchedule(EndOfDaySchedule schedule) {
    config = config.withEndOfDay(schedule);
  }

  boolean isAvailable() {
    return nodes.values().stream()
        .map(Node::getStatus)
        .anyMatch(status -> status.leader() && status.available());
  }

  boolean hasLeader() {
    return nodes.values().stream().anyMatch(node -> node.getStatus().leader());
  }

  /** Returns the time from the election until the leader accepted requests. */
  Duration runUntilAvailable() {
    waitUntil("a sequencer leads", this::hasLeader);
    long startNs = simulation.getNowNs();
    waitUntil("the leader is available", this::isAvailable);
    return Duration.ofNanos(simulation.getNowNs() - startNs);
  }

  /** Lets a failover end. */
  void waitUntilAvailable() {
    simulation.runFor(Duration.ofSeconds(2));
    waitUntil("the cluster is available", gateway::isAvailable);
  }

  /** Waits until every node has applied the whole log, and none is ejected. */
  void waitUntilAllServe() {
    waitUntil(
        "all nodes serve",
        () ->
            nodes.values().stream()
                .map(Node::getStatus)
                .allMatch(status -> status.caughtUp() && status.ejections().isEmpty()));
  }

  int getCurrentDay() {
    return gateway.getCurrentDay(/* account= */ 1);
  }

  Result submitRequest(Request request) {
    return submitRequests(List.of(request)).getFirst();
  }

  List<Result> submitRequests(List<Request> requests) {
    resultsByTag.clear();
    for (int index = 0; index < requests.size(); index++) {
      int sentCount = index;
      waitUntil(
          "a request has a result", () -> sentCount - resultsByTag.size() < MAX_PENDING_REQUESTS);
      assertThat(gateway.submit(requests.get(index), index)).as("refusal").isNull();
    }
    waitUntil("all requests have a result", () -> resultsByTag.size() == requests.size());
    return List.copyOf(resultsByTag.values());
  }

  /** Sums over all processes since the start, also those that have ended. */
  long sumMetric(String name) {
    return allMetrics.stream().mapToLong(metrics -> metrics.register(name).get()).sum();
  }

  void waitUntil(String description, BooleanSupplier condition) {
    assertThat(runUntil(condition, TIMEOUT)).as(description).isTrue();
  }

  /** Tests {@code condition} in intervals, because a node's status costs more than an event. */
  boolean runUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNs = simulation.getNowNs() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (simulation.getNowNs() >= deadlineNs) {
        return false;
      }
      simulation.runFor(
          Duration.ofNanos(Math.min(POLL_INTERVAL_NS, deadlineNs - simulation.getNowNs())));
    }
    return true;
  }

  private SimulatedProcess createProcess(String name) {
    SimulatedProcess process = simulation.createProcess(name);
    process.setClockSkew(clockOffset, /* rate= */ 1);
    allMetrics.add(process.getMetrics());
    return process;
  }

  private List<NodeConfig> listNodes(int... slots) {
    return config.getNodes().stream()
        .filter(
            node ->
                Arrays.stream(slots)
                    .anyMatch(replicaIndex -> replicaIndex == node.id().replicaIndex()))
        .toList();
  }

  private NodeDisks getDisks(NodeConfig node) {
    return new NodeDisks(disksByNode.get(node).data(), disksByNode.get(node).proof());
  }
}
