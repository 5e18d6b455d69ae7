package dev.orderpipe.io.system;

import static dev.orderpipe.io.system.ThreadAffinity.CURRENT_THREAD;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pins the threads of this process to the cores of a {@link CoreLayout}. Linux cannot balance
 * spinning threads, because all their cores look busy, and a background thread that gets such a
 * core keeps it for milliseconds. See journal/core-pinning.md.
 *
 * <p>While the background cores are saturated, as in a start or a recovery, no thread is pinned.
 * All nodes of the machine read the same counters, so they switch within one interval.
 */
final class CorePinner implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CorePinner.class);
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);
  private static final long MIN_IDLE_MS = 100;

  /**
   * The polling thread waits for the first in every safepoint. Compilers would starve the workers.
   */
  private static final Set<String> EXEMPT_THREAD_NAMES =
      Set.of("VM Thread", "C1 CompilerThre", "C2 CompilerThre");

  private final Set<Integer> exemptThreadIds = new HashSet<>();
  private final int pollingThreadId = ProcessThreads.getCurrentThreadId();
  private final CoreLayout pinned;
  private final CoreLayout unpinned;
  private final AtomicLong pinnedGauge;
  private final Thread thread;
  private volatile CoreLayout layout;

  /** Must be called on the polling thread. */
  static CorePinner start(int sharedCoreIndex, AtomicLong pinnedGauge) {
    CoreLayout pinned =
        CoreLayout.createPinned(
            ThreadAffinity.getMask(CURRENT_THREAD),
            DiskAffinity.getDiskProcessors(),
            sharedCoreIndex);
    return new CorePinner(pinned, Path.of("/proc/stat"), pinnedGauge);
  }

  CorePinner(CoreLayout pinned, Path statFile, AtomicLong pinnedGauge) {
    this.pinned = pinned;
    this.pinnedGauge = pinnedGauge;
    BitSet allowed = ThreadAffinity.getMask(CURRENT_THREAD);
    unpinned = new CoreLayout(allowed, DiskAffinity.removeDiskProcessors(allowed));
    layout = unpinned;
    // A new thread would inherit the polling thread's core.
    Threads.setInitializer(() -> ThreadAffinity.setMask(CURRENT_THREAD, layout.backgroundMask()));
    thread = Threads.startDaemon("core-pinner", () -> runLoop(statFile));
  }

  /** Leaves the calling thread unpinned, because requests wait for it. */
  synchronized void exemptCurrentThread() {
    exemptThreadIds.add(ProcessThreads.getCurrentThreadId());
    ThreadAffinity.setMask(CURRENT_THREAD, unpinned.backgroundMask());
    exemptThreadIds.retainAll(ProcessThreads.listThreadIds());
  }

  @Override
  public void close() {
    thread.interrupt();
    Threads.join(thread);
    Threads.setInitializer(() -> {});
  }

  private void runLoop(Path statFile) {
    exemptCurrentThread();
    try {
      IdleTimeMeter meter = new IdleTimeMeter(statFile, pinned.backgroundMask());
      while (true) {
        Thread.sleep(SAMPLE_INTERVAL);
        applyLayout(meter.measureIdleMs() >= MIN_IDLE_MS ? pinned : unpinned);
      }
    } catch (IOException e) {
      LOG.warn("Threads are not pinned, because {} is unreadable: {}", statFile, e.toString());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    applyLayout(unpinned);
  }

  private synchronized void applyLayout(CoreLayout newLayout) {
    if (newLayout.equals(layout)) {
      return;
    }
    layout = newLayout;
    pinnedGauge.set(newLayout.equals(pinned) ? 1 : 0);
    for (int id : ProcessThreads.listThreadIds()) {
      if (id == pollingThreadId) {
        ThreadAffinity.setMask(id, newLayout.pollingMask());
      } else if (!exemptThreadIds.contains(id)
          && !EXEMPT_THREAD_NAMES.contains(ProcessThreads.readName(id))) {
        ThreadAffinity.setMask(id, newLayout.backgroundMask());
      }
    }
  }
}
