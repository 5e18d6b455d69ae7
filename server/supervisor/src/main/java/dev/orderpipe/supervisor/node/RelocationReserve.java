package dev.orderpipe.supervisor.node;

import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.util.Arrays;

/**
 * Makes ZGC commit the memory that its next collection moves objects into. A thread that moves an
 * array above 256 KB would otherwise commit a page of 32 MiB itself, which has stopped a polling
 * thread for 390 ms. See journal/heap-commits.md.
 */
final class RelocationReserve {
  /** One such page for the collector's thread, and one for all other threads. */
  private static final long MAX_RESERVE_BYTES = 64 << 20;

  /** In a small heap, such a page has 1/32 of the maximum size. */
  private static final int HEAP_TO_RESERVE_RATIO = 16;

  /** These take pages of 2 MiB, so that another thread's commit waits for only one of them. */
  private static final int ARRAY_BYTES = 64 << 10;

  private RelocationReserve() {}

  /** Allocates garbage, whose pages the collector frees before it moves anything. */
  static void commitReserve() {
    if (ManagementFactory.getGarbageCollectorMXBeans().getFirst().getName().startsWith("ZGC")) {
      long reserveBytes =
          Math.min(MAX_RESERVE_BYTES, Runtime.getRuntime().maxMemory() / HEAP_TO_RESERVE_RATIO);
      byte[][] arrays = new byte[(int) (reserveBytes / ARRAY_BYTES)][];
      try {
        Arrays.setAll(arrays, _ -> new byte[ARRAY_BYTES]);
      } finally {
        Reference.reachabilityFence(arrays);
      }
    }
  }
}
