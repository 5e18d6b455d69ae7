package dev.orderpipe.io.system.scheduling;

import static dev.orderpipe.io.system.scheduling.ThreadAffinity.CURRENT_THREAD;

import dev.orderpipe.io.Environment;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The core of a polling thread. With free cores, the thread spins, and no other thread of a node
 * uses its core. Otherwise it blocks between cycles, and workers and a spinner fill the gaps in
 * Linux's idle class. See journal/own-core.md.
 */
public final class OwnCore implements AutoCloseable {
  /** The background workers that started before the claim. */
  private final Set<Integer> workerIds = ConcurrentHashMap.newKeySet();

  private final StarvationGuard guard = new StarvationGuard();
  private final PollingSettings settings;
  private final CoreAssignment cores;
  private final boolean usesIdleClass;
  private @Nullable CoreSpinner spinner;
  private volatile boolean claimed;

  public OwnCore(PollingSettings settings) {
    this.settings = settings;
    cores =
        CoreAssignment.create(
            settings, ThreadAffinity.getInitialMask(), DiskAffinity.getDiskProcessors());
    // A worker that cannot leave the idle class would stall a saturated node for seconds.
    usesIdleClass = !settings.spinsForDisk() && StarvationGuard.canPromoteThreads();
  }

  /**
   * Pins the calling thread, and demotes the workers that can share its core. The JVM's own threads
   * keep their priority, because the polling thread can spin on their locks.
   */
  public void claimCore() {
    claimed = true;
    for (int id : ThreadIds.listIds()) {
      // The disk's spinner stays on its core.
      if (ThreadAffinity.getMask(id).intersects(cores.background())) {
        restrictThread(id, workerIds.contains(id));
      }
    }
    ThreadAffinity.setMask(CURRENT_THREAD, cores.polling());
    if (!settings.spinsForDisk()) {
      // The new thread inherits the pinning.
      spinner =
          new CoreSpinner(
              "core-spinner",
              settings.spinNs(),
              () -> ThreadScheduling.enterIdleClass(CURRENT_THREAD));
    }
  }

  /** Undoes the pinning that the calling thread may have inherited. */
  public void initializeWorker(Environment.Priority workerPriority) {
    boolean isBackground = workerPriority == Environment.Priority.BACKGROUND;
    if (isBackground && !claimed) {
      workerIds.add(ThreadIds.getCurrentId());
    }
    // Tested again, because a concurrent claim may have missed this thread.
    if (claimed) {
      restrictThread(CURRENT_THREAD, isBackground);
    }
  }

  public void preventHalt() {
    if (spinner != null) {
      spinner.extendSpinning();
    }
  }

  public void checkWorkers(long nowNs) {
    guard.checkWorkers(nowNs);
  }

  @Override
  public void close() {
    guard.close();
    if (spinner != null) {
      spinner.close();
    }
  }

  private void restrictThread(int threadId, boolean isBackground) {
    ThreadAffinity.setMask(threadId, cores.background());
    if (isBackground && usesIdleClass) {
      guard.demoteWorker(threadId);
    }
  }
}
