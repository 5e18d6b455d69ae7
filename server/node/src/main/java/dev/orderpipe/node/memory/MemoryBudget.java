package dev.orderpipe.node.memory;

import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.protocol.config.ResourceLimits;
import dev.orderpipe.stages.risk.RiskStateMachine;
import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Divides a machine's memory among its nodes. What their fixed needs leave goes to the two
 * structures that grow with the traffic: at most half to the request indexes, and the rest to the
 * risk stage's tables. docs/storage.md has examples.
 */
public final class MemoryBudget {
  /** The window buffers the stream while a replica loads a snapshot. Only a backlog uses memory. */
  public static final int WINDOW_TO_RING_RATIO = 4;

  private static final long MIB = 1 << 20;

  /** A JVM, with the buffers that every node has. */
  private static final long PROCESS_BYTES = 128 * MIB;

  /** The part of {@link #PROCESS_BYTES} that is on the heap. */
  private static final long BASE_HEAP_BYTES = 48 * MIB;

  /** An order replica's recent entries of two days, and their filters. */
  private static final long FIXED_INDEX_BYTES = 292 * MIB;

  /** A machine on which full rings would leave nothing can still serve light traffic. */
  private static final long MIN_SHARE_BYTES = 64 * MIB;

  private static final int MIN_HEAP_SHARE_PERCENT = 30;

  /** The rest is for the kernel and the page cache. */
  private static final int USABLE_MACHINE_PERCENT = 90;

  /** The rest is for garbage and fragmentation. */
  private static final int USABLE_HEAP_PERCENT = 85;

  /**
   * Lets a machine of the members' size take another mix of nodes. The difference comes out of the
   * room for snapshots, which is over a third of a row's bytes.
   */
  private static final int MIN_SPARE_CAPACITY_PERCENT = 75;

  private final HostMemory memory;
  private final ResourceLimits limits;
  private final List<NodeConfig> nodes;

  /**
   * Covers the nodes on {@code host} and {@code addedNodeNames}. Loopback hosts are one machine.
   */
  public MemoryBudget(
      HostMemory memory, ClusterConfig cluster, InetAddress host, Set<String> addedNodeNames) {
    this.memory = memory;
    limits = cluster.limits();
    nodes =
        cluster.getNodes().stream()
            .filter(node -> isOnMachine(node, host) || addedNodeNames.contains(node.name()))
            .toList();
  }

  /** Returns the memory cap of each order replica's index. */
  public long getIndexMemoryBytes() {
    long totalBytes = countNodes(Role.RISK) == 0 ? getFreeBytes() : getFreeBytes() / 2;
    long shareBytes = totalBytes / Math.max(1, countNodes(Role.ORDER));
    return Math.clamp(shareBytes, MIN_SHARE_BYTES, limits.indexMemoryMib() * MIB);
  }

  /**
   * Returns the capacity of each sequencer's ring. At peak load one of the usual size holds about 2
   * s, in which a newly started order replica cannot repair its gaps. So a large machine adds to
   * it, from the memory of the page cache.
   */
  public long getSequencerRingBytes() {
    long spareBytes =
        Math.min(
            memory.maxHeapBytes() / 8 - getRingBytes(),
            getFreeBytes() / 16 / Math.max(1, countNodes(Role.SEQUENCER)));
    return getRingBytes() + Math.clamp(spareBytes, 0, 2 * getRingBytes());
  }

  /** Returns how many open orders each risk replica can hold if it holds no account. */
  public long getOpenOrderCapacity() {
    long tableBytes = getFreeBytes() - countNodes(Role.ORDER) * getIndexMemoryBytes();
    long shareBytes = Math.max(MIN_SHARE_BYTES, tableBytes / Math.max(1, countNodes(Role.RISK)));
    return Math.min(shareBytes, getTableHeapBytes()) / RiskStateMachine.MAX_BYTES_PER_OPEN_ORDER;
  }

  /** Returns whether all nodes fit, with {@code openOrderCapacity} in each risk replica. */
  public boolean canRunNodes(long openOrderCapacity) {
    return getIdleBytes() <= memory.machineBytes()
        && (countNodes(Role.RISK) == 0
            || getOpenOrderCapacity() >= openOrderCapacity / 100 * MIN_SPARE_CAPACITY_PERCENT);
  }

  private long getTableHeapBytes() {
    long percentBytes = memory.maxHeapBytes() / 100;
    long otherBytes = BASE_HEAP_BYTES + getRingBytes() + getWindowBytes();
    return Math.max(
        percentBytes * MIN_HEAP_SHARE_PERCENT, percentBytes * USABLE_HEAP_PERCENT - otherBytes);
  }

  /** Only a replica that lags its two peers fills its window, so each group counts once. */
  private long getFreeBytes() {
    long windowCount =
        nodes.stream()
            .filter(node -> node.id().role() != Role.SEQUENCER)
            .map(node -> Map.entry(node.partition(), node.id().role()))
            .distinct()
            .count();
    return memory.machineBytes() / 100 * USABLE_MACHINE_PERCENT
        - getIdleBytes()
        - nodes.size() * getRingBytes()
        - windowCount * getWindowBytes();
  }

  private long getIdleBytes() {
    return nodes.size() * PROCESS_BYTES + countNodes(Role.ORDER) * FIXED_INDEX_BYTES;
  }

  private long getRingBytes() {
    return limits.ringMib() * MIB;
  }

  private long getWindowBytes() {
    return WINDOW_TO_RING_RATIO * getRingBytes();
  }

  private long countNodes(Role role) {
    return nodes.stream().filter(node -> node.id().role() == role).count();
  }

  private static boolean isOnMachine(NodeConfig node, InetAddress host) {
    return node.isOn(host)
        || (host.isLoopbackAddress() && node.address().getAddress().isLoopbackAddress());
  }
}
