package dev.orderpipe.io.system;

import java.util.concurrent.locks.LockSupport;

/**
 * Keeps the processor that completes a disk's requests from halting while the log is written. A
 * synchronous write interrupts it twice, and a halted virtual processor first waits for its host.
 * See journal/disk-stalls.md.
 */
final class DiskProcessorSpinner implements AutoCloseable {
  private static final long SPIN_NS = 2_000_000;

  private final Thread thread;
  private volatile long deadlineNs = System.nanoTime();

  DiskProcessorSpinner() {
    thread = Threads.startDaemon("disk-spinner", this::runLoop);
  }

  void onWriteStarted() {
    deadlineNs = System.nanoTime() + SPIN_NS;
    LockSupport.unpark(thread);
  }

  @Override
  public void close() {
    thread.interrupt();
    Threads.join(thread);
  }

  @SuppressWarnings("ThreadPriorityCheck") // Only latency depends on the yield.
  private void runLoop() {
    if (!DiskAffinity.tryMoveToDiskProcessor()) {
      return;
    }
    while (!Thread.currentThread().isInterrupted()) {
      if (System.nanoTime() - deadlineNs < 0) {
        // Without a yield, the kernel's threads wait for the end of the time slice.
        Thread.yield();
      } else {
        LockSupport.park();
      }
    }
  }
}
