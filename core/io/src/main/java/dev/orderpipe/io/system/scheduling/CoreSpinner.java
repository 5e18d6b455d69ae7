package dev.orderpipe.io.system.scheduling;

import dev.orderpipe.io.system.linux.Libc;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Keeps one processor from halting, because a halted virtual processor must wait for its host. */
public final class CoreSpinner implements AutoCloseable {
  private final long spinNs;
  private final BooleanSupplier allowsSpinning;
  private final Thread thread;
  private volatile long deadlineNs = System.nanoTime();

  /** {@code tryInitializeThread} moves the calling thread to the processor, or returns false. */
  public CoreSpinner(
      String name,
      long spinNs,
      BooleanSupplier allowsSpinning,
      BooleanSupplier tryInitializeThread) {
    this.spinNs = spinNs;
    this.allowsSpinning = allowsSpinning;
    thread = Threads.startDaemon(name, () -> runLoop(tryInitializeThread));
  }

  /** Spins for the next {@code spinNs}, if {@code allowsSpinning}. */
  public void extendSpinning() {
    if (allowsSpinning.getAsBoolean()) {
      deadlineNs = System.nanoTime() + spinNs;
      LockSupport.unpark(thread);
    }
  }

  @Override
  public void close() {
    thread.interrupt();
    Threads.join(thread);
  }

  private void runLoop(BooleanSupplier tryInitializeThread) {
    if (!tryInitializeThread.getAsBoolean()) {
      return;
    }
    while (!Thread.currentThread().isInterrupted()) {
      if (System.nanoTime() - deadlineNs < 0) {
        // Unlike Thread.yield, this delays no safepoint while another thread has the processor.
        Libc.SCHED_YIELD.call(0, 0);
      } else {
        LockSupport.park();
      }
    }
  }
}
