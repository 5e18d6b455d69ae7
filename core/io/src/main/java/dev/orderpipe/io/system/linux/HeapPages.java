package dev.orderpipe.io.system.linux;

import static dev.orderpipe.io.system.linux.MemoryPages.HUGE_PAGE_BYTES;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves ZGC's heap to huge pages, which makes random access to the risk tables 10 to 20% faster.
 * That heap is shared memory, to which Linux by default gives none, even on the JVM's request. See
 * journal/huge-pages.md.
 */
public final class HeapPages {
  private static final Logger LOG = LoggerFactory.getLogger(HeapPages.class);
  private static final String HEAP_FILE_NAME = "/memfd:java_heap";
  private static final long SLOT_OFFSET_MS = 1000;
  private static final long INTERVAL_MS = 3 * SLOT_OFFSET_MS;

  /** A thread that accesses a page waits while it is copied, and catches up in this time. */
  private static final long PAUSE_NS = TimeUnit.MILLISECONDS.toNanos(10);

  private final Set<Long> movedAddresses = new HashSet<>();
  private final LongConsumer pageMover;
  private long committedBytes;

  /** {@code pageMover} takes the address of each huge page's worth of the heap, once. */
  HeapPages(LongConsumer pageMover) {
    this.pageMover = pageMover;
  }

  /** The heaps of a group grow together, so each {@code slot} works in its own second. */
  public static void start(int slot) {
    HeapPages pages =
        new HeapPages(
            address -> {
              LockSupport.parkNanos(
                  TimeUnit.MILLISECONDS.toNanos(getDelayMs(slot, System.currentTimeMillis())));
              MemoryPages.collapsePages(address, HUGE_PAGE_BYTES);
              LockSupport.parkNanos(PAUSE_NS);
            });
    var _ =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("heap-pages").daemon().factory())
            .scheduleAtFixedRate(
                pages::movePagesIfHeapGrew,
                Math.floorMod(slot * SLOT_OFFSET_MS - System.currentTimeMillis(), INTERVAL_MS),
                INTERVAL_MS,
                TimeUnit.MILLISECONDS);
  }

  /** Returns the time until {@code slot} may move a page, which is 0 during its own second. */
  static long getDelayMs(int slot, long epochMs) {
    long phaseMs = Math.floorMod(epochMs - slot * SLOT_OFFSET_MS, INTERVAL_MS);
    return phaseMs < SLOT_OFFSET_MS ? 0 : INTERVAL_MS - phaseMs;
  }

  /** {@code mappings} are the lines of {@code /proc/self/maps}. */
  void moveNewPages(List<String> mappings) {
    for (String mapping : mappings) {
      if (mapping.contains(HEAP_FILE_NAME)) {
        String[] bounds = mapping.split("[- ]", 3);
        long end = Long.parseLong(bounds[1], 16);
        for (long address = Long.parseLong(bounds[0], 16);
            address < end;
            address += HUGE_PAGE_BYTES) {
          if (movedAddresses.add(address)) {
            pageMover.accept(address);
          }
        }
      }
    }
  }

  private void movePagesIfHeapGrew() {
    if (Runtime.getRuntime().totalMemory() > committedBytes) {
      committedBytes = Runtime.getRuntime().totalMemory();
      try {
        moveNewPages(Files.readAllLines(Path.of("/proc/self/maps"), StandardCharsets.ISO_8859_1));
      } catch (IOException e) {
        LOG.debug("The heap keeps its small pages: {}", e.toString());
      }
    }
  }
}
