package dev.orderpipe.simulator.cluster;

import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.control.state.SplitRecord;
import dev.orderpipe.node.NodeIdentity;
import dev.orderpipe.protocol.NodeStatus;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.Host;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.protocol.partition.SplitCommit;
import dev.orderpipe.protocol.partition.SplitPlan;
import dev.orderpipe.simulatedio.SimulatedCore;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.check.PartitionCheckers;
import dev.orderpipe.simulator.check.SplitHistory;
import dev.orderpipe.workload.check.ControlLog;
import dev.orderpipe.workload.generator.GeneratedRequest;
import dev.orderpipe.workload.generator.Range;
import dev.orderpipe.workload.history.Answer;
import dev.orderpipe.workload.load.LoadAgent;
import dev.orderpipe.workload.load.LoadPlan;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The production nodes of a cluster, a checked load and a prober, in one {@link Simulation}. */
public final class SimulatedCluster {
  private static final Logger LOG = LoggerFactory.getLogger(SimulatedCluster.class);

  private final EventCounts counts = new EventCounts();
  private final Map<String, SimulatedNode> nodesByName = new TreeMap<>();
  private final List<SimulatedNode> oldInstances = new ArrayList<>();
  private final List<SimulatedHost> hosts = new ArrayList<>();
  private final ClusterSpec spec;
  private final Simulation simulation;
  private final List<ControlLog> controls = new ArrayList<>();
  private final Key nodeKey;
  private final SimulatedKeys keys;
  private final List<PartitionCheckers> checkers;
  private final Prober prober;
  private final SimulatedProcess loadProcess;
  private final LoadAgent load;
  private final List<IdReusingClient> idReusingClients = new ArrayList<>();

  /** Has the splits that are committed at the first site. */
  private ClusterConfig config;

  /** Formats the disks and starts all processes. The load begins once the cluster answers. */
  public SimulatedCluster(
      Simulation simulation, ClusterSpec spec, GatewaySettings gatewaySettings, LoadPlan plan)
      throws IOException {
    this.simulation = simulation;
    LOG.info("{}\n{}\n{}", spec.settingsByPartition(), gatewaySettings, plan);
    config = spec.config();
    nodeKey = Key.generate(simulation.createRandom());
    keys = new SimulatedKeys(nodeKey);
    checkers =
        new ArrayList<>(
            Stream.generate(PartitionCheckers::new).limit(config.getPartitionCount()).toList());
    checkers.forEach(partition -> controls.add(partition.getRequestChecker().getControlLog()));
    this.spec = spec;
    for (Host host : config.getHosts()) {
      hosts.add(
          new SimulatedHost(
              simulation,
              config,
              host.address(),
              keys.getNodeKey(host.address()),
              this::createNode));
    }
    prober =
        new Prober(
            simulation.createProcess("operator"), createAccess(Principals.OPERATOR), checkers);
    prober.getProcess().start(prober);
    loadProcess = simulation.createProcess("gateways");
    counts.addSource(loadProcess.getMetrics());
    List<ClusterAccess> accesses =
        IntStream.rangeClosed(1, config.gatewayCount()).mapToObj(this::createAccess).toList();
    load =
        new LoadAgent(
            loadProcess,
            accesses,
            gatewaySettings,
            plan,
            spec.getLoadAccounts(),
            controls,
            this::findDecision);
    for (int partition = 0; partition < config.getPartitionCount(); partition++) {
      load.setMemoryLimit(partition, computeMemoryLimit(partition));
    }
    load.getGateways()
        .setResultObserver(
            result ->
                checkers
                    .get(result.getPartition())
                    .getConfirmationChecker()
                    .checkAnswer(result.getSequence()));
    loadProcess.start(load);
    if (spec.undatedIdCapacity() != 0) {
      SimulatedProcess process = simulation.createProcess("id-reuse");
      Range accounts = new Range(spec.getLoadAccounts().last() + 1, (int) config.accountCount());
      idReusingClients.add(
          new IdReusingClient(process, createAccess(Principals.OPERATOR), accounts));
      process.start(idReusingClients.getFirst());
    }
  }

  /**
   * Returns the open orders that fit beside the accounts, by the rule of docs/reference/limits.md.
   */
  private long computeMemoryLimit(int partition) {
    long capacity = spec.getSettings(partition, Role.RISK).replica().tableCapacity().getAsLong();
    long accountRows = config.accountCount() / config.getPartitionCount() + 100_000;
    return capacity == 0 ? Long.MAX_VALUE : capacity - 2 * Math.min(accountRows, capacity / 4);
  }

  /** Adds the checkers of each child at its parent's commit. It must precede the first entry. */
  public void followSplits(SplitHistory.Listener listener) {
    SplitHistory.Listener observer =
        (record, sequence) -> {
          if (record instanceof SplitRecord.SplitCommitted(SplitCommit commit)
              && !commit.isChild()) {
            SplitPlan plan = commit.plan();
            config =
                config.withSplit(
                    commit.toSplit(sequence),
                    config.createChildConfig(plan.findSite(config.getSiteId())));
            checkers.add(checkers.get(plan.parent()).getHistory().getChild(plan.attempt()));
            controls.add(checkers.getLast().getRequestChecker().getControlLog());
            counts.countEvent("simulator_splits_total");
          }
          listener.onSplitRecord(record, sequence);
        };
    checkers.forEach(partition -> partition.getHistory().startRecording(observer));
  }

  public Simulation getSimulation() {
    return simulation;
  }

  public ClusterConfig getConfig() {
    return config;
  }

  public SimulatedKeys getKeys() {
    return keys;
  }

  /** Returns the first generation. */
  public Key getNodeKey() {
    return nodeKey;
  }

  public EventCounts getCounts() {
    return counts;
  }

  /** Returns the checkers by partition. */
  public List<PartitionCheckers> getCheckers() {
    return checkers;
  }

  /** Returns whether the last accounts are free of the checked load. */
  public boolean hasIdReuseAccounts() {
    return spec.undatedIdCapacity() != 0;
  }

  public Prober getProber() {
    return prober;
  }

  public LoadAgent getLoad() {
    return load;
  }

  public SimulatedProcess getLoadProcess() {
    return loadProcess;
  }

  /** Returns the newest instance of each slot that has been started. */
  public List<SimulatedNode> getNodes() {
    return List.copyOf(nodesByName.values());
  }

  public List<SimulatedNode> getOldInstances() {
    return List.copyOf(oldInstances);
  }

  /** Returns all machines, spares included. */
  public List<SimulatedHost> getHosts() {
    return Collections.unmodifiableList(hosts);
  }

  public SimulatedHost getHost(SimulatedNode node) {
    return hosts.stream()
        .filter(host -> node.getConfig().isOn(host.getAddress()))
        .findFirst()
        .orElseThrow();
  }

  public List<SimulatedHost> getSpares() {
    return hosts.stream()
        .filter(host -> config.replacement().spares().contains(host.getAddress()))
        .toList();
  }

  public List<SimulatedNode> getGroup(int partition, Role role) {
    return nodesByName.values().stream()
        .filter(node -> node.getConfig().partition() == partition && node.getRole() == role)
        .toList();
  }

  public List<SimulatedNode> getGroup(SimulatedNode member) {
    return getGroup(member.getConfig().partition(), member.getRole());
  }

  /** Returns the nodes that share a machine in a cluster of three machines. */
  public List<SimulatedNode> getMachine(int replicaIndex) {
    return nodesByName.values().stream()
        .filter(node -> node.getConfig().id().replicaIndex() == replicaIndex)
        .toList();
  }

  /** Returns the running sequencer that leads the highest view. */
  public Optional<SimulatedNode> findLeader(int partition) {
    return getGroup(partition, Role.SEQUENCER).stream()
        .filter(node -> node.getStatus().filter(NodeStatus::leader).isPresent())
        .max(Comparator.comparingLong(node -> node.getStatus().orElseThrow().view()));
  }

  public ClusterAccess createAccess(int principal) {
    return new ClusterAccess(config, principal, keys.getClientKey(principal));
  }

  public void restartGateway(int gatewayId) {
    try {
      load.getGateways().restartGateway(gatewayId);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Stops the clients other than the load. */
  void stopOtherClients() {
    prober.stopQueries();
    idReusingClients.forEach(IdReusingClient::stopRequests);
  }

  private @Nullable Answer findDecision(GeneratedRequest request, int tradingDay) {
    return checkers
        .get(config.getPartitionMap().getPartition(request.getAccount()))
        .getRequestChecker()
        .findDecision(request, tradingDay);
  }

  private SimulatedNode createNode(ClusterConfig hostConfig, NodeConfig node, SimulatedCore core) {
    NodeIdentity identity =
        new NodeIdentity(
            hostConfig, node, keys.getNodeKey(node.address().getAddress()), /* pid= */ 1);
    int partition = node.partition();
    try {
      SimulatedNode created =
          new SimulatedNode(
              simulation,
              core,
              identity,
              spec.getSettings(partition, node.id().role()),
              checkers.get(partition),
              counts);
      nodesByName.merge(node.name(), created, this::selectNewerInstance);
      return created;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A supervisor that was down may start an instance that has already been replaced again. */
  private SimulatedNode selectNewerInstance(SimulatedNode first, SimulatedNode second) {
    boolean firstIsNewer = first.getConfig().generation() > second.getConfig().generation();
    oldInstances.add(firstIsNewer ? second : first);
    return firstIsNewer ? first : second;
  }
}
