package dev.orderpipe.simulator.site;

import dev.orderpipe.consensus.store.LogDisks;
import dev.orderpipe.consensus.store.Snapshot;
import dev.orderpipe.control.state.RestorePoint;
import dev.orderpipe.control.state.StableCheckpoint;
import dev.orderpipe.node.NodeHooks;
import dev.orderpipe.node.NodeIdentity;
import dev.orderpipe.node.NodeSettings;
import dev.orderpipe.node.site.SiteOperation.Plan;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.NodeStatus;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.auth.KeySource;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.PartitionConfig;
import dev.orderpipe.protocol.config.Placement;
import dev.orderpipe.protocol.config.ReplacementConfig;
import dev.orderpipe.protocol.transport.BulkTransport;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.replica.snapshot.CheckpointId;
import dev.orderpipe.replica.snapshot.SnapshotCopies;
import dev.orderpipe.replica.snapshot.SnapshotStore;
import dev.orderpipe.sequencer.RestorePointServer;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The 12 nodes of one partition at one site. */
public record SimulatedSite(ClusterConfig config, List<SiteNode> nodes) {
  private static final int BASE_PORT = 9100;
  private static final Duration CHECKPOINT_TIMEOUT = Duration.ofSeconds(60);

  /** What all sites of one cluster share. */
  public record Template(
      Simulation simulation,
      Key nodeKey,
      NodeSettings settings,
      Function<InetAddress, KeySource> keyFiles) {
    /** Describes a cluster whose keys never change. */
    public Template(Simulation simulation, Key nodeKey, NodeSettings settings) {
      this(simulation, nodeKey, settings, _ -> nodeKey);
    }

    private SimulatedSite createSite(
        String name, ClusterConfig config, Function<NodeId, NodeHooks> hooks) {
      return createPartition(name, config, 0, hooks);
    }

    /** Starts no node. */
    public SimulatedSite createPartition(
        String name, ClusterConfig config, int partition, Function<NodeId, NodeHooks> hooks) {
      return new SimulatedSite(
          config,
          config.getNodes().stream()
              .filter(node -> node.partition() == partition)
              .map(
                  node ->
                      new SiteNode(
                          simulation,
                          name,
                          new NodeIdentity(
                              config,
                              node,
                              keyFiles.apply(node.address().getAddress()),
                              /* pid= */ 1),
                          settings,
                          hooks.apply(node.id())))
              .toList());
    }
  }

  /** Starts a new cluster. */
  public static SimulatedSite startPrimary(
      Template template, ClusterConfig config, Function<NodeId, NodeHooks> hooks)
      throws IOException {
    SimulatedSite site = template.createSite("site0", config, hooks);
    for (SiteNode node : site.getGroup(Role.SEQUENCER)) {
      LogDisks.format(node.getDataDisk());
    }
    site.startAll();
    return site;
  }

  /** Returns the configuration of the standby with {@code siteNumber}, which must be positive. */
  public static ClusterConfig createConfig(ClusterConfig primary, int siteNumber) {
    List<String> hosts =
        IntStream.rangeClosed(1, NodeId.GROUP_SIZE)
            .mapToObj(host -> "127.0." + siteNumber + "." + host)
            .toList();
    List<PartitionConfig> partitions =
        Placement.placeNodes(hosts, BASE_PORT, /* partitionCount= */ 1);
    return primary.withSite(
        /* newSite= */ 100L * siteNumber, partitions, ReplacementConfig.createDefault(partitions));
  }

  /**
   * Does what the {@code standby} command does, except that it copies no audit record. Starts no
   * node.
   */
  public static SimulatedSite createStandby(
      Template template,
      ClusterConfig primary,
      ClusterConfig standby,
      Function<NodeId, NodeHooks> hooks)
      throws IOException {
    new SiteOperator(template.simulation(), template.nodeKey())
        .runPlan(primary, Plan.addStandby(standby));
    SimulatedProcess tool = template.simulation().createProcess("standby-command");
    BulkTransport transport =
        Transport.forNode(
                tool,
                tool.getNetwork().openDatagramSocket(primary.getClientAddress()),
                primary.getTransportSettings(0),
                NodeId.ALL.getFirst(),
                template.nodeKey())
            .getBulkTransport();
    long deadlineNs = template.simulation().getNowNs() + CHECKPOINT_TIMEOUT.toNanos();
    for (int attempt = 0; ; attempt++) {
      SimulatedSite site = template.createSite("site" + standby.site(), standby, hooks);
      try {
        site.copyCheckpoint(transport, attempt % NodeId.GROUP_SIZE);
        tool.crash();
        return site;
      } catch (IOException e) {
        if (template.simulation().getNowNs() >= deadlineNs) {
          throw e;
        }
        template.simulation().runFor(Duration.ofMillis(200));
      }
    }
  }

  private void copyCheckpoint(BulkTransport transport, int replicaIndex) throws IOException {
    RestorePoint point =
        RestorePointServer.fetchAnswer(transport, NodeId.of(Role.SEQUENCER, replicaIndex)).point();
    if (point == null || point.getSiteMap().standby().id() != config.getSiteId()) {
      throw new IOException("no stable checkpoint follows the standby's registration");
    }
    StableCheckpoint stable = point.getCheckpoint();
    long[] digests = {stable.digests().order(), stable.digests().risk(), stable.digests().reply()};
    for (SiteNode node : nodes) {
      Role role = node.getId().role();
      if (role == Role.SEQUENCER) {
        LogDisks.formatAfter(
            node.getDataDisk(),
            new Snapshot(stable.index(), stable.logDigest(), point.encodeStandbyState()));
      } else {
        CheckpointId checkpoint =
            CheckpointId.ofStage(
                Role.STAGES.indexOf(role),
                stable.index(),
                stable.logDigest(),
                stage -> digests[stage]);
        SnapshotCopies.fetchSnapshot(
            transport,
            NodeId.of(role, replicaIndex),
            checkpoint,
            new SnapshotStore(node.getDataDisk()),
            _ -> {});
      }
    }
  }

  public void startAll() {
    nodes.forEach(SiteNode::startIfDown);
  }

  public List<SiteNode> getGroup(Role role) {
    return nodes.stream().filter(node -> node.getId().role() == role).toList();
  }

  public List<String> getProcessNames() {
    return nodes.stream().map(SiteNode::getName).toList();
  }

  public Optional<SiteNode> findLeader() {
    return nodes.stream()
        .filter(node -> node.getStatus().filter(NodeStatus::leader).isPresent())
        .max(Comparator.comparingLong(node -> node.getStatus().orElseThrow().view()));
  }

  /** Returns whether every node is caught up, and has applied {@code sequence}. */
  public boolean hasApplied(long sequence) {
    return nodes.stream()
        .allMatch(
            node ->
                node.getStatus()
                    .filter(
                        status ->
                            status.caughtUp()
                                && status.available()
                                && status.appliedSequence() >= sequence)
                    .isPresent());
  }

  public boolean hasCompleteRecords() {
    return getGroup(Role.SEQUENCER).stream()
        .allMatch(node -> node.getProcess().getMetrics().register("audit_complete").get() == 1);
  }

  @Override
  public String toString() {
    return nodes.stream().map(node -> "\n  " + node).collect(Collectors.joining());
  }
}
