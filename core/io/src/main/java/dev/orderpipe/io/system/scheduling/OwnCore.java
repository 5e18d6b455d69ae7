package dev.orderpipe.io.system.scheduling;

import static dev.orderpipe.io.system.scheduling.ThreadAffinity.CURRENT_THREAD;

import dev.orderpipe.io.Environment.Priority;
import dev.orderpipe.io.RateMonitor;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The core of a polling thread. Linux lets a thread that has got a core keep it until the next
 * timer tick, up to 4 ms later. So where the machine has a core per node, all other threads are
 * isolated from the polling threads' cores. On a smaller one, workers run in Linux's idle class. A
 * polling thread spins only on an exclusive core. Otherwise it blocks between cycles, and a spinner
 * in the idle class keeps the core from halting.
 *
 * <p>A thread that starves in this layout is promoted: it may use other cores, and does not spin.
 * At a high rate, a machine with pairs promotes all threads but the first of each pair. See
 * journal/own-core.md.
 */
public final class OwnCore implements AutoCloseable {
  /** Below the workers, but high enough to release the JVM's locks soon. */
  private static final int COMPILER_NICE_VALUE = 5;

  /** The share of time for which a paired polling thread may wait before it is promoted. */
  private static final double MAX_PAIRED_WAIT_SHARE = 0.35;

  /**
   * The same for a worker. Busy compilers alone make it wait for over half of the time, and a
   * promoted worker delays a polling thread for a time slice.
   */
  private static final double MAX_WORKER_WAIT_SHARE = 0.8;

  /** Per second. A pair decides 750,000 to 1,200,000 requests, depending on the processor. */
  private static final long MIN_PROMOTING_RATE = 700_000;

  /** The workers that started before the claim, by thread ID. */
  private final Map<Integer, Priority> workerPriorities = new ConcurrentHashMap<>();

  private final PollingSettings settings;
  private final BooleanSupplier allowsSpinning;
  private final CoreAssignment cores;
  private final boolean usesIdleClass;
  private final RateMonitor rateMonitor = new RateMonitor(MIN_PROMOTING_RATE);
  private final StarvationGuard guard;
  private @Nullable CoreSpinner spinner;
  private volatile int pollingThreadId = -1;
  private volatile boolean claimed;

  /** Only the polling thread accesses it. */
  private boolean isPromoted;

  public OwnCore(PollingSettings settings, BooleanSupplier allowsSpinning) {
    this.settings = settings;
    this.allowsSpinning = allowsSpinning;
    cores =
        CoreAssignment.create(
            settings, ThreadAffinity.getInitialMask(), DiskAffinity.getDiskProcessors());
    // A worker that cannot leave the idle class would stall a saturated node for seconds.
    usesIdleClass = !cores.isIsolated() && ThreadScheduling.canRaisePriority();
    guard = new StarvationGuard(this::promoteThread, this::demoteThread);
  }

  /** Pins the calling thread, and moves or demotes the threads that could delay it. */
  public void claimCore() {
    pollingThreadId = ThreadIds.getCurrentId();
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
    if (!cores.pollingOverflow().isEmpty()) {
      // Only the rate promotes an exclusive thread, because promoted workers make it wait too.
      guard.watchThread(
          pollingThreadId, cores.isExclusive() ? Double.MAX_VALUE : MAX_PAIRED_WAIT_SHARE);
    }
    if (!cores.isExclusive()) {
      // The new thread inherits the pinning.
      spinner =
          new CoreSpinner(
              "core-spinner",
              settings.spinNs(),
              allowsSpinning,
              () -> ThreadScheduling.enterIdleClass(CURRENT_THREAD));
    }
  }

  /** Returns whether no other thread uses the polling thread's core, so that it can spin. */
  public boolean isExclusive() {
    return claimed && cores.isExclusive() && !isPromoted;
  }

  /** Returns whether the polling thread has left its core, because the load is high. */
  public boolean isPromoted() {
    return isPromoted;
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
    if (spinner != null && !isPromoted) {
      spinner.extendSpinning();
    }
  }

  /** {@code sequence} is the last one that this node has processed. */
  public void checkWorkers(long sequence, long nowNs) {
    guard.checkWorkers(nowNs, cores.hasPairs() && rateMonitor.pollHighRate(sequence, nowNs));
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
    if (workerPriority == null) {
      return;
    }
    boolean isBackground = workerPriority == Priority.BACKGROUND;
    if (cores.isIsolated()) {
      if (!isBackground) {
        ThreadScheduling.requestShortTimeSlice(threadId);
      }
      guard.watchThread(threadId, MAX_WORKER_WAIT_SHARE);
    } else if (usesIdleClass && isBackground) {
      demoteThread(threadId);
      guard.watchThread(threadId, MAX_WORKER_WAIT_SHARE);
    }
  }

  private void demoteThread(int threadId) {
    if (usesIdleClass) {
      ThreadScheduling.enterIdleClass(threadId);
    } else if (threadId == pollingThreadId) {
      isPromoted = false;
      ThreadAffinity.setMask(threadId, cores.polling());
    } else {
      ThreadAffinity.setMask(threadId, cores.background());
    }
  }

  private void promoteThread(int threadId) {
    if (usesIdleClass) {
      ThreadScheduling.leaveIdleClass(threadId);
    } else if (threadId == pollingThreadId) {
      isPromoted = true;
      ThreadAffinity.setMask(threadId, cores.pollingOverflow());
    } else {
      ThreadAffinity.setMask(threadId, cores.overflow());
    }
  }
}
