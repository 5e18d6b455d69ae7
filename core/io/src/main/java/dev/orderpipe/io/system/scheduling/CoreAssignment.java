package dev.orderpipe.io.system.scheduling;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/**
 * The processors of one node's threads. All nodes of a machine compute the same division.
 *
 * @param polling the one processor of this node's polling thread
 * @param pollingOverflow those of that thread while it is promoted; empty if it never is
 * @param background those of its other threads
 * @param overflow those of a thread that starves on {@code background}
 * @param isIsolated whether {@code background} excludes the processors of all polling threads
 * @param isExclusive whether no other thread uses {@code polling}
 * @param hasPairs whether any two polling threads share a processor to free {@code background}
 */
record CoreAssignment(
    BitSet polling,
    BitSet pollingOverflow,
    BitSet background,
    BitSet overflow,
    boolean isIsolated,
    boolean isExclusive,
    boolean hasPairs) {
  /** The background work of this many nodes fits one core at moderate rates. */
  private static final int NODES_PER_BACKGROUND_CORE = 4;

  static CoreAssignment create(PollingSettings settings, BitSet allowed, BitSet diskProcessors) {
    BitSet overflow = DiskAffinity.removeProcessors(allowed, diskProcessors);
    int threadCount = settings.pinnedThreadCount();
    boolean allowsPairs = threadCount >= NODES_PER_BACKGROUND_CORE;
    if (allowed.cardinality() < (allowsPairs ? threadCount : threadCount + 1)) {
      int[] processors = allowed.stream().toArray();
      return new CoreAssignment(
          createMask(List.of(processors[settings.ownCoreIndex() % processors.length])),
          /* pollingOverflow= */ new BitSet(),
          overflow,
          overflow,
          /* isIsolated= */ false,
          /* isExclusive= */ false,
          /* hasPairs= */ false);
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
    // On a saturated machine, the first thread of each pair, which is the busiest, keeps the pair's
    // processor to itself. All other threads share the rest.
    BitSet pairProcessors =
        createMask(processors.subList(backgroundCount, backgroundCount + pairCount));
    BitSet pollingOverflow = new BitSet();
    boolean isExclusive = index >= 2 * pairCount;
    if (pairCount > 0 && (isExclusive || index % 2 == 1)) {
      pollingOverflow.or(allowed);
      pollingOverflow.andNot(pairProcessors);
    }
    overflow.andNot(pairProcessors);
    return new CoreAssignment(
        createMask(List.of(processors.get(backgroundCount + pollingIndex))),
        pollingOverflow,
        createMask(processors.subList(0, backgroundCount)),
        overflow,
        /* isIsolated= */ true,
        isExclusive,
        /* hasPairs= */ pairCount > 0);
  }

  private static BitSet createMask(List<Integer> processors) {
    BitSet mask = new BitSet();
    processors.forEach(mask::set);
    return mask;
  }
}
