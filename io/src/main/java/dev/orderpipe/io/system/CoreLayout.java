package dev.orderpipe.io.system;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/** The affinity masks of one node's threads. */
record CoreLayout(BitSet pollingMask, BitSet backgroundMask) {
  /** The number of cores that the polling threads of a pipeline share, two on each. */
  private static final int SHARED_CORE_COUNT = 6;

  /** Core 0 is left to a local client, and core 1 runs background threads. */
  private static final int FIRST_SHARED_CORE = 2;

  static final int MIN_CORE_COUNT = FIRST_SHARED_CORE + SHARED_CORE_COUNT;

  /**
   * Divides {@code allowed}, which has at least {@link #MIN_CORE_COUNT} cores, alike in every node.
   * A disk's core is used only if no other is left, and then for the last {@code sharedCoreIndex}.
   */
  static CoreLayout createPinned(BitSet allowed, BitSet diskCores, int sharedCoreIndex) {
    List<Integer> cores =
        allowed.stream().boxed().sorted(Comparator.comparing(diskCores::get)).toList();
    BitSet pollingMask = new BitSet();
    pollingMask.set(cores.get(FIRST_SHARED_CORE + sharedCoreIndex));
    BitSet backgroundMask = new BitSet();
    cores.subList(MIN_CORE_COUNT, cores.size()).forEach(backgroundMask::set);
    backgroundMask.andNot(diskCores);
    backgroundMask.set(cores.get(FIRST_SHARED_CORE - 1));
    return new CoreLayout(pollingMask, backgroundMask);
  }
}
