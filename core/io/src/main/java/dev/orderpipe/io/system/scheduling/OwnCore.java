package dev.orderpipe.io.system.scheduling;

import static dev.orderpipe.io.system.scheduling.ThreadAffinity.CURRENT_THREAD;

import dev.orderpipe.io.Environment.Priority;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The core of a polling thread. Linux lets a thread that has got a core keep it until the next
 * timer tick, up to 4 ms later, whatever its priority. So where the machine has a core per node,
 * all other threads are <em>isolated</em> from the polling threads' cores, and those spin. On a
 * smaller machine they block between cycles, and workers and a spinner fill the gaps in Linux's
 * idle class. See journal/own-core.md.
 */
public final class OwnCore implements AutoCloseable {
  /** Below the workers, but high enough to release the JVM's locks soon. */
  private static final int COMPILER_NICE_VALUE = 5;

  /** The share of time for which a worker may wait for a core before it is promoted. */
  private static final double MAX_ISOLATED_WAIT_SHARE = 0.35;

  private static final double MAX_IDLE_CLASS_WAIT_SHARE = 0.8;

  /** The workers that started before the claim, by thread ID. */
  private final Map<Integer, Priority> workerPriorities = new ConcurrentHashMap<>();

  private final PollingSettings settings;
  private final BooleanSupplier allowsSpinning;
  private final CoreAssignment cores;
  private final boolean usesIdleClass;
  private final StarvationGuard guard;
  private @Nullable CoreSpinner spinner;
  private volatile boolean claimed;

  public OwnCore(PollingSettings settings, BooleanSupplier allowsSpinning) {
    this.settings = settings;
    this.allowsSpinning = allowsSpinning;
    cores =
        CoreAssignment.create(
            settings, ThreadAffinity.getInitialMask(), DiskAffinity.getDiskProcessors());
    // A worker that cannot leave the idle class would stall a saturated node for seconds.
    usesIdleClass = !cores.isIsolated() && ThreadScheduling.canRaisePriority();
    guard =
        new StarvationGuard(
            usesIdleClass ? MAX_IDLE_CLASS_WAIT_SHARE : MAX_ISOLATED_WAIT_SHARE,
            this::promoteWorker,
            this::demoteWorker);
  }

  /** Pins the calling thread, and moves or demotes the threads that could delay it. */
  public void claimCore() {
    claimed = true;
    for (int id : ThreadIds.listIds()) {
      String name = ThreadIds.readName(id);
      if (name.startsWith("iou-wrk")) {
        // The kernel submits some log writes on this thread.
        ThreadAffinity.setMask(id, cores.polling());
      } else if (ThreadAffinity.getMask(id).intersects(cores.overflow())) {
        // The condition leaves the disk's spinner on its core.
        restrictThread(id, workerPriorities.get(id));
      }
      if (cores.isIsolated() && name.contains("CompilerThre")) {
        ThreadScheduling.setNiceValue(id, COMPILER_NICE_VALUE);
      }
    }
    ThreadAffinity.setMask(CURRENT_THREAD, cores.polling());
    if (!cores.isIsolated()) {
      // The new thread inherits the pinning.
      spinner =
          new CoreSpinner(
              "core-spinner",
              settings.spinNs(),
              allowsSpinning,
              () -> ThreadScheduling.enterIdleClass(CURRENT_THREAD));
    }
  }

  /** Returns whether only polling threads use this thread's core, so that it can spin. */
  public boolean isIsolated() {
    return claimed && cores.isIsolated();
  }

  /** Undoes the pinning that the calling thread may have inherited. */
  public void initializeWorker(Priority priority) {
    int threadId = ThreadIds.getCurrentId();
    if (!claimed) {
      workerPriorities.put(threadId, priority);
    }
    // Tested again, because a concurrent claim may have missed this thread.
    if (claimed) {
      restrictThread(threadId, priority);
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

  /** {@code workerPriority} is null for a thread that is no worker. */
  private void restrictThread(int threadId, @Nullable Priority workerPriority) {
    ThreadAffinity.setMask(threadId, cores.background());
    if (cores.isIsolated() && workerPriority == Priority.LATENCY_CRITICAL) {
      ThreadScheduling.requestShortTimeSlice(threadId);
    }
    if (cores.isIsolated()
        ? workerPriority != null
        : usesIdleClass && workerPriority == Priority.BACKGROUND) {
      demoteWorker(threadId);
      guard.watchWorker(threadId);
    }
  }

  private void demoteWorker(int threadId) {
    if (usesIdleClass) {
      ThreadScheduling.enterIdleClass(threadId);
    } else {
      ThreadAffinity.setMask(threadId, cores.background());
    }
  }

  private void promoteWorker(int threadId) {
    if (usesIdleClass) {
      ThreadScheduling.leaveIdleClass(threadId);
    } else {
      ThreadAffinity.setMask(threadId, cores.overflow());
    }
  }
}
