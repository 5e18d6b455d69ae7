package dev.orderpipe.io.system;

import dev.orderpipe.io.Environment;
import java.util.BitSet;

/**
 * The core of a polling thread on a machine that has none to spare for background work. The thread
 * blocks between cycles. Workers and a spinner fill the gaps in Linux's idle class, which a waking
 * thread preempts at once. See journal/own-core.md.
 */
final class OwnCore implements AutoCloseable {
  private final BitSet mask = new BitSet();
  private final CoreSpinner spinner;

  /** Pins the calling thread. */
  OwnCore(int index, long spinNs) {
    int[] processors = ThreadAffinity.getInitialMask().stream().toArray();
    mask.set(processors[index % processors.length]);
    ThreadAffinity.setMask(ThreadAffinity.CURRENT_THREAD, mask);
    spinner = new CoreSpinner("core-spinner", spinNs, this::initializeSpinner);
  }

  /** Undoes the pinning that the calling thread has inherited. */
  static void initializeWorker(Environment.Priority priority) {
    ThreadAffinity.setMask(ThreadAffinity.CURRENT_THREAD, ThreadAffinity.getInitialMask());
    if (priority == Environment.Priority.BACKGROUND) {
      ThreadScheduling.enterIdleClass();
    }
  }

  void preventHalt() {
    spinner.extendSpinning();
  }

  @Override
  public void close() {
    spinner.close();
  }

  private boolean initializeSpinner() {
    ThreadAffinity.setMask(ThreadAffinity.CURRENT_THREAD, mask);
    return ThreadScheduling.enterIdleClass();
  }
}
