package dev.orderpipe.node.slot;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Clock;
import dev.orderpipe.io.DatagramSocket;
import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskSpaceMonitor;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Worker;
import dev.orderpipe.node.memory.MemoryBudget;
import dev.orderpipe.protocol.auth.KeySource;
import dev.orderpipe.protocol.auth.PeerKeys;
import dev.orderpipe.protocol.auth.Primitives;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.protocol.slot.KeyMessage;
import dev.orderpipe.protocol.slot.SlotDatagram;
import dev.orderpipe.protocol.slot.SlotMessage;
import dev.orderpipe.protocol.slot.SlotMessage.HostRequest;
import dev.orderpipe.protocol.slot.SlotMessage.HostResponse;
import dev.orderpipe.protocol.slot.SlotMessage.TableRequest;
import dev.orderpipe.protocol.slot.SlotMessage.TableUpdate;
import dev.orderpipe.protocol.slot.SlotTable;
import dev.orderpipe.protocol.slot.SlotTableFile;
import dev.orderpipe.protocol.transport.KeyExchange;
import dev.orderpipe.tuning.HostMemory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The network side of one machine's supervisor. It offers the machine to the leaders of all
 * partitions, and stores the tables that assign slots to it. It only ever answers, so an idle spare
 * causes no traffic.
 */
public final class HostAgent implements Agent, DatagramSocket.Receiver {
  private static final int MAX_DATAGRAMS_PER_POLL = 64;
  private static final long RESERVATION_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  /**
   * A spare without a free core counts as saturated for this long after it gets a node. Its lowest
   * load sample lacks that node, and would rank it above spares with fewer nodes, whose samples are
   * complete.
   */
  private static final long NODE_START_DURATION_NS = TimeUnit.SECONDS.toNanos(11);

  private final List<SlotTableWriter> writersByPartition = new ArrayList<>();

  /** By node name, so it has at most one entry per slot of the cluster. */
  private final Map<String, Long> reservationDeadlinesNs = new HashMap<>();

  private final InetAddress host;
  private final HostMemory memory;

  private final Clock clock;
  private final KeyExchange keys;
  private final DatagramSocket socket;
  private final DiskSpaceMonitor diskSpace;
  private final Disk disk;
  private final Worker worker;
  private ClusterConfig splitConfig;
  private ClusterConfig config;
  private List<NodeConfig> nodes;
  private @Nullable ProcessorLoad load;
  private int coreCount;
  private long probedNonce;
  private long startEndNs = Long.MIN_VALUE;

  /** Reads the stored tables and binds the supervisor port. Blocking. */
  public HostAgent(
      ClusterConfig config,
      InetAddress host,
      HostMemory memory,
      KeySource nodeKey,
      Environment environment,
      Disk disk)
      throws IOException {
    this.config = config;
    this.host = host;
    this.memory = memory;
    keys =
        new KeyExchange(
            environment,
            Primitives.createPortable(),
            config.clusterId(),
            new PeerKeys(List.of(nodeKey.openKeyring(Principals.NODES))),
            new KeyLink());
    clock = environment.getClock();
    nodes = config.getNodesOn(host);
    this.disk = disk;
    splitConfig = config;
    worker = environment.createWorker("slot-table", Environment.Priority.BACKGROUND);
    addTableWriters();
    diskSpace =
        new DiskSpaceMonitor(
            disk, config.limits().minFreeDiskMib() << 20, worker, environment.getMetrics());
    socket = environment.getNetwork().openDatagramSocket(getListenAddress(config, host));
  }

  /** The only machine of a cluster can take no slot, so it needs no well-known port. */
  public static InetSocketAddress getListenAddress(ClusterConfig config, InetAddress host) {
    return config.getNodes().stream().allMatch(node -> node.isOn(host))
        ? new InetSocketAddress(host, 0)
        : config.replacement().getSupervisorAddress(host);
  }

  /** Returns the configuration with the newest tables that are on this machine's disk. */
  public ClusterConfig getConfig() {
    return config;
  }

  /**
   * Makes a spare report whether another node would saturate it.
   *
   * @param source supplies the busy share of all processors since its previous call
   */
  public void measureLoad(DoubleSupplier source, int coreCount) {
    this.coreCount = coreCount;
    if (config.replacement().spares().contains(host)) {
      load = new ProcessorLoad(source, coreCount, clock.getMonotonicNs());
    }
  }

  /** Returns the nodes that this machine should run. */
  public List<NodeConfig> getNodes() {
    return nodes;
  }

  /** Takes the partitions of {@code current}, which has the newest splits. It may block. */
  @SuppressWarnings("ReferenceEquality") // Comparing all addresses at each poll would be slow.
  public void adoptSplits(ClusterConfig current) {
    if (current == splitConfig) {
      return;
    }
    ClusterConfig previous = config;
    splitConfig = current;
    config = current;
    for (int partition = 0;
        partition < Math.min(previous.getPartitionCount(), current.getPartitionCount());
        partition++) {
      config = config.withSlotTable(partition, previous.getSlotTable(partition));
    }
    nodes = config.getNodesOn(host);
    addTableWriters();
  }

  private void addTableWriters() {
    for (int partition = writersByPartition.size();
        partition < config.getPartitionCount();
        partition++) {
      SlotTableFile file = new SlotTableFile(config.getSiteId(), partition);
      adoptTable(partition, file.readTable(disk).orElse(SlotTable.INITIAL));
      writersByPartition.add(new SlotTableWriter(file, disk, worker, clock));
    }
  }

  /** Takes a table that is durable on this machine, such as the last one of a fenced node. */
  public void adoptTable(int partition, SlotTable table) {
    if (table.isNewerThan(config.getSlotTable(partition))) {
      int previousNodeCount = nodes.size();
      config = config.withSlotTable(partition, table);
      nodes = config.getNodesOn(host);
      if (load != null && nodes.size() > previousNodeCount) {
        startEndNs = clock.getMonotonicNs() + NODE_START_DURATION_NS;
      }
    }
  }

  @Override
  public int doWork(long nowNs) {
    if (load != null) {
      load.takeSampleIfDue(nowNs);
    }
    int datagramCount = socket.receive(this, MAX_DATAGRAMS_PER_POLL);
    socket.flush();
    return datagramCount;
  }

  @Override
  public long getNextDeadlineNs() {
    return load == null ? Long.MAX_VALUE : load.getNextSampleNs();
  }

  @Override
  public void onDatagram(InetSocketAddress source, byte[] data, int offset, int length) {
    SlotDatagram request = keys.acceptDatagram(source, data, offset, length);
    if (request == null || request.partition() >= config.getPartitionCount()) {
      return;
    }
    SlotMessage answer = handleRequest(request);
    if (answer != null) {
      keys.sendDatagram(request.createAnswer(answer), source);
    }
  }

  private @Nullable SlotMessage handleRequest(SlotDatagram datagram) {
    int partition = datagram.partition();
    SlotTable known = config.getSlotTable(partition);
    boolean fromNode = datagram.principal() == SlotDatagram.NODES;
    return switch (datagram.message()) {
      case TableRequest(int version) when version < known.getVersion() -> new TableUpdate(known);
      case HostRequest request when fromNode -> reserveSlot(partition, request);
      case TableUpdate(SlotTable table) when fromNode && table.isNewerThan(known) -> {
        writersByPartition
            .get(partition)
            .storeTable(table, _ -> adoptTable(partition, table), _ -> {});
        yield null;
      }
      default -> null;
    };
  }

  private HostResponse reserveSlot(int partition, HostRequest request) {
    long nowNs = clock.getMonotonicNs();
    String name = config.getNode(partition, request.node()).name();
    reservationDeadlinesNs.values().removeIf(deadlineNs -> deadlineNs <= nowNs);
    Set<String> names = new HashSet<>(reservationDeadlinesNs.keySet());
    nodes.forEach(node -> names.add(node.name()));
    names.add(name);
    // A query precedes each reservation, so the measurement is recent by then.
    diskSpace.pollFreeSpace(nowNs);
    SlotTableWriter writer = writersByPartition.get(partition);
    if (probedNonce != request.nonce()) {
      // A failed disk can report free space.
      probedNonce = request.nonce();
      writer.storeTable(config.getSlotTable(partition), _ -> {}, _ -> {});
    }
    if (diskSpace.isLow()
        || writer.isFailing()
        || !new MemoryBudget(memory, config, host, names)
            .canRunNodes(request.openOrderCapacity())) {
      return new HostResponse(request.nonce(), HostResponse.TOO_SMALL, /* reserved= */ false);
    }
    int otherNodeCount = names.size() - 1;
    boolean reserved = otherNodeCount <= request.maxNodeCount();
    if (reserved) {
      reservationDeadlinesNs.put(name, nowNs + RESERVATION_TIMEOUT_NS);
    }
    boolean saturated =
        (nowNs < startEndNs && names.size() > coreCount)
            || (load != null && load.wouldSaturate(nodes.size(), names.size()));
    return new HostResponse(request.nonce(), otherNodeCount, reserved, saturated);
  }

  private final class KeyLink implements KeyExchange.Link {
    @Override
    public long getSiteId() {
      return config.getSiteId();
    }

    @Override
    public void sendDatagram(InetSocketAddress target, byte[] data) {
      socket.send(target, data, 0, data.length);
    }

    @Override
    public KeyMessage.Peers listPeers() {
      return KeyMessage.Peers.createEmpty(getSiteId());
    }
  }
}
