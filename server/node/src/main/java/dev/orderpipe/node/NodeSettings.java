package dev.orderpipe.node;

import dev.orderpipe.consensus.LogSettings;
import dev.orderpipe.control.state.PartitionSettings;
import dev.orderpipe.multicast.LinkSettings;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.protocol.config.ResourceLimits;
import dev.orderpipe.replica.ReplicaSettings;
import dev.orderpipe.replica.snapshot.TransferSettings;
import dev.orderpipe.sequencer.SequencerSettings;
import dev.orderpipe.sequencer.stream.RoundPacing;
import dev.orderpipe.storage.StorageSettings;
import dev.orderpipe.tuning.HostInspector;
import dev.orderpipe.tuning.TuningProfile;
import java.time.Duration;

/** The settings of all modules. A node uses those of its role. */
public record NodeSettings(
    LogSettings log,
    SequencerSettings sequencer,
    ReplicaSettings replica,
    StorageSettings storage,
    TuningProfile profile) {
  private static final long MIB = 1 << 20;

  /** A stage emits whole batches, so smaller ones let the stages work on a burst in parallel. */
  private static final int PIPELINED_BATCH_BYTES = 12_000;

  /** A replay costs per batch, so it is slowest with these. See journal/restart-time.md. */
  private static final int MAX_SMALL_DATAGRAM_BYTES = 1500;

  private static final Duration SMALL_DATAGRAM_CHECKPOINT_INTERVAL = Duration.ofSeconds(5);

  private static final int MAX_LINK_BATCHES = 1 << 20;

  /** The window buffers the stream while a replica loads a snapshot. Only a backlog uses memory. */
  static final int WINDOW_TO_RING_RATIO = 4;

  /** Applies the limits of {@code cluster}, and {@code profile}, to each module's defaults. */
  public static NodeSettings createDefault(
      ClusterConfig cluster, int partition, TuningProfile profile) {
    TuningProfile.Timers timers = profile.timers();
    boolean pipelinesBursts = profile.batching().pipelinesBursts();
    ResourceLimits limits = cluster.limits();
    int maxPayloadBytes = Limits.getMaxPayloadBytes(cluster.datagramBytes());
    long minFreeDiskBytes = limits.minFreeDiskMib() * MIB;
    LinkSettings link = createLinkSettings(cluster);
    TransferSettings transfer =
        cluster.isSingleMachine()
            ? TransferSettings.SINGLE_MACHINE
            : TransferSettings.BETWEEN_MACHINES;
    PartitionSettings partitionSettings =
        new PartitionSettings(
            partition,
            cluster.getPartitionCount(),
            cluster.accountCount(),
            limits.maxOpenOrders(),
            cluster.testCluster());
    SequencerSettings sequencer =
        SequencerSettings.createDefault(
            partitionSettings,
            pipelinesBursts ? Math.min(maxPayloadBytes, PIPELINED_BATCH_BYTES) : maxPayloadBytes,
            new RoundPacing(
                profile.batching().roundIntervalPerDelay(),
                timers.firstRoundInterval(),
                timers.maxRoundInterval()),
            timers.heartbeatsPerLossProbe(),
            link,
            limits.checkpointIntervalRequests(),
            minFreeDiskBytes,
            cluster.endOfDay());
    return new NodeSettings(
        createLogSettings(cluster)
            .withTimers(timers.logHeartbeatInterval(), timers.defersHandover()),
        cluster.datagramBytes() <= MAX_SMALL_DATAGRAM_BYTES
            ? sequencer.withCheckpointInterval(SMALL_DATAGRAM_CHECKPOINT_INTERVAL)
            : sequencer,
        new ReplicaSettings(
            link, transfer, minFreeDiskBytes, /* openOrderCapacity= */ 0, pipelinesBursts),
        StorageSettings.createDefault(limits.indexMemoryMib() * MIB),
        profile);
  }

  public NodeSettings withMemoryBudget(MemoryBudget budget) {
    return new NodeSettings(
        log,
        sequencer,
        replica.withOpenOrderCapacity(budget.getOpenOrderCapacity()),
        StorageSettings.createDefault(budget.getIndexMemoryBytes()),
        profile);
  }

  /** Returns settings that do not depend on this machine: those for one core per node. */
  public static NodeSettings createDefault(ClusterConfig cluster, int partition) {
    NodeConfig node = cluster.getNode(partition, NodeId.ALL.getFirst());
    int coreCount = cluster.getNodesOn(node.address().getAddress()).size();
    return createDefault(
        cluster,
        partition,
        new HostInspector(coreCount, /* allowsSharedSpinning= */ false)
            .selectProfile(cluster, node));
  }

  public static LogSettings createLogSettings(ClusterConfig cluster) {
    return LogSettings.createDefault(Limits.getMaxPayloadBytes(cluster.datagramBytes()))
        .withRetentionBytes(cluster.limits().logRetentionMib() * MIB);
  }

  private static LinkSettings createLinkSettings(ClusterConfig cluster) {
    long ringBytes = cluster.limits().ringMib() * MIB;
    long windowBytes = WINDOW_TO_RING_RATIO * ringBytes;
    int maxBatches =
        Math.clamp(
            windowBytes / cluster.datagramBytes(),
            LinkSettings.DEFAULTS.maxBatches(),
            MAX_LINK_BATCHES);
    return LinkSettings.DEFAULTS.withCapacity(ringBytes, windowBytes, maxBatches);
  }
}
