package dev.orderpipe.io.system.scheduling;

import dev.orderpipe.io.system.linux.CounterFile;
import dev.orderpipe.io.system.linux.Libc;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/**
 * Returns a worker from Linux's idle class to the normal one while it starves. On a saturated
 * machine, requests would otherwise wait until the index's files are written. That takes an {@code
 * RLIMIT_NICE} of 20, or root. See journal/overload.md.
 */
final class StarvationGuard implements AutoCloseable {
  private static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long PROMOTION_NS = TimeUnit.SECONDS.toNanos(2);
  private static final int MIN_WAIT_PER_RUN_TIME = 4;

  private static final class WorkerThread {
    final int id;
    final CounterFile statistics;
    long runNs;
    long waitNs;
    long promotionEndNs = Long.MAX_VALUE;

    WorkerThread(int id) {
      this.id = id;
      statistics = new CounterFile(Path.of("/proc/self/task", Integer.toString(id), "schedstat"));
    }
  }

  /** The running background workers. */
  private final List<WorkerThread> workers = new CopyOnWriteArrayList<>();

  /** A thread's time on a processor, and in a run queue. */
  private final long[] timesNs = new long[2];

  private long nextSampleNs;

  /** Returns whether this process may raise a thread's priority to where it was. */
  static boolean canPromoteThreads() {
    return CompletableFuture.supplyAsync(
            () -> Libc.NICE.call(1, 0) - 1 == Libc.NICE.call(-1, 0),
            body -> Threads.startDaemon("priority-probe", body))
        .join();
  }

  /** Takes a thread's times during one sample interval. */
  static boolean isStarving(long runNs, long waitNs) {
    return waitNs > Math.max(SAMPLE_INTERVAL_NS / 2, MIN_WAIT_PER_RUN_TIME * runNs);
  }

  /** Moves a thread to the idle class, and watches it until it ends. Thread-safe. */
  void demoteWorker(int threadId) {
    workers.add(new WorkerThread(threadId));
    ThreadScheduling.enterIdleClass(threadId);
  }

  void checkWorkers(long nowNs) {
    if (nowNs < nextSampleNs) {
      return;
    }
    nextSampleNs = nowNs + SAMPLE_INTERVAL_NS;
    for (int i = workers.size() - 1; i >= 0; i--) {
      WorkerThread worker = workers.get(i);
      worker.statistics.readCounters(timesNs);
      if (timesNs[0] == 0) {
        workers.remove(i).statistics.close();
      } else {
        updateClass(worker, nowNs);
      }
    }
  }

  @Override
  public void close() {
    workers.forEach(worker -> worker.statistics.close());
  }

  private void updateClass(WorkerThread worker, long nowNs) {
    if (isStarving(timesNs[0] - worker.runNs, timesNs[1] - worker.waitNs)) {
      ThreadScheduling.leaveIdleClass(worker.id);
      worker.promotionEndNs = nowNs + PROMOTION_NS;
    } else if (nowNs >= worker.promotionEndNs) {
      ThreadScheduling.enterIdleClass(worker.id);
      worker.promotionEndNs = Long.MAX_VALUE;
    }
    worker.runNs = timesNs[0];
    worker.waitNs = timesNs[1];
  }
}
