package dev.orderpipe.io.system;

import dev.orderpipe.io.Environment;
import java.util.BitSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The core of a polling thread on a machine that has none to spare for background work. The thread
 * blocks between cycles. Workers and a spinner fill the gaps in Linux's idle class, which a waking
 * thread preempts at once. See journal/own-core.md.
 */
final class OwnCore implements AutoCloseable {

  /** The background workers that started before the claim. */
  private final Set<Integer> workerIds = ConcurrentHashMap.newKeySet();

  private final BitSet mask = new BitSet();
  private final long spinNs;
  private @Nullable CoreSpinner spinner;
  private volatile boolean claimed;

  OwnCore(int index, long spinNs) {
    this.spinNs = spinNs;
    int[] processors = ThreadAffinity.getInitialMask().stream().toArray();
    mask.set(processors[index % processors.length]);
  }

  /**
   * Pins the calling thread, and demotes the workers for good. The JVM's own threads keep their
   * priority, because the polling thread can spin on their locks.
   */
  void claimCore() {
    claimed = true;
    spinner = new CoreSpinner("core-spinner", spinNs, this::initializeSpinner);
    ThreadAffinity.setMask(ThreadAffinity.CURRENT_THREAD, mask);
  }

  /** Undoes the pinning that the calling thread may have inherited. */
  void initializeWorker(Environment.Priority priority) {
    ThreadAffinity.setMask(ThreadAffinity.CURRENT_THREAD, ThreadAffinity.getInitialMask());
    if (priority == Environment.Priority.BACKGROUND) {
      if (!claimed) {
        workerIds.add(ThreadIds.getCurrentId());
      }
      // Tested again, because a concurrent claim may have missed this thread.
      if (claimed) {
        ThreadScheduling.enterIdleClass(ThreadAffinity.CURRENT_THREAD);
      }
    }
  }

  void preventHalt() {
    if (spinner != null) {
      spinner.extendSpinning();
    }
  }

  @Override
  public void close() {
    if (spinner != null) {
      spinner.close();
    }
  }

  private boolean initializeSpinner() {
    for (int id : ThreadIds.listIds()) {
      if (workerIds.contains(id)) {
        ThreadScheduling.enterIdleClass(id);
      }
    }
    ThreadAffinity.setMask(ThreadAffinity.CURRENT_THREAD, mask);
    return ThreadScheduling.enterIdleClass(ThreadAffinity.CURRENT_THREAD);
  }
}
