package dev.orderpipe.node;

import dev.orderpipe.consensus.DetectionSettings;
import dev.orderpipe.consensus.LogSettings;
import dev.orderpipe.control.state.PartitionSettings;
import dev.orderpipe.multicast.LinkSettings;
import dev.orderpipe.node.memory.MemoryBudget;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.protocol.config.ResourceLimits;
import dev.orderpipe.protocol.config.TuningConfig.ProfileName;
import dev.orderpipe.replica.ReplicaSettings;
import dev.orderpipe.replica.snapshot.TransferSettings;
import dev.orderpipe.sequencer.SequencerSettings;
import dev.orderpipe.sequencer.stream.BatchController;
import dev.orderpipe.storage.StorageSettings;
import dev.orderpipe.tuning.HostInspector;
import dev.orderpipe.tuning.TuningProfile;
import java.util.function.LongSupplier;

/** The settings of all modules. A node uses those of its role. */
public record NodeSettings(
    LogSettings log,
    SequencerSettings sequencer,
    ReplicaSettings replica,
    StorageSettings storage,
    TuningProfile profile) {
  private static final long MIB = 1 << 20;

  /** A stage emits whole batches, so smaller ones let the stages work on a burst in parallel. */
  private static final int MAX_BATCH_BYTES = 12_000;

  /** Applies the limits of {@code cluster}, and {@code profile}, to each module's defaults. */
  public static NodeSettings createDefault(
      ClusterConfig cluster, int partition, TuningProfile profile) {
    TuningProfile.Timers timers = profile.timers();
    boolean plansOnSecondThread = profile.batching().plansOnSecondThread();
    ResourceLimits limits = cluster.limits();

    long minFreeDiskBytes = limits.minFreeDiskMib() * MIB;
    LinkSettings link = createLinkSettings(limits.ringMib() * MIB);
    TransferSettings transfer =
        cluster.isSingleMachine()
            ? TransferSettings.SINGLE_MACHINE
            : TransferSettings.BETWEEN_MACHINES;
    PartitionSettings partitionSettings =
        new PartitionSettings(
            partition,
            cluster.getPartitionMap().getInitialCount(),
            cluster.accountCount(),
            limits.maxOpenOrders(),
            cluster.testCluster());
    SequencerSettings sequencer =
        SequencerSettings.createDefault(
            partitionSettings,
            MAX_BATCH_BYTES,
            new BatchController.Intervals(
                timers.firstRoundInterval(), timers.minRoundInterval(), timers.maxRoundInterval()),
            timers.heartbeatsPerLossProbe(),
            link,
            limits.checkpointIntervalRequests(),
            minFreeDiskBytes,
            cluster.endOfDay(),
            cluster.isSingleMachine(),
            /* speculates= */ profile.batching().overlapsStages());
    return new NodeSettings(
        createLogSettings(cluster)
            .withDetection(
                profile.name() == ProfileName.DEDICATED
                    ? DetectionSettings.FAST
                    : DetectionSettings.TOLERANT.multiplyDelays(timers.detectionFactor()))
            .withTimers(timers.logHeartbeatInterval(), timers.defersHandover()),
        sequencer,
        new ReplicaSettings(
            link,
            transfer,
            minFreeDiskBytes,
            /* tableCapacity= */ () -> Integer.MAX_VALUE,
            profile.batching().overlapsStages(),
            plansOnSecondThread),
        StorageSettings.createDefault(limits.indexMemoryMib() * MIB),
        profile);
  }

  /** {@code tableCapacity} starts at the value of {@code budget}, and may fall. */
  public NodeSettings withMemoryBudget(MemoryBudget budget, LongSupplier tableCapacity) {
    return new NodeSettings(
        log,
        // Its ring grows with the rate, so a smaller start saves memory where the rate is low.
        sequencer
            .withMaxRingBytes(budget.getRingBytes() / 2)
            .withMaxRingBytes(budget.getMaxRingBytes()),
        replica.withMemory(
            createLinkSettings(budget.getRingBytes()).withMaxRingBytes(budget.getMaxRingBytes()),
            tableCapacity),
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
    return LogSettings.createDefault(
            Limits.getMaxPayloadBytes(Limits.getPacketBytes(cluster.datagramBytes())))
        .withRetentionBytes(cluster.limits().logRetentionMib() * MIB);
  }

  private static LinkSettings createLinkSettings(long ringBytes) {
    long windowBytes = MemoryBudget.WINDOW_TO_RING_RATIO * ringBytes;

    return LinkSettings.DEFAULTS.withCapacity(
        ringBytes, windowBytes, LinkSettings.DEFAULTS.maxBatches());
  }
}
