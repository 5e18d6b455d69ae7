package dev.orderpipe.io.system.scheduling;

import dev.orderpipe.io.system.linux.CounterFile;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/**
 * Promotes a worker while it starves. On a saturated machine, requests would otherwise wait until
 * the index's files are written. See journal/overload.md.
 */
final class StarvationGuard implements AutoCloseable {
  static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);
  static final long PROMOTION_NS = TimeUnit.SECONDS.toNanos(2);

  private static final class WorkerThread {
    final int id;
    final double maxWaitShare;
    final CounterFile statistics;

    /** The total time in run queues at the previous sample; unknown before the first. */
    long waitNs = Long.MAX_VALUE;

    long promotionEndNs = Long.MAX_VALUE;

    WorkerThread(int id, double maxWaitShare, Path statisticsFile) {
      this.maxWaitShare = maxWaitShare;
      this.id = id;
      statistics = new CounterFile(statisticsFile);
    }
  }

  private final List<WorkerThread> workers = new CopyOnWriteArrayList<>();

  /** A thread's time on a processor, and in a run queue. */
  private final long[] timesNs = new long[2];

  private final IntConsumer promoteThread;
  private final IntConsumer demoteThread;
  private long lastSampleNs;

  StarvationGuard(IntConsumer promoteThread, IntConsumer demoteThread) {

    this.promoteThread = promoteThread;
    this.demoteThread = demoteThread;
  }

  /**
   * Watches a demoted thread until it ends. It starves if it waits for a core for more than {@code
   * maxWaitShare} of the time. Thread-safe.
   */
  void watchThread(int threadId, double maxWaitShare) {
    watchThread(
        threadId,
        maxWaitShare,
        Path.of("/proc/self/task", Integer.toString(threadId), "schedstat"));
  }

  void watchThread(int threadId, double maxWaitShare, Path statisticsFile) {
    workers.add(new WorkerThread(threadId, maxWaitShare, statisticsFile));
  }

  /** With {@code promotesAll}, every thread counts as starving. */
  void checkWorkers(long nowNs, boolean promotesAll) {
    long elapsedNs = nowNs - lastSampleNs;
    if (elapsedNs < SAMPLE_INTERVAL_NS) {
      return;
    }
    lastSampleNs = nowNs;
    for (int i = workers.size() - 1; i >= 0; i--) {
      WorkerThread worker = workers.get(i);
      worker.statistics.readCounters(timesNs);
      if (timesNs[0] == 0) {
        workers.remove(i).statistics.close();
      } else {
        updatePromotion(worker, elapsedNs, nowNs, promotesAll);
      }
    }
  }

  @Override
  public void close() {
    workers.forEach(worker -> worker.statistics.close());
  }

  private void updatePromotion(
      WorkerThread worker, long elapsedNs, long nowNs, boolean promotesAll) {
    if (promotesAll || timesNs[1] - worker.waitNs > worker.maxWaitShare * elapsedNs) {
      if (worker.promotionEndNs == Long.MAX_VALUE) {
        promoteThread.accept(worker.id);
      }
      worker.promotionEndNs = nowNs + PROMOTION_NS;
    } else if (nowNs >= worker.promotionEndNs) {
      demoteThread.accept(worker.id);
      worker.promotionEndNs = Long.MAX_VALUE;
    }

    worker.waitNs = timesNs[1];
  }
}
