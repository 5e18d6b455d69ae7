package dev.orderpipe.migration.block;

import dev.orderpipe.io.Environment.Priority;
import dev.orderpipe.io.Worker;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A bounded set of reusable reads. Each is first attempted from the page cache on the polling
 * thread, which is far cheaper than two wake-ups, and otherwise runs on one of several workers.
 */
public final class ReadPool<R extends ReadPool.Read> {
  private static final int WORKER_COUNT = 4;
  private static final int MAX_PENDING_READS = 64;

  /** The parameters, buffers and result of one read. */
  public interface Read {
    /** Returns false, and may be called again, if it would block and {@code mode} forbids that. */
    boolean execute(ReadMode mode) throws IOException;

    /** Runs on the polling thread after {@link #execute} succeeded. */
    void deliverResult();

    /** Runs on the polling thread before each blocking {@link #execute}. */
    default void prepareBlockingRead() {}
  }

  private final StoreRuntime runtime;
  private final ArrayDeque<ReadJob> idleJobs = new ArrayDeque<>();
  private final AtomicLong cachedReadCount;
  private final AtomicLong blockingReadCount;
  private int pendingResultCount;

  public ReadPool(StoreRuntime runtime, Supplier<R> factory) {
    this.runtime = runtime;
    cachedReadCount = runtime.registerMetric("cached_reads_total");
    blockingReadCount = runtime.registerMetric("blocking_reads_total");
    for (int i = 0; i < MAX_PENDING_READS; i++) {
      idleJobs.add(new ReadJob(factory.get(), "reader-" + i % WORKER_COUNT));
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
  public void startRead() {
    idleJobs.pop().start();
  }

  public boolean hasPendingResults() {
    return pendingResultCount > 0;
  }

  private final class ReadJob implements Worker.Job {
    private final R read;
    private final String workerName;
    private @Nullable Worker worker;

    ReadJob(R read, String workerName) {
      this.read = read;
      this.workerName = workerName;
    }

    void start() {
      pendingResultCount++;
      try {
        if (read.execute(ReadMode.CACHED_ONLY)) {
          cachedReadCount.incrementAndGet();
          complete(null);
        } else {
          submitToWorker();
        }
      } catch (IOException e) {
        complete(e);
      }
    }

    @Override
    public void run() throws IOException {
      read.execute(ReadMode.BLOCKING);
    }

    @Override
    public void complete(@Nullable IOException failure) {
      idleJobs.push(this);
      if (failure == null) {
        pendingResultCount--;
        read.deliverResult();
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
      read.prepareBlockingRead();
      worker.submit(this);
    }
  }
}
