package dev.orderpipe.migration.block;

import dev.orderpipe.io.Environment.Priority;
import dev.orderpipe.io.Worker;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A bounded set of reusable reads. Each is first attempted from the page cache on the polling
 * thread, which is far cheaper than two wake-ups, and otherwise runs on one of several workers.
 */
public final class ReadPool<R extends ReadPool.Read> {
  /** Whether a stamped request waits for the reads. */
  public enum Purpose {
    STAMPED("reader-", 8),
    /**
     * Has its own workers, and delivers no result after a failure: a file may be closed meanwhile.
     */
    UNSTAMPED("prefetch-reader-", 4);

    private final String workerPrefix;
    private final int workerCount;

    Purpose(String workerPrefix, int workerCount) {
      this.workerPrefix = workerPrefix;
      this.workerCount = workerCount;
    }
  }

  private static final int MAX_PENDING_READS = 64;

  /** The parameters, buffers and result of one read. */
  public interface Read {
    /** Returns false, and may be called again, if it would block and {@code mode} forbids that. */
    boolean execute(ReadMode mode) throws IOException;

    /** Runs on the polling thread after {@link #execute} succeeded, except for a prefetch. */
    void deliverResult();

    /** Runs on the polling thread before each blocking {@link #execute}. */
    default void prepareBlockingRead() {}
  }

  private final StoreRuntime runtime;
  private final Purpose purpose;
  private final ArrayDeque<ReadJob> idleJobs = new ArrayDeque<>();
  private final AtomicLong cachedReadCount;
  private final AtomicLong blockingReadCount;
  private int pendingResultCount;

  /** The pending results whose worker has not finished. */
  private final AtomicInteger runningReadCount = new AtomicInteger();

  public ReadPool(StoreRuntime runtime, Purpose purpose, Supplier<R> factory) {
    this.purpose = purpose;
    this.runtime = runtime;
    cachedReadCount = runtime.registerMetric("cached_reads_total");
    blockingReadCount = runtime.registerMetric("blocking_reads_total");
    for (int i = 0; i < MAX_PENDING_READS; i++) {
      idleJobs.add(new ReadJob(factory.get(), purpose.workerPrefix + i % purpose.workerCount));
    }
  }

  public boolean hasIdleRead() {
    return !idleJobs.isEmpty();
  }

  /** Returns the read that is started next, for the caller to set its parameters. */
  public R getIdleRead() {
    return idleJobs.getFirst().read;
  }

  /** Starts the idle read. It may deliver its result at once. Its failure fails the store. */
  public ReadMode startRead() {
    return idleJobs.pop().start(/* isPrefetch= */ false);
  }

  /**
   * Starts the idle read only to fill the page cache. Its failure is ignored, because its file may
   * be closed meanwhile.
   */
  public ReadMode startPrefetch() {
    return idleJobs.pop().start(/* isPrefetch= */ true);
  }

  public boolean hasPendingResults() {
    return pendingResultCount > 0;
  }

  /** Returns false once the pending results only await their completions. */
  public boolean hasRunningReads() {
    return runningReadCount.get() > 0;
  }

  private final class ReadJob implements Worker.Job {
    private final R read;
    private final String workerName;
    private @Nullable Worker worker;
    private boolean isPrefetch;

    ReadJob(R read, String workerName) {
      this.read = read;
      this.workerName = workerName;
    }

    ReadMode start(boolean isPrefetch) {
      this.isPrefetch = isPrefetch;
      pendingResultCount += isPrefetch ? 0 : 1;
      try {
        if (read.execute(ReadMode.CACHED_ONLY)) {
          cachedReadCount.incrementAndGet();
          complete(null);
        } else {
          submitToWorker();
          return ReadMode.BLOCKING;
        }
      } catch (IOException e) {
        complete(e);
      }
      return ReadMode.CACHED_ONLY;
    }

    @Override
    public void run() throws IOException {
      try {
        read.execute(ReadMode.BLOCKING);
      } finally {
        runningReadCount.addAndGet(isPrefetch ? 0 : -1);
      }
    }

    @Override
    public void complete(@Nullable IOException failure) {
      idleJobs.push(this);
      if (isPrefetch) {
        return;
      }
      if (failure == null) {
        pendingResultCount--;
        read.deliverResult();
      } else if (purpose == Purpose.UNSTAMPED) {
        pendingResultCount--;
      } else {
        // The result stays pending, so no caller can mistake the failure for an absent entry.
        runtime.recordFailure(failure);
      }
    }

    private void submitToWorker() {
      if (worker == null) {
        worker = runtime.getWorker(workerName, Priority.LATENCY_CRITICAL);
      }
      blockingReadCount.incrementAndGet();
      runningReadCount.addAndGet(isPrefetch ? 0 : 1);
      read.prepareBlockingRead();
      worker.submit(this);
    }
  }
}
