package dev.orderpipe.warmup;

import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.consensus.LogSettings;
import dev.orderpipe.consensus.store.StoreSettings;
import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Disk;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.io.system.disk.FileDisk;
import dev.orderpipe.multicast.LinkSettings;
import dev.orderpipe.node.Node;
import dev.orderpipe.node.NodeDisks;
import dev.orderpipe.node.NodeHooks;
import dev.orderpipe.node.NodeIdentity;
import dev.orderpipe.node.NodeSettings;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.auth.KeyChange;
import dev.orderpipe.protocol.auth.KeyTable;
import dev.orderpipe.protocol.auth.Keyring;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.protocol.config.PartitionConfig;
import dev.orderpipe.protocol.config.ResourceLimits;
import dev.orderpipe.storage.StorageSettings;
import dev.orderpipe.tuning.TuningProfile;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.jspecify.annotations.Nullable;

/** Twelve production nodes on the calling thread, with their own key, ports and small files. */
final class PrivatePipeline implements Agent, Closeable {
  static final int ACCOUNT_COUNT = 2000;
  static final int GATEWAY_COUNT = 4;

  /** Small enough that a few seconds reach flushes, merges, checkpoints and trims. */
  private static final StorageSettings STORAGE = new StorageSettings(12, 12, Long.MAX_VALUE);

  private static final int ROTATION_CYCLE = 300;

  private static final int SEGMENT_BYTES = 1 << 20;

  /** A dedicated node never returns the heap that the nine private rings take. */
  private static final LinkSettings LINK =
      LinkSettings.DEFAULTS.withCapacity(2 << 20, 8 << 20, 8192);

  private static final ResourceLimits LIMITS =
      new ResourceLimits(
          /* maxOpenOrders= */ 1_000_000,
          /* logRetentionMib= */ 0,
          /* minFreeDiskMib= */ 0,
          /* indexMemoryMib= */ 64,
          /* checkpointIntervalRequests= */ 10_000,
          /* ringMib= */ 16,
          /* auditRecordMib= */ 64);

  /** Newest first. A warm-up of bounded length opens a few thousand files. */
  private final Deque<Closeable> resources = new ConcurrentLinkedDeque<>();

  private final List<Node> nodes = new ArrayList<>();
  private final Environment system;
  private final PrivateNetwork network;
  private final ClusterConfig config;
  private final Key nodeKey;
  private final Keyring nodeKeys;
  private @Nullable Node pausedNode;
  private long pauseEndNs;
  private int cycleCount;

  /** Takes from {@code model} the settings that select code paths. */
  PrivatePipeline(Environment system, ClusterConfig model, ClusterDirectory directory)
      throws IOException {
    this.system = system;
    network = new PrivateNetwork(system.getNetwork());
    Files.createDirectories(directory.path());
    directory.getKeyFiles().generateKeys(GATEWAY_COUNT);
    nodeKey = directory.getKeyFiles().readNodeKey().getKeys().keys().firstEntry().getValue();
    nodeKeys = nodeKey.openKeyring(Principals.NODES);
    List<InetAddress> modelHosts =
        model.partitions().getFirst().nodeAddresses().stream()
            .map(InetSocketAddress::getAddress)
            .toList();
    List<InetSocketAddress> addresses = new ArrayList<>();
    for (InetAddress host : modelHosts) {
      addresses.add(
          network.reserveAddress(
              InetAddress.ofLiteral("127.0.0." + (1 + modelHosts.indexOf(host)))));
    }
    config =
        ClusterConfig.createDefault(
                system.getRandom().nextLong(),
                ACCOUNT_COUNT,
                GATEWAY_COUNT,
                List.of(new PartitionConfig(addresses)))
            .withDatagramBytes(model.datagramBytes())
            .withCompression(model.compression())
            .withLimits(LIMITS)
            .withTestCluster(true);
    directory.writeConfig(config);
  }

  void startNodes(Path directory, TuningProfile profile) throws IOException {
    NodeSettings settings = createSettings(profile);
    for (NodeConfig node : config.getNodes()) {
      Path path = directory.resolve(node.name());
      NodeDisks disks = new NodeDisks(openDisk(path), openDisk(path.resolve("proof")));
      disks.format(node.id().role());
      NodeIdentity identity = new NodeIdentity(config, node, nodeKeys, /* pid= */ 0);
      Environment environment =
          new PrivateEnvironment(system, network, new Metrics(), resources::push);
      nodes.add(Node.open(identity, settings, environment, disks, NodeHooks.NONE));
    }
  }

  ClusterAccess createAccess(int gatewayId) {
    return new ClusterAccess(config, gatewayId, nodeKey.deriveClientKey(gatewayId));
  }

  /** Causes a view change, and a catch-up after {@code endNs}. */
  void pauseLeader(long endNs) {
    pausedNode = nodes.stream().filter(node -> node.getStatus().leader()).findAny().orElse(null);
    pauseEndNs = endNs;
  }

  @Override
  public int doWork(long nowNs) {
    if (nowNs >= pauseEndNs) {
      pausedNode = null;
    }
    if (++cycleCount == ROTATION_CYCLE) {
      activateNewKey();
    }
    int workCount = 0;
    for (int i = 0; i < nodes.size(); i++) {
      workCount += nodes.get(i).equals(pausedNode) ? 0 : nodes.get(i).doWork(nowNs);
    }
    return workCount;
  }

  @Override
  public long getNextDeadlineNs() {
    long deadlineNs = Long.MAX_VALUE;
    for (int i = 0; i < nodes.size(); i++) {
      deadlineNs =
          Math.min(
              deadlineNs,
              nodes.get(i).equals(pausedNode) ? pauseEndNs : nodes.get(i).getNextDeadlineNs());
    }
    return deadlineNs;
  }

  /** The workers of the environment must have ended. */
  @Override
  public void close() throws IOException {
    for (Closeable resource : resources) {
      resource.close();
    }
  }

  /** Makes the clients fetch new keys. That code would otherwise first run under load. */
  private void activateNewKey() {
    nodeKeys.addKey(/* generation= */ 1, Key.generate(system.getRandom()));
    nodeKeys.mergeTable(
        KeyTable.INITIAL.withChange(KeyChange.forGeneration(KeyChange.Action.ACTIVATE, 1)));
  }

  private NodeSettings createSettings(TuningProfile profile) {
    NodeSettings defaults = NodeSettings.createDefault(config, 0, profile);
    StoreSettings store = defaults.log().store();
    StoreSettings smallStore =
        new StoreSettings(
            store.maxPayloadBytes(),
            store.maxFrameBytes(),
            SEGMENT_BYTES,
            /* retentionBytes= */ 0,
            /* cacheBytes= */ 4 * store.maxFrameBytes(),
            store.maxWritesInFlight());
    LogSettings log =
        new LogSettings(smallStore, defaults.log().pipelineDepth(), defaults.log().repairBytes());
    return new NodeSettings(
        log,
        defaults.sequencer().withMaxRingBytes(LINK.ringBytes()),
        defaults.replica().withMemory(LINK, defaults.replica().tableCapacity()),
        STORAGE,
        profile);
  }

  private Disk openDisk(Path directory) throws IOException {
    FileDisk disk = new FileDisk(directory, resources::push);
    resources.push(disk);
    return disk;
  }
}
