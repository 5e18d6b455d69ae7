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
 */
record CoreAssignment(BitSet polling, BitSet background, BitSet overflow, Isolation isolation) {
  /** Which of the machine's polling threads have a core that no other thread uses. */
  enum Isolation {
    NONE,
    /** Those with the highest indexes share the background cores. */
    PARTIAL,
    FULL
  }

  /** The background work of this many nodes fits one core at moderate rates. */
  private static final int NODES_PER_BACKGROUND_CORE = 4;

  static CoreAssignment create(PollingSettings settings, BitSet allowed, BitSet diskProcessors) {
    BitSet overflow = DiskAffinity.removeProcessors(allowed, diskProcessors);
    int threadCount = settings.pinnedThreadCount();
    if (allowed.cardinality()
        < Math.max(threadCount, Math.min(threadCount + 1, NODES_PER_BACKGROUND_CORE))) {
      int[] processors = allowed.stream().toArray();
      return new CoreAssignment(
          createMask(List.of(processors[settings.ownCoreIndex() % processors.length])),
          overflow,
          overflow,
          Isolation.NONE);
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
    return new CoreAssignment(
        createMask(
            List.of(
                processors.get((backgroundCount + settings.ownCoreIndex()) % processors.size()))),
        createMask(processors.subList(0, backgroundCount)),
        overflow,
        backgroundCount + threadCount > processors.size() ? Isolation.PARTIAL : Isolation.FULL);
  }

  boolean hasExclusivePollingCore() {
    return isolation != Isolation.NONE && !polling.intersects(background);
  }

  private static BitSet createMask(List<Integer> processors) {
    BitSet mask = new BitSet();
    processors.forEach(mask::set);
    return mask;
  }
}
