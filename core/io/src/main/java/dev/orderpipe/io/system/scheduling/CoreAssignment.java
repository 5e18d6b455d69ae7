package dev.orderpipe.io.system.scheduling;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/**
 * The processors of one node's threads. All nodes of a machine compute the same division.
 *
 * @param polling the one processor of this node's polling thread
 * @param background those of its other threads
 * @param overflow those of a thread that starves on {@code background}
 * @param isIsolated whether {@code background} excludes the processors of all polling threads
 * @param isExclusive whether no other thread uses {@code polling}
 */
record CoreAssignment(
    BitSet polling, BitSet background, BitSet overflow, boolean isIsolated, boolean isExclusive) {
  /** The background work of this many nodes fits one core at moderate rates. */
  private static final int NODES_PER_BACKGROUND_CORE = 4;

  /**
   * Gives each node of a 4-core server its own core, which it shares with background threads. That
   * raises the highest rate from 1,300,000 to 1,700,000 requests/s, but nearly doubles the worst
   * second's p99 at 400,000/s. Set it for rates above 1,000,000/s; see journal/own-core.md.
   */
  static final String AVOID_PAIRS_PROPERTY = "orderpipe.avoidsCorePairs";

  static CoreAssignment create(PollingSettings settings, BitSet allowed, BitSet diskProcessors) {
    BitSet overflow = DiskAffinity.removeProcessors(allowed, diskProcessors);
    int threadCount = settings.pinnedThreadCount();
    boolean allowsPairs =
        threadCount >= NODES_PER_BACKGROUND_CORE && !Boolean.getBoolean(AVOID_PAIRS_PROPERTY);
    if (allowed.cardinality() < (allowsPairs ? threadCount : threadCount + 1)) {
      int[] processors = allowed.stream().toArray();
      return new CoreAssignment(
          createMask(List.of(processors[settings.ownCoreIndex() % processors.length])),
          overflow,
          overflow,
          /* isIsolated= */ false,
          /* isExclusive= */ false);
    }

    // Polling threads take the last processors, because some kernels pack other programs' threads
    // onto the first. They also take the disk's, unless that has a spinner of its own.
    boolean avoidsDisk = settings.spinsForDisk() && threadCount < overflow.cardinality();
    List<Integer> processors =
        (avoidsDisk ? overflow : allowed)
            .stream().boxed().sorted(Comparator.comparing(diskProcessors::get)).toList();
    int backgroundCount =
        Math.max(
            processors.size() - threadCount, Math.max(1, threadCount / NODES_PER_BACKGROUND_CORE));
    // If that leaves too few processors, the threads with the lowest indexes form pairs.
    int pairCount = backgroundCount + threadCount - processors.size();
    int index = settings.ownCoreIndex();
    int pollingIndex = Math.max(index / 2, index - pairCount);
    return new CoreAssignment(
        createMask(List.of(processors.get(backgroundCount + pollingIndex))),
        createMask(processors.subList(0, backgroundCount)),
        overflow,
        /* isIsolated= */ true,
        /* isExclusive= */ index >= 2 * pairCount);
  }

  private static BitSet createMask(List<Integer> processors) {
    BitSet mask = new BitSet();
    processors.forEach(mask::set);
    return mask;
  }
}
