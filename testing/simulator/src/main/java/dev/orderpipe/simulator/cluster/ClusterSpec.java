package dev.orderpipe.simulator.cluster;

import dev.orderpipe.consensus.LogSettings;
import dev.orderpipe.multicast.LinkSettings;
import dev.orderpipe.node.NodeSettings;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.EndOfDaySchedule;
import dev.orderpipe.protocol.config.FailureDomains;
import dev.orderpipe.protocol.config.Host;
import dev.orderpipe.protocol.config.Placement;
import dev.orderpipe.protocol.config.ReplacementConfig;
import dev.orderpipe.protocol.config.ResourceLimits;
import dev.orderpipe.replica.ReplicaSettings;
import dev.orderpipe.replica.snapshot.TransferSettings;
import dev.orderpipe.sequencer.SequencerSettings;
import dev.orderpipe.sequencer.stream.BatchController;
import dev.orderpipe.storage.StorageSettings;
import dev.orderpipe.tuning.HostInspector;
import dev.orderpipe.tuning.TuningProfile;
import dev.orderpipe.workload.generator.Range;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of a simulated cluster, and the settings of each partition's nodes.
 *
 * @param undatedIdCapacity if not 0, the capacity that the order replicas report. An {@link
 *     IdReusingClient} then has the last accounts
 */
public record ClusterSpec(
    ClusterConfig config, List<NodeSettings> settingsByPartition, long undatedIdCapacity) {
  private static final int ID_REUSE_ACCOUNT_COUNT = 2;
  private static final int BASE_PORT = 9100;
  private static final int MAX_ACCOUNT_COUNT = 40;
  private static final int MAX_GATEWAY_COUNT = 3;

  public ClusterSpec(ClusterConfig config, List<NodeSettings> settingsByPartition) {
    this(config, settingsByPartition, 0);
  }

  /** Returns one partition with the production defaults for an MTU of 1,500 bytes. */
  public static ClusterSpec createDefault() {
    return createDefault(1, NodeId.GROUP_SIZE);
  }

  public static ClusterSpec createDefault(int partitionCount, int hostCount) {
    ClusterConfig config =
        createConfig(
                MAX_ACCOUNT_COUNT * partitionCount, MAX_GATEWAY_COUNT, partitionCount, hostCount)
            .withDatagramBytes(1472);
    return createDefault(config, /* nodesPerCore= */ 1);
  }

  public static ClusterSpec createDefault(ClusterConfig config) {
    return createDefault(config, /* nodesPerCore= */ 1);
  }

  public static ClusterSpec createWithSchedule(EndOfDaySchedule schedule) {
    return createDefault(createDefault().config().withEndOfDay(schedule), /* nodesPerCore= */ 1);
  }

  /** Returns one partition with the production defaults for three machines with one core each. */
  public static ClusterSpec createForSmallMachines(int gatewayCount) {
    ClusterConfig config =
        createConfig(
                /* accountCount= */ gatewayCount,
                gatewayCount,
                /* partitionCount= */ 1,
                NodeId.GROUP_SIZE)
            .withDatagramBytes(8972);
    return createDefault(config, /* nodesPerCore= */ NodeId.COUNT / NodeId.GROUP_SIZE);
  }

  private static ClusterSpec createDefault(ClusterConfig config, int nodesPerCore) {
    return new ClusterSpec(
        config,
        IntStream.range(0, config.getPartitionCount())
            .mapToObj(
                partition ->
                    NodeSettings.createDefault(config, partition, selectProfile(nodesPerCore)))
            .toList());
  }

  /** Returns the profile of three machines with four cores each, or unlimited ones for 0. */
  private static TuningProfile selectProfile(int nodesPerCore) {
    ClusterConfig config =
        createConfig(1, 1, /* partitionCount= */ Math.max(1, nodesPerCore), NodeId.GROUP_SIZE);
    int coreCount = nodesPerCore == 0 ? Integer.MAX_VALUE : Role.ALL.size();
    return new HostInspector(coreCount, /* allowsSharedSpinning= */ false)
        .selectProfile(config, config.getNodes().getFirst());
  }

  /** Draws sizes so small that a few thousand requests wrap every ring and reach every limit. */
  public static ClusterSpec drawTiny(RandomGenerator random) {
    return drawTiny(random, null);
  }

  public static ClusterSpec drawTiny(RandomGenerator random, @Nullable EndOfDaySchedule schedule) {
    ResourceLimits defaults = ResourceLimits.DEFAULT;
    ResourceLimits limits =
        new ResourceLimits(
            Draws.drawLogUniform(random, 10, 10_000),
            defaults.logRetentionMib(),
            defaults.minFreeDiskMib(),
            defaults.indexMemoryMib(),
            defaults.checkpointIntervalRequests(),
            defaults.ringMib(),
            defaults.auditRecordMib());
    int partitionCount = random.nextInt(10) == 0 ? 2 : 1;
    ClusterConfig config =
        createConfig(
                random.nextInt(MAX_ACCOUNT_COUNT) + 1,
                random.nextInt(MAX_GATEWAY_COUNT) + 1,
                partitionCount,
                random.nextBoolean() ? NodeId.GROUP_SIZE : NodeId.COUNT)
            .withDatagramBytes(
                Draws.drawElement(random, List.of(Limits.MIN_DATAGRAM_BYTES, 1472, 8972)))
            .withLimits(limits);
    boolean sharesCores = random.nextInt(4) == 0;
    return createDefault(
            schedule == null ? config : config.withEndOfDay(schedule),
            /* nodesPerCore= */ sharesCores ? 4 : 1)
        .withTinySettings(random);
  }

  /** Draws the sizes of rings, logs and indexes. */
  public ClusterSpec withTinySettings(RandomGenerator random) {
    return new ClusterSpec(
        config,
        settingsByPartition.stream()
            .map(
                settings ->
                    shrinkSettings(
                        settings, Limits.getMaxPayloadBytes(config.datagramBytes()), random))
            .toList(),
        undatedIdCapacity);
  }

  /** Adds an {@link IdReusingClient}, unless the load would be left without an account. */
  public ClusterSpec withIdReuse(long newUndatedIdCapacity) {
    return config.accountCount() > ID_REUSE_ACCOUNT_COUNT
        ? new ClusterSpec(config, settingsByPartition, newUndatedIdCapacity)
        : this;
  }

  Range getLoadAccounts() {
    return new Range(
        1, (int) config.accountCount() - (undatedIdCapacity == 0 ? 0 : ID_REUSE_ACCOUNT_COUNT));
  }

  NodeSettings getSettings(int partition, Role role) {
    NodeSettings settings = settingsByPartition.get(partition);
    if (role != Role.ORDER || undatedIdCapacity == 0) {
      return settings;
    }
    ReplicaSettings replica = settings.replica();
    return new NodeSettings(
        settings.log(),
        settings.sequencer(),
        replica.withMemory(replica.link(), () -> undatedIdCapacity),
        settings.storage(),
        settings.profile());
  }

  public ClusterSpec withSpares(int spareCount, Duration replacementDelay) {
    List<InetAddress> spares =
        createHosts(config.getHosts().size(), spareCount).stream().map(Host::address).toList();
    return withReplacementConfig(config.replacement().withSpares(spares, replacementDelay));
  }

  /** Puts the machines, spares included, into three failure domains. */
  public ClusterSpec withDomains() {
    return withReplacementConfig(
        config
            .replacement()
            .withDomains(FailureDomains.of(createHosts(0, config.getHosts().size()))));
  }

  private ClusterSpec withReplacementConfig(ReplacementConfig replacement) {
    return new ClusterSpec(
        config.withReplacementConfig(replacement), settingsByPartition, undatedIdCapacity);
  }

  private static ClusterConfig createConfig(
      int accountCount, int gatewayCount, int partitionCount, int hostCount) {
    return ClusterConfig.createDefault(
        1,
        accountCount,
        gatewayCount,
        Placement.placeNodesOn(createHosts(0, hostCount), BASE_PORT, partitionCount));
  }

  private static List<Host> createHosts(int firstIndex, int count) {
    return IntStream.range(firstIndex, firstIndex + count)
        .mapToObj(
            index -> Host.resolve("127.0.0." + (index + 1), "rack-" + index % NodeId.GROUP_SIZE))
        .toList();
  }

  private static NodeSettings shrinkSettings(
      NodeSettings defaults, int payloadBytes, RandomGenerator random) {
    SequencerSettings sequencer = defaults.sequencer();

    long ringBytes = (long) payloadBytes * Draws.drawLogUniform(random, 32, 1024);
    long repairBytesPerSecond = Draws.drawLogUniform(random, 1 << 20, 64 << 20);
    LinkSettings link =
        new LinkSettings(
            ringBytes,
            ringBytes / 2,
            Draws.drawLogUniform(random, 64, 2048),
            repairBytesPerSecond,
            repairBytesPerSecond / 3);
    TransferSettings transfer =
        new TransferSettings(
            Draws.drawLogUniform(random, 1 << 10, 64 << 10),
            TransferSettings.BETWEEN_MACHINES.minBytesPerSecond(),
            TransferSettings.BETWEEN_MACHINES.maxBytesPerSecond());
    LogSettings log =
        LogSettings.createSmall(payloadBytes)
            .withRetentionBytes(Draws.drawLogUniform(random, 1 << 10, 16 << 20));
    return new NodeSettings(
        new LogSettings(
                log.store(), random.nextInt(log.store().maxWritesInFlight()) + 1, log.repairBytes())
            .withDetection(defaults.log().detection())
            .withTimers(defaults.log().heartbeatInterval(), defaults.log().defersHandover()),
        new SequencerSettings(
            sequencer.partition(),
            payloadBytes,
            new BatchController.Intervals(
                sequencer.roundIntervals().first(),
                sequencer.roundIntervals().min(),
                sequencer.roundIntervals().max().multipliedBy(random.nextInt(5)).dividedBy(4)),
            sequencer.heartbeatsPerLossProbe(),
            link,
            Draws.drawLogUniform(random, 50, 2000),
            Duration.ofMillis(Draws.drawLogUniform(random, 200, 10_000)),
            sequencer.minFreeDiskBytes(),
            sequencer.endOfDay(),
            sequencer.sharedClock(),
            sequencer.speculates()),
        new ReplicaSettings(
            link,
            transfer,
            sequencer.minFreeDiskBytes(),
            /* tableCapacity= */ () -> 1_000_000,
            /* overlapsStages= */ true,
            /* plansOnSecondThread= */ true),
        new StorageSettings(
            random.nextInt(5, 11), random.nextInt(6, 12), Draws.drawLogUniform(random, 1, 1 << 30)),
        defaults.profile());
  }
}
