package dev.orderpipe.protocol.config;

import static dev.orderpipe.protocol.Ranges.checkRange;

import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.partition.PartitionMap;
import dev.orderpipe.protocol.partition.Split;
import dev.orderpipe.protocol.partition.SplitPlan;
import dev.orderpipe.protocol.site.Site;
import dev.orderpipe.protocol.slot.SlotTable;
import dev.orderpipe.protocol.transport.TransportSettings;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The contents of {@code cluster.toml}. Accounts and gateways are numbered from 1.
 *
 * @param datagramBytes the largest UDP payload that nodes and clients send
 * @param compression whether nodes compress the bursts that they send to a group
 * @param endOfDay null if only an operator closes trading days
 * @param testCluster whether generated load is permitted. Only the value that the log recorded at
 *     the first start counts.
 * @param currency the ISO 4217 code of all prices and amounts
 * @param site 0 at the site that {@code init} created, and random at one that {@code standby}
 *     created
 */
public record ClusterConfig(
    long clusterId,
    long accountCount,
    int gatewayCount,
    int datagramBytes,
    boolean compression,
    ResourceLimits limits,
    TuningConfig tuning,
    @Nullable EndOfDaySchedule endOfDay,
    List<PartitionConfig> partitions,
    ReplacementConfig replacement,
    boolean testCluster,
    String currency,
    long site,
    PartitionMap partitionMap) {
  public static final String DEFAULT_CURRENCY = "USD";
  public static final long DEFAULT_ACCOUNT_COUNT = 60_000;
  public static final int DEFAULT_GATEWAY_COUNT = 20;
  static final int MAX_PARTITION_COUNT = PartitionMap.MAX_PARTITION_COUNT;

  /** A committed split follows its plan in the log, so it has a higher one. */
  private static final long PENDING_FORK_SEQUENCE = 0;

  public ClusterConfig {
    partitions = List.copyOf(partitions);
    if (!currency.matches("[A-Z]{3}")) {
      throw new IllegalArgumentException(
          "currency must be three capital letters, but is '" + currency + "'");
    }
    checkRange("accounts", accountCount, 1, Limits.MAX_ACCOUNTS);
    checkRange("gateways", gatewayCount, 1, Limits.MAX_GATEWAY_ID);
    checkRange(
        "datagram_bytes", datagramBytes, Limits.MIN_DATAGRAM_BYTES, Limits.MAX_DATAGRAM_BYTES);
    checkRange(
        "partitions",
        partitions.size(),
        partitionMap.getPartitionCount(),
        partitionMap.getPartitionCount());
    checkRange(
        "supervisor_port",
        replacement.supervisorPort(),
        1,
        HostAndPort.MAX_PORT - partitions.size() * NodeId.COUNT);
  }

  /** Creates a configuration with default limits and the datagram size that suits the hosts. */
  public static ClusterConfig createDefault(
      long clusterId, long accountCount, int gatewayCount, List<PartitionConfig> partitions) {
    NetworkDefaults network = NetworkDefaults.of(partitions);
    return new ClusterConfig(
        clusterId,
        accountCount,
        gatewayCount,
        network.datagramBytes(),
        network.compression(),
        ResourceLimits.DEFAULT,
        TuningConfig.DEFAULT,
        null,
        partitions,
        ReplacementConfig.createDefault(partitions),
        /* testCluster= */ false,
        DEFAULT_CURRENCY,
        /* site= */ 0,
        PartitionMap.createUnsplit(partitions.size()));
  }

  /** Returns what identifies this site of this cluster in datagrams and in the nodes' files. */
  public long getSiteId() {
    return clusterId ^ site;
  }

  /** Returns the configuration of another site, whose nodes are {@code sitePartitions}. */
  public ClusterConfig withSite(
      long newSite, List<PartitionConfig> sitePartitions, ReplacementConfig siteReplacement) {
    return createCopy(
        copy -> {
          copy.site = newSite;
          copy.partitions = sitePartitions;
          copy.replacement = siteReplacement;
        });
  }

  /** Adds the child of {@code split}, which must be the next partition. */
  public ClusterConfig withSplit(Split split, PartitionConfig child) {
    return createCopy(
        copy -> {
          copy.partitionMap = partitionMap.withSplit(split);
          copy.partitions = Stream.concat(partitions.stream(), Stream.of(child)).toList();
        });
  }

  /**
   * Adds the child of {@code plan} before its commit, for that child's nodes and their supervisors.
   * Its boundary is provisional, so the result must not route requests.
   */
  public ClusterConfig withPendingChild(SplitPlan plan) {
    Split split =
        new Split(
            plan.parent(),
            plan.child(),
            partitionMap.getRange(plan.parent()).lastHash(),
            PENDING_FORK_SEQUENCE);
    return withSplit(split, createChildConfig(plan.findSite(getSiteId())));
  }

  /** Gives the hosts of {@code site} their names from this file. */
  public PartitionConfig createChildConfig(Site site) {
    List<InetAddress> named = getHosts().stream().map(Host::address).toList();
    return new PartitionConfig(
        site.nodeAddresses().stream()
            .map(
                address -> {
                  int index = named.indexOf(address.getAddress());
                  return index < 0
                      ? address
                      : new InetSocketAddress(named.get(index), address.getPort());
                })
            .toList());
  }

  public boolean isPendingChild(int partition) {
    return partitionMap
        .findOrigin(partition)
        .filter(split -> split.forkSequence() == PENDING_FORK_SEQUENCE)
        .isPresent();
  }

  public PartitionMap getPartitionMap() {
    return partitionMap;
  }

  public ClusterConfig withTestCluster(boolean testCluster) {
    return createCopy(copy -> copy.testCluster = testCluster);
  }

  public ClusterConfig withCounts(long accountCount, int gatewayCount) {
    return createCopy(
        copy -> {
          copy.accountCount = accountCount;
          copy.gatewayCount = gatewayCount;
        });
  }

  public ClusterConfig withDatagramBytes(int datagramBytes) {
    return createCopy(copy -> copy.datagramBytes = datagramBytes);
  }

  public ClusterConfig withCompression(boolean compression) {
    return createCopy(copy -> copy.compression = compression);
  }

  public ClusterConfig withLimits(ResourceLimits limits) {
    return createCopy(copy -> copy.limits = limits);
  }

  public ClusterConfig withEndOfDay(EndOfDaySchedule schedule) {
    return createCopy(copy -> copy.endOfDay = schedule);
  }

  public ClusterConfig withReplacementConfig(ReplacementConfig replacement) {
    return createCopy(copy -> copy.replacement = replacement);
  }

  /** Has no effect unless {@code table} is newer. Its hosts get their names from this file. */
  public ClusterConfig withSlotTable(int partition, SlotTable table) {
    if (!table.isNewerThan(getSlotTable(partition))) {
      return this;
    }
    SlotTable named =
        table.withHostNames(
            Stream.concat(
                    replacement.spares().stream(), PartitionConfig.listHosts(partitions).stream())
                .toList());
    List<PartitionConfig> updated = new ArrayList<>(partitions);
    updated.set(partition, new PartitionConfig(partitions.get(partition).nodeAddresses(), named));
    return createCopy(copy -> copy.partitions = updated);
  }

  /** Returns every machine once, spare machines included. */
  public List<Host> getHosts() {
    return Stream.concat(
            PartitionConfig.listHosts(partitions).stream(), replacement.spares().stream())
        .distinct()
        .map(address -> new Host(address, replacement.domains().findDomain(address)))
        .toList();
  }

  public int getPartitionCount() {
    return partitions.size();
  }

  public boolean isSingleMachine() {
    return PartitionConfig.listHosts(partitions).size() == 1;
  }

  /** Returns the address that a client binds: any free port, on loopback if the nodes are. */
  public InetSocketAddress getClientAddress() {
    InetAddress host = partitions.getFirst().nodeAddresses().getFirst().getAddress();
    return host.isLoopbackAddress() ? new InetSocketAddress(host, 0) : new InetSocketAddress(0);
  }

  public TransportSettings getTransportSettings(int partition) {
    PartitionConfig addresses = partitions.get(partition);
    SupervisorSearch search = SupervisorSearch.of(partitions, partition, replacement);
    return new TransportSettings(
        clusterId,
        partition,
        addresses.nodeAddresses(),
        datagramBytes,
        compression,
        addresses.slotTable(),
        search.addresses(),
        search.countPerSearch(),
        getSiteId());
  }

  public SlotTable getSlotTable(int partition) {
    return partitions.get(partition).slotTable();
  }

  public List<NodeConfig> getNodesOn(InetAddress host) {
    return getNodes().stream().filter(node -> node.isOn(host)).toList();
  }

  public NodeConfig getNode(int partition, NodeId id) {
    return new NodeConfig(
        getNodeName(partition, id),
        partition,
        id,
        partitions.get(partition).getAddress(id),
        getSlotTable(partition).getGeneration(id));
  }

  /** A split renames no node. */
  public String getNodeName(int partition, NodeId id) {
    return partition == 0 && partitionMap.getInitialCount() == 1
        ? id.toString()
        : "p" + partition + "-" + id;
  }

  /** Returns all nodes, ordered by partition and node index. */
  public List<NodeConfig> getNodes() {
    return IntStream.range(0, partitions.size())
        .boxed()
        .flatMap(partition -> NodeId.ALL.stream().map(id -> getNode(partition, id)))
        .toList();
  }

  private ClusterConfig createCopy(Consumer<MutableFields> change) {
    MutableFields copy = new MutableFields();
    change.accept(copy);
    return new ClusterConfig(
        clusterId,
        copy.accountCount,
        copy.gatewayCount,
        copy.datagramBytes,
        copy.compression,
        copy.limits,
        tuning,
        copy.endOfDay,
        copy.partitions,
        copy.replacement,
        copy.testCluster,
        currency,
        copy.site,
        copy.partitionMap);
  }

  private final class MutableFields {
    boolean testCluster = testCluster();
    long site = site();
    PartitionMap partitionMap = partitionMap();
    long accountCount = accountCount();
    int gatewayCount = gatewayCount();
    int datagramBytes = datagramBytes();
    boolean compression = compression();
    ResourceLimits limits = limits();
    List<PartitionConfig> partitions = partitions();
    ReplacementConfig replacement = replacement();
    @Nullable EndOfDaySchedule endOfDay = endOfDay();
  }
}
