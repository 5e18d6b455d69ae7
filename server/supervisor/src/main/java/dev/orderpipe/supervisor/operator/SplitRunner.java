package dev.orderpipe.supervisor.operator;

import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.client.GatewayClient;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.client.Request;
import dev.orderpipe.node.split.SplitLayout;
import dev.orderpipe.node.split.SplitProcedure;
import dev.orderpipe.node.split.SplitProcedure.Standby;
import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.node.status.NodeReport;
import dev.orderpipe.node.status.NodeState;
import dev.orderpipe.node.status.NodeSummary;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.protocol.partition.ChildSite;
import dev.orderpipe.protocol.partition.Split;
import dev.orderpipe.protocol.partition.SplitPlan;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.Ports;
import dev.orderpipe.supervisor.process.BackgroundStarter;
import dev.orderpipe.supervisor.process.JavaCommands;
import dev.orderpipe.supervisor.split.SplitConnection;
import dev.orderpipe.supervisor.split.SplitFiles;
import dev.orderpipe.supervisor.support.CommandException;
import dev.orderpipe.supervisor.support.Polling;
import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs a {@link SplitProcedure} for the cluster directory of this machine. */
public final class SplitRunner implements SplitProcedure.Listener, AutoCloseable {
  private static final String SWEEP_METRIC = "risk_split_sweep_active";
  private static final int QUERIES_PER_STATUS = 50;
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);

  private final Cluster cluster;
  private final SplitFiles files;
  private final SplitConnection connection;
  private final ChildPlacement placement;
  private final int parent;
  private final Consumer<String> report;

  private SplitPlan startedPlan = SplitPlan.NONE;
  private boolean isCancelling;

  public SplitRunner(Cluster cluster, int parent, ChildPlacement placement, Consumer<String> report)
      throws IOException {
    this.cluster = cluster;
    this.parent = parent;
    this.placement = placement;
    this.report = report;
    files = new SplitFiles(cluster.directory());
    connection = new SplitConnection(cluster.directory());
  }

  private SplitProcedure createProcedure() throws IOException {
    if (!Polling.waitUntil(
        CONNECT_TIMEOUT, () -> connection.getClient().isAnswering(cluster.config()))) {
      throw CommandException.forFailure(
          "no sequencer of partition 0 answers; see 'orderpipe status'");
    }
    ClusterConfig config = connection.updateLayout(cluster.config()).config();
    if (parent < 0 || parent >= config.getPartitionCount()) {
      throw CommandException.forBadInput(
          "--partition must be from 0 to %d, but is %d"
              .formatted(config.getPartitionCount() - 1, parent));
    }
    return new SplitProcedure(connection.getClient(), config, parent, this);
  }

  /** Finishes the split of an interrupted command, if there is one, instead of starting another. */
  public Split splitPartition(Duration timeout) throws IOException {
    Split split =
        createProcedure().splitPartition(files.readRequestedPlan(cluster.config()), timeout);
    finishSweeps(split, timeout);
    files.deleteRequestedPlan();
    return split;
  }

  /**
   * Each half removes the other's accounts in steps that only records drive, so a quiet one needs
   * queries. Until then, both report the firm's undivided budget.
   */
  private void finishSweeps(Split split, Duration timeout) throws IOException {
    Cluster grown =
        new Cluster(cluster.directory(), connection.updateLayout(cluster.config()).config());
    List<NodeConfig> replicas =
        Stream.of(split.parent(), split.child())
            .flatMap(
                partition ->
                    NodeId.getGroup(Role.RISK).stream()
                        .map(id -> grown.config().getNode(partition, id)))
            .toList();
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    try (GatewayClient operator =
        GatewayClient.connect(
            ClusterAccess.readOperator(cluster.directory().path()), GatewaySettings.DEFAULT)) {
      Set<Integer> partitions = Set.of(split.parent(), split.child());
      while (!partitions.isEmpty()) {
        if (System.nanoTime() - deadlineNs >= 0) {
          throw CommandException.forFailure(
              "both halves serve, but partitions "
                  + partitions
                  + " still hold the other's accounts");
        }
        for (int count = 0; count < QUERIES_PER_STATUS; count++) {
          for (int partition : partitions) {
            operator.submit(new Request().setControlQuery(0).setPartition(partition)).join();
          }
        }
        partitions =
            findSweepingPartitions(grown.queryStatus(replicas, /* includeMetrics= */ true));
      }
    }
  }

  /** A lagging replica follows the others without further records. */
  private static Set<Integer> findSweepingPartitions(ClusterStatus status) {
    Map<Integer, Boolean> isSweeping = new HashMap<>();
    for (NodeSummary summary : status.nodes()) {
      NodeReport report = summary.report();
      if (report != null && summary.getState() == NodeState.ACTIVE) {
        isSweeping.merge(
            summary.node().partition(), report.getMetric(SWEEP_METRIC) != 0, Boolean::logicalAnd);
      }
    }
    return isSweeping.keySet().stream().filter(isSweeping::get).collect(Collectors.toSet());
  }

  /** Returns false if there was nothing to cancel. */
  public boolean cancelSplit(Duration timeout) throws IOException {
    isCancelling = true;
    return createProcedure().cancelSplit(timeout);
  }

  @Override
  public List<ChildSite> placeChild(ClusterConfig config, @Nullable Standby standby)
      throws IOException {
    List<ChildSite> sites;
    try {
      sites = placement.placeChild(config, parent, standby);
    } catch (IllegalArgumentException e) {
      throw CommandException.forBadInput(e);
    }
    SplitPlan plan = new SplitPlan(/* attempt= */ 1, parent, config.getPartitionCount(), sites);
    Cluster grown = new Cluster(cluster.directory(), config.withPendingChild(plan));
    for (InetAddress host : Set.copyOf(sites.getFirst().hosts())) {
      if (Ports.isLocal(host)) {
        grown.createCheckedBudget(JavaCommands.predictNodeMemory(grown.config()), host);
      }
    }
    return sites;
  }

  @Override
  public void onPlan(SplitPlan plan) throws IOException {
    List<InetAddress> hosts =
        plan.sites().stream()
            .filter(site -> site.siteId() == cluster.config().getSiteId())
            .flatMap(site -> site.hosts().stream())
            .toList();
    if (!hosts.isEmpty()
        && !placement.hosts().isEmpty()
        && !Set.copyOf(placement.hosts()).equals(Set.copyOf(hosts))) {
      throw CommandException.forFailure(
          "partition %d is already being split onto other hosts; omit --hosts to wait for that, or add --cancel"
              .formatted(parent));
    }
    files.writeRequestedPlan(plan);
  }

  @Override
  public SplitLayout updateLayout(ClusterConfig config) throws IOException {
    SplitLayout layout = connection.updateLayout(config);
    if (config.isSingleMachine()
        && !isCancelling
        && layout.pending().exists()
        && !layout.pending().equals(startedPlan)) {
      startedPlan = layout.pending();
      BackgroundStarter.startUnsupervisedNodes(
          new Cluster(cluster.directory(), layout.getNodeConfig()), layout.listPendingNodes());
    }
    return layout;
  }

  @Override
  public void onWait(String cause) {
    report.accept(cause);
  }

  @Override
  public void close() {
    connection.close();
  }
}
