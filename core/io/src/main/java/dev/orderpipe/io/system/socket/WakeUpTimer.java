package dev.orderpipe.io.system.socket;

import dev.orderpipe.io.system.scheduling.Threads;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** Supplies the timeouts below one millisecond that a {@link java.nio.channels.Selector} lacks. */
final class WakeUpTimer implements AutoCloseable {
  private static final long NO_DEADLINE = Long.MAX_VALUE;

  /** The same deadline is scheduled again after each datagram, with a small rounding error. */
  private static final long TOLERANCE_NS = 20_000;

  private final long originNs = System.nanoTime();
  private final AtomicLong deadlineNs = new AtomicLong(NO_DEADLINE);
  private final Thread thread;
  private volatile boolean isClosed;

  WakeUpTimer(Runnable action) {
    thread = Threads.startDaemon("wake-up-timer", () -> runTimer(action));
  }

  /** Runs the action after {@code delayNs}, unless an earlier run is already scheduled. */
  void schedule(long delayNs) {
    long requestedNs = getElapsedNs() + delayNs;
    if (requestedNs < deadlineNs.get() - TOLERANCE_NS) {
      deadlineNs.set(requestedNs);
      LockSupport.unpark(thread);
    }
  }

  @Override
  public void close() {
    isClosed = true;
    LockSupport.unpark(thread);
  }

  private long getElapsedNs() {
    return System.nanoTime() - originNs;
  }

  private void runTimer(Runnable action) {
    while (!isClosed) {
      long currentDeadlineNs = deadlineNs.get();
      long remainingNs = currentDeadlineNs - getElapsedNs();
      if (remainingNs > 0) {
        LockSupport.parkNanos(remainingNs);
      } else if (deadlineNs.compareAndSet(currentDeadlineNs, NO_DEADLINE)) {
        action.run();
      }
    }
  }
}
