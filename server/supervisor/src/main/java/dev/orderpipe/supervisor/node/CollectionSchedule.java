package dev.orderpipe.supervisor.node;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.TuningConfig.ProfileName;
import dev.orderpipe.tuning.TuningProfile;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Starts a node's garbage collections. By itself ZGC lets gigabytes accumulate, and with a timer
 * all nodes collect at once. Here the nodes of a partition alternate by the wall clock, so the
 * other two of a group hide the one that collects. A collection still slows the next call of every
 * compiled method, so a node that keeps its heap anyway skips time slices. See
 * journal/heap-commits.md.
 */
final class CollectionSchedule {
  private static final long TIME_SLICE_MS = 5000;
  private static final long SLOT_OFFSET_MS = 1000;

  /** With a quarter of the live heap, the growth at which a replica collects early. */
  private static final long MAX_GROWTH_BYTES = 192 << 20;

  /** The growth below which a replica that keeps its heap does not collect. */
  private static final long REPLICA_MIN_GROWTH_BYTES = 128 << 20;

  /** A sequencer's memory budget has no room for more garbage, or for a reserve. */
  private static final long SEQUENCER_MAX_GROWTH_BYTES = 48 << 20;

  /** A sequencer that reads its log makes that much garbage in under a second. */
  private static final long SEQUENCER_CHECK_INTERVAL_MS = 300;

  /** With this much per node, the memory outside the budgets covers reserves and deferrals. */
  private static final long MIN_AMPLE_MEMORY_BYTES = 1792L << 20;

  /** Less growth includes no new page for arrays above 256 KB, so none of those will move. */
  private static final long MIN_GROWTH_FOR_RESERVE_BYTES = 16 << 20;

  private final NodeId node;
  private final LongSupplier collector;
  private final Runnable reserveCommitter;
  private final long minGrowthBytes;
  private long liveBytes;
  private long previousTimeSlice;

  /** {@code collector} collects garbage, and returns the bytes that remain in use. */
  CollectionSchedule(
      NodeId node, Runnable reserveCommitter, LongSupplier collector, long minGrowthBytes) {
    this.minGrowthBytes = minGrowthBytes;
    this.reserveCommitter = reserveCommitter;
    this.node = node;
    this.collector = collector;
  }

  /**
   * Checks the heap at least once per time slice. The heaps of a group grow together, so its
   * replicas check at different times, which separates their early collections. {@code ringBytes}
   * does not count as growth, because the memory budget covers it and none of it is garbage.
   */
  static void start(
      NodeId node, TuningProfile profile, long memoryBytesPerNode, LongSupplier ringBytes) {
    boolean hasSpareMemory = memoryBytesPerNode >= MIN_AMPLE_MEMORY_BYTES;
    boolean defers = hasSpareMemory && profile.name() == ProfileName.DEDICATED;
    boolean isSequencer = node.role() == Role.SEQUENCER;
    long minGrowthBytes = isSequencer ? SEQUENCER_MAX_GROWTH_BYTES : REPLICA_MIN_GROWTH_BYTES;
    CollectionSchedule schedule =
        new CollectionSchedule(
            node,
            hasSpareMemory && !isSequencer ? RelocationReserve::commitReserve : () -> {},
            () -> collectGarbage() - ringBytes.getAsLong(),
            defers ? minGrowthBytes : 0);
    long offsetMs = (node.replicaIndex() + 1) * SLOT_OFFSET_MS;
    long intervalMs = isSequencer ? SEQUENCER_CHECK_INTERVAL_MS : TIME_SLICE_MS;
    long delayMs = Math.floorMod(offsetMs - System.currentTimeMillis(), intervalMs);
    var _ =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("collection-schedule").daemon().factory())
            .scheduleAtFixedRate(
                () ->
                    schedule.collectIfDue(
                        System.currentTimeMillis(), getUsedBytes() - ringBytes.getAsLong()),
                delayMs,
                intervalMs,
                TimeUnit.MILLISECONDS);
  }

  /** The used size counts whole pages of up to 32 MiB, so it does not show a smaller growth. */
  void collectIfDue(long epochMs, long usedBytes) {
    long timeSlice = epochMs / TIME_SLICE_MS;
    // After a pause of the process, the executor makes all missed calls in one time slice.
    boolean isOwnTimeSlice =
        timeSlice != previousTimeSlice && timeSlice % NodeId.COUNT == node.index();
    previousTimeSlice = timeSlice;
    long growthBytes = Math.max(0, usedBytes - liveBytes);
    long maxGrowthBytes =
        node.role() == Role.SEQUENCER
            ? SEQUENCER_MAX_GROWTH_BYTES
            : MAX_GROWTH_BYTES + liveBytes / 4;
    if (growthBytes >= minGrowthBytes && (isOwnTimeSlice || growthBytes >= maxGrowthBytes)) {
      if (growthBytes >= MIN_GROWTH_FOR_RESERVE_BYTES) {
        reserveCommitter.run();
      }
      liveBytes = collector.getAsLong();
    }
  }

  private static long collectGarbage() {
    System.gc();
    return getUsedBytes();
  }

  private static long getUsedBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
