package dev.orderpipe.node;

import dev.orderpipe.consensus.LogSettings;
import dev.orderpipe.control.state.PartitionSettings;
import dev.orderpipe.multicast.LinkSettings;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.ResourceLimits;
import dev.orderpipe.replica.ReplicaSettings;
import dev.orderpipe.replica.snapshot.TransferSettings;
import dev.orderpipe.sequencer.SequencerSettings;
import dev.orderpipe.storage.StorageSettings;
import java.time.Duration;

/** The settings of all modules. A node uses those of its role. */
public record NodeSettings(
    LogSettings log,
    SequencerSettings sequencer,
    ReplicaSettings replica,
    StorageSettings storage) {
  private static final long MIB = 1 << 20;

  /** A stage emits whole batches, so smaller ones let the stages work on a burst in parallel. */
  private static final int PIPELINED_BATCH_BYTES = 12_000;

  /** A replay costs per batch, so it is slowest with these. See journal/restart-time.md. */
  private static final int MAX_SMALL_DATAGRAM_BYTES = 1500;

  private static final Duration SMALL_DATAGRAM_CHECKPOINT_INTERVAL = Duration.ofSeconds(5);

  private static final int MAX_LINK_BATCHES = 1 << 20;
  private static final int MAX_UNSCALED_NODES_PER_CORE = 2;
  private static final int SLOW_MACHINE_TIMER_SCALE = 4;

  /** The window buffers the stream while a replica loads a snapshot. Only a backlog uses memory. */
  static final int WINDOW_TO_RING_RATIO = 4;

  /**
   * Applies the limits of {@code cluster} to each module's defaults.
   *
   * @param nodesPerCore the number of nodes on this machine, divided by its cores
   */
  public static NodeSettings createDefault(
      ClusterConfig cluster, int partition, double nodesPerCore) {
    boolean hasFreeCores = nodesPerCore <= 0.5;
    int timerScale = selectTimerScale(cluster, nodesPerCore);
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
            hasFreeCores ? Math.min(maxPayloadBytes, PIPELINED_BATCH_BYTES) : maxPayloadBytes,
            nodesPerCore,
            timerScale,
            link,
            limits.checkpointIntervalRequests(),
            minFreeDiskBytes,
            cluster.endOfDay());
    return new NodeSettings(
        createLogSettings(cluster).withTimerScale(timerScale),
        cluster.datagramBytes() <= MAX_SMALL_DATAGRAM_BYTES
            ? sequencer.withCheckpointInterval(SMALL_DATAGRAM_CHECKPOINT_INTERVAL)
            : sequencer,
        new ReplicaSettings(
            link, transfer, minFreeDiskBytes, /* openOrderCapacity= */ 0, hasFreeCores),
        StorageSettings.createDefault(limits.indexMemoryMib() * MIB));
  }

  public NodeSettings withMemoryBudget(MemoryBudget budget) {
    return new NodeSettings(
        log,
        sequencer,
        replica.withOpenOrderCapacity(budget.getOpenOrderCapacity()),
        StorageSettings.createDefault(budget.getIndexMemoryBytes()));
  }

  public static LogSettings createLogSettings(ClusterConfig cluster) {
    return LogSettings.createDefault(Limits.getMaxPayloadBytes(cluster.datagramBytes()))
        .withRetentionBytes(cluster.limits().logRetentionMib() * MIB);
  }

  /**
   * Where several nodes share a core, rounds and heartbeats at their full rate leave no processor
   * time for a failover. Datagrams on loopback cost far less. See journal/one-core-failover.md.
   */
  private static int selectTimerScale(ClusterConfig cluster, double nodesPerCore) {
    return nodesPerCore > MAX_UNSCALED_NODES_PER_CORE && !cluster.isSingleMachine()
        ? SLOW_MACHINE_TIMER_SCALE
        : 1;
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
