package dev.orderpipe.io.system.scheduling;

import java.util.BitSet;

/** The processors of one node's threads. All nodes of a machine compute the same division. */
record CoreAssignment(BitSet polling, BitSet background) {
  static CoreAssignment create(PollingSettings settings, BitSet allowed, BitSet diskProcessors) {
    BitSet background = DiskAffinity.removeProcessors(allowed, diskProcessors);
    BitSet polling = new BitSet();
    int threadCount = settings.pinnedThreadCount();
    if (settings.spinsForDisk() && threadCount < background.cardinality()) {
      // The last ones, because some kernels pack other programs' threads onto the first.
      int[] reserved =
          background.stream().skip(background.cardinality() - (long) threadCount).toArray();
      polling.set(reserved[settings.ownCoreIndex()]);
      background.clear(reserved[0], background.length());
    } else {
      int[] processors = allowed.stream().toArray();
      polling.set(processors[settings.ownCoreIndex() % processors.length]);
    }
    return new CoreAssignment(polling, background);
  }
}
