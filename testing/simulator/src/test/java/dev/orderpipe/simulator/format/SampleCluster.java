package dev.orderpipe.simulator.format;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.client.Gateway;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.consensus.LogSettings;
import dev.orderpipe.io.Disk;
import dev.orderpipe.node.Node;
import dev.orderpipe.node.NodeDisks;
import dev.orderpipe.node.NodeHooks;
import dev.orderpipe.node.NodeIdentity;
import dev.orderpipe.node.NodeSettings;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.NodeStatus;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.protocol.config.PartitionConfig;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.storage.StorageSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A simulated cluster with the configuration of the samples, and one operator session. */
final class SampleCluster {
  private static final int BASE_PORT = 9000;
  private static final long AMPLE_CAPACITY = 1_000_000;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final ClusterConfig CONFIG = createConfig();

  private final Simulation simulation;
  private final Map<String, Disk> disksByNode = new TreeMap<>();
  private final List<SimulatedProcess> processes = new ArrayList<>();
  private final Map<String, Node> nodesByName = new TreeMap<>();
  private final Queue<Result> results = new ArrayDeque<>();
  private final Gateway gateway;

  private SampleCluster(long seed, @Nullable Path archive, long[] capacitiesByReplica)
      throws IOException {
    simulation = new Simulation(seed);
    Key nodeKey = Key.generate(simulation.createRandom());
    CONFIG.getNodes().forEach(node -> disksByNode.put(node.name(), simulation.createDisk()));
    if (archive != null) {
      SampleArchive.extractArchive(archive, disksByNode);
    }
    for (NodeConfig node : CONFIG.getNodes()) {
      var disks =
          new NodeDisks(requireNonNull(disksByNode.get(node.name())), simulation.createDisk());
      if (archive == null) {
        disks.format(node.id().role());
      }
      SimulatedProcess process = simulation.createProcess(node.name());
      NodeIdentity identity = new NodeIdentity(CONFIG, node, nodeKey, /* pid= */ 1);
      Node opened =
          Node.open(
              identity,
              createSettings(
                  node.id().role() == Role.RISK
                      ? capacitiesByReplica[node.id().replicaIndex()]
                      : AMPLE_CAPACITY),
              process,
              disks,
              NodeHooks.NONE);
      process.start(opened);
      nodesByName.put(node.name(), opened);
      processes.add(process);
    }
    SimulatedProcess client = simulation.createProcess("operator");
    var access =
        new ClusterAccess(
            CONFIG, Principals.OPERATOR, nodeKey.deriveClientKey(Principals.OPERATOR));
    gateway =
        new Gateway(
            client, access, GatewaySettings.DEFAULT, (_, result) -> results.add(result.copy()));
    client.start(gateway);
    waitUntil("the cluster is available", gateway::isAvailable);
  }

  static SampleCluster startEmpty() throws IOException {
    return startEmpty(AMPLE_CAPACITY, AMPLE_CAPACITY, AMPLE_CAPACITY);
  }

  /** {@code capacitiesByReplica} is the memory that the risk replicas report, in open orders. */
  static SampleCluster startEmpty(long... capacitiesByReplica) throws IOException {
    return new SampleCluster(/* seed= */ 1, null, capacitiesByReplica);
  }

  /** The seed differs from that of {@link #startEmpty}, so that no boot ID or nonce repeats. */
  static SampleCluster startFromArchive(Path archive) throws IOException {
    return startFromArchive(archive, AMPLE_CAPACITY, AMPLE_CAPACITY, AMPLE_CAPACITY);
  }

  static SampleCluster startFromArchive(Path archive, long... capacitiesByReplica)
      throws IOException {
    return new SampleCluster(/* seed= */ 2, archive, capacitiesByReplica);
  }

  Result submitRequest(Request request) {
    assertThat(gateway.submit(request, /* tag= */ 0)).as("refusal").isNull();
    waitUntil("the request has a result", () -> !results.isEmpty());
    return results.remove();
  }

  /** Submits {@code count} requests without waiting for each result. */
  void submitAcceptedRequests(int count, IntFunction<Request> requestByNumber) {
    for (int number = 1; number <= count; number++) {
      assertThat(gateway.submit(requestByNumber.apply(number), number)).as("refusal").isNull();
    }
    waitUntil("all requests have a result", () -> results.size() == count);
    assertThat(results).allMatch(result -> result.getReason() == Reason.OK);
    results.clear();
  }

  NodeStatus getStatus(String nodeName) {
    return requireNonNull(nodesByName.get(nodeName)).getStatus();
  }

  void waitForCheckpoint() {
    String metric = "sequencer_stable_checkpoints_total";
    long expectedCount = sumMetric(metric) + NodeId.GROUP_SIZE;
    waitUntil("a checkpoint is stable", () -> sumMetric(metric) >= expectedCount);
  }

  long sumMetric(String name) {
    return processes.stream().mapToLong(process -> process.getMetrics().register(name).get()).sum();
  }

  void writeArchive(Path archive) throws IOException {
    SampleArchive.writeArchive(archive, disksByNode);
  }

  void waitUntil(String description, BooleanSupplier condition) {
    assertThat(simulation.runUntil(condition, TIMEOUT)).as(description).isTrue();
  }

  private static ClusterConfig createConfig() {
    List<InetSocketAddress> addresses =
        NodeId.ALL.stream()
            .map(
                id ->
                    new InetSocketAddress(InetAddress.getLoopbackAddress(), BASE_PORT + id.index()))
            .toList();
    return ClusterConfig.createDefault(1, 10, 1, List.of(new PartitionConfig(addresses)));
  }

  private static NodeSettings createSettings(long openOrderCapacity) {
    NodeSettings defaults = NodeSettings.createDefault(CONFIG, 0);
    return new NodeSettings(
        LogSettings.createSmall(defaults.log().store().maxPayloadBytes()),
        defaults.sequencer(),
        defaults.replica().withMemory(defaults.replica().link(), () -> openOrderCapacity),
        new StorageSettings(4, 4, 0),
        defaults.profile());
  }
}
