package dev.orderpipe.node.memory;

import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.stages.risk.RiskStateMachine;
import dev.orderpipe.tuning.HostMemory;
import java.net.InetAddress;
import java.util.Optional;
import java.util.Set;

/**
 * Divides a machine's memory among its nodes, so that all their structures can be full at once.
 * Each first gets its minimum. The rings and windows get at most half of the surplus, the request
 * indexes at most half of the rest, and the risk stage's tables the remainder.
 * docs/reference/limits.md has examples.
 */
public final class MemoryBudget {
  /** The window buffers the stream while a replica loads a snapshot. Only a backlog uses memory. */
  public static final int WINDOW_TO_RING_RATIO = 4;

  private static final long MIB = 1 << 20;

  /** A JVM, with the buffers that every node has. */
  private static final long PROCESS_BYTES = 128 * MIB;

  /** A process's garbage and partly used heap pages, or the whole supervisor. */
  private static final long PROCESS_HEADROOM_BYTES = 64 * MIB;

  /** A sequencer's further buffers: those of its audit record and of transfers. */
  private static final long SEQUENCER_HEADROOM_BYTES = 64 * MIB;

  /** The part of {@link #PROCESS_BYTES} that is on the heap. */
  private static final long BASE_HEAP_BYTES = 48 * MIB;

  /** A sequencer's log caches, or a reply replica's pages behind a slow disk. */
  private static final long CACHE_HEAP_BYTES = 40 * MIB;

  /** A gateway's queued requests, or its recent replies. */
  private static final long SESSION_HEAP_BYTES = MIB;

  /** The recent entries and filters of one table of the request index, once that is large. */
  static final long INDEX_TABLE_BYTES = 168 * MIB;

  /** The tables of two dates, and the buckets of the next one. */
  static final long DATED_INDEX_BYTES = 2 * INDEX_TABLE_BYTES + 16 * MIB;

  /** The permanent index while it has not filled its first run. */
  private static final long SMALL_PERMANENT_INDEX_BYTES = 56 * MIB;

  /** With their reserve, so many undated IDs fit {@link #SMALL_PERMANENT_INDEX_BYTES}. */
  private static final long SMALL_UNDATED_ID_CAPACITY = 980_000;

  private static final long MIN_LOCATOR_BYTES = 32 * MIB;

  /** The least that a request index gets for its permanent table and all its locators. */
  private static final long MIN_INDEX_SHARE_BYTES = SMALL_PERMANENT_INDEX_BYTES + MIN_LOCATOR_BYTES;

  /** A locator of 2.75 bytes, and a sixteenth more for the reserve of cancels and fills. */
  private static final long BYTES_PER_UNDATED_ID = 3;

  private static final int MAX_RING_GROWTH_FACTOR = 8;
  private static final long MIN_RING_BYTES = 16 * MIB;

  /** The least that a risk replica's tables get. */
  private static final long MIN_SHARE_BYTES = 64 * MIB;

  /** The {@link #getOpenOrderCapacity} below which a risk replica refuses to start. */
  public static final long MIN_OPEN_ORDER_CAPACITY =
      MIN_SHARE_BYTES / RiskStateMachine.MAX_BYTES_PER_OPEN_ORDER;

  /** The rest is for the kernel and the page cache. */
  private static final int USABLE_MACHINE_PERCENT = 90;

  /** The rest is for garbage and fragmentation. */
  private static final int USABLE_HEAP_PERCENT = 85;

  /**
   * Lets a machine of the members' size take another mix of nodes. The difference comes out of the
   * shares of the smaller tables, which are rarely all full.
   */
  private static final int MIN_SPARE_CAPACITY_PERCENT = 75;

  private final HostMemory memory;
  private final ClusterConfig cluster;
  private final NodeCounts current;

  /** Determines the rings, which a running node cannot shrink when its machine takes a slot. */
  private final NodeCounts planned;

  /** Covers the nodes on {@code host} and {@code addedNodeNames}. */
  public MemoryBudget(
      HostMemory memory, ClusterConfig cluster, InetAddress host, Set<String> addedNodeNames) {
    this.memory = memory;
    this.cluster = cluster;
    current = NodeCounts.countCurrentNodes(cluster, host, addedNodeNames);
    planned = NodeCounts.countPlannedNodes(cluster, host);
  }

  /** Returns what the nodes need, if the machine or the heap is too small for their minimums. */
  public Optional<String> findShortage() {
    // Earlier releases started without the headroom, and their machines must still start.
    if (getMachineSurplusBytes(getReservedBytes() - computeHeadroomBytes(current)) < 0) {
      return findMissingHeadroom();
    }
    if (getHeapSurplusBytes(getMinHeapBytes()) < 0) {
      return Optional.of(
          "each node needs a Java heap of %d MiB, but has %d MiB; raise -Xmx in ORDERPIPE_NODE_OPTIONS"
              .formatted(
                  computeTotalMib(getMinHeapBytes(), USABLE_HEAP_PERCENT),
                  memory.maxHeapBytes() / MIB));
    }
    return Optional.empty();
  }

  /** Returns what the nodes need, if their peaks together can exceed the machine's memory. */
  public Optional<String> findMissingHeadroom() {
    if (getMachineSurplusBytes(getReservedBytes()) >= 0) {
      return Optional.empty();
    }
    return Optional.of(
        "the %d nodes of this machine need %d MiB of memory, but it has %d MiB"
            .formatted(
                current.nodes(),
                computeTotalMib(getReservedBytes(), USABLE_MACHINE_PERCENT),
                memory.machineBytes() / MIB));
  }

  /** Returns the most gateways with which a node of this heap starts. */
  public long getMaxGatewayCount() {
    return getHeapSurplusBytes(computeFixedHeapBytes(MIN_RING_BYTES) + CACHE_HEAP_BYTES)
        / SESSION_HEAP_BYTES;
  }

  /** Returns the capacity of each replica's ring. */
  public long getRingBytes() {
    long surplusBytesPerRing =
        Math.min(
            getMachineSurplusBytes(computeMinBytes(planned, MIN_RING_BYTES)) / countRings(planned),
            getHeapSurplusBytes(getMinHeapBytes()) / (1 + WINDOW_TO_RING_RATIO));

    return Math.clamp(
        MIN_RING_BYTES + surplusBytesPerRing / 2, MIN_RING_BYTES, cluster.limits().ringMib() * MIB);
  }

  /**
   * Returns the capacity up to which the rings of sequencers and order replicas grow with the rate.
   * At 4,000,000 requests/s one of the usual size holds under a second, in which a newly started
   * replica cannot repair its gaps. So a large machine adds to it.
   */
  public long getMaxRingBytes() {
    long ringBytes = getRingBytes();
    long surplusBytes = getMachineSurplusBytes(computeMinBytes(planned, ringBytes));
    long extendedBytes =
        Math.min(
            memory.maxHeapBytes() / 8,
            ringBytes
                + surplusBytes / 32 / Math.max(1, planned.sequencers() + planned.orderReplicas()));

    return Math.clamp(extendedBytes, ringBytes, MAX_RING_GROWTH_FACTOR * ringBytes);
  }

  /** Returns the memory cap of the locators of each order replica's index. */
  public long getIndexMemoryBytes() {
    return Math.min(
        Math.max(getIndexShareBytes() - INDEX_TABLE_BYTES, MIN_LOCATOR_BYTES),
        cluster.limits().indexMemoryMib() * MIB);
  }

  /** Returns how many undated IDs the permanent index can take, beside their reserve. */
  public long getUndatedIdCapacity() {
    boolean fitsLargeTable = getIndexShareBytes() - getIndexMemoryBytes() >= INDEX_TABLE_BYTES;
    return Math.min(
        getIndexMemoryBytes() / BYTES_PER_UNDATED_ID,
        fitsLargeTable ? Long.MAX_VALUE : SMALL_UNDATED_ID_CAPACITY);
  }

  private long getIndexShareBytes() {
    long totalBytes = current.riskReplicas() == 0 ? getFreeBytes() : getFreeBytes() / 2;
    return Math.min(
        MIN_INDEX_SHARE_BYTES + totalBytes / Math.max(1, current.orderReplicas()),
        cluster.limits().indexMemoryMib() * MIB + INDEX_TABLE_BYTES);
  }

  /** Returns how many open orders each risk replica can hold if it holds no account. */
  public long getOpenOrderCapacity() {
    long totalBytes =
        getFreeBytes() - current.orderReplicas() * (getIndexShareBytes() - MIN_INDEX_SHARE_BYTES);
    long shareBytes = MIN_SHARE_BYTES + totalBytes / Math.max(1, current.riskReplicas());

    return shareBytes / RiskStateMachine.MAX_BYTES_PER_OPEN_ORDER;
  }

  /** Returns whether all nodes fit, with {@code openOrderCapacity} in each risk replica. */
  public boolean canRunNodes(long openOrderCapacity) {
    return findShortage().isEmpty()
        && (current.riskReplicas() == 0
            || getOpenOrderCapacity() >= openOrderCapacity / 100 * MIN_SPARE_CAPACITY_PERCENT);
  }

  @Override
  public String toString() {
    return "rings of %d MiB, %d MiB per request index and %d open orders per risk replica"
        .formatted(getRingBytes() / MIB, getIndexMemoryBytes() / MIB, getOpenOrderCapacity());
  }

  private long getFreeBytes() {
    return Math.max(0, getMachineSurplusBytes(getReservedBytes()));
  }

  private long getReservedBytes() {
    return computeMinBytes(current, getRingBytes())
        + (current.sequencers() + current.orderReplicas()) * (getMaxRingBytes() - getRingBytes());
  }

  /** All roles get the same heap, so this is the greatest need of any. */
  private long getMinHeapBytes() {
    return computeFixedHeapBytes(MIN_RING_BYTES)
        + CACHE_HEAP_BYTES
        + cluster.gatewayCount() * SESSION_HEAP_BYTES;
  }

  private long getMachineSurplusBytes(long usedBytes) {
    return memory.machineBytes() * USABLE_MACHINE_PERCENT / 100 - usedBytes;
  }

  private long getHeapSurplusBytes(long usedBytes) {
    return memory.maxHeapBytes() * USABLE_HEAP_PERCENT / 100 - usedBytes;
  }

  private static long computeFixedHeapBytes(long ringBytes) {
    return BASE_HEAP_BYTES + (1 + WINDOW_TO_RING_RATIO) * ringBytes;
  }

  private static long computeMinBytes(NodeCounts counts, long ringBytes) {
    return counts.nodes() * PROCESS_BYTES
        + computeHeadroomBytes(counts)
        + countRings(counts) * ringBytes
        + counts.orderReplicas() * (DATED_INDEX_BYTES + MIN_INDEX_SHARE_BYTES)
        + counts.riskReplicas() * MIN_SHARE_BYTES;
  }

  private static long computeHeadroomBytes(NodeCounts counts) {
    return (counts.nodes() + 1L) * PROCESS_HEADROOM_BYTES
        + counts.sequencers() * SEQUENCER_HEADROOM_BYTES;
  }

  /** Includes the windows. Only a replica that lags its peers fills one, so a group counts once. */
  private static long countRings(NodeCounts counts) {
    return counts.nodes() + counts.stageGroups() * WINDOW_TO_RING_RATIO;
  }

  private static long computeTotalMib(long usableBytes, int usablePercent) {
    return Math.ceilDiv(usableBytes * 100, usablePercent * MIB);
  }
}
