package dev.orderpipe.recorder;

import dev.orderpipe.feed.format.BlockEncoder.Compression;
import dev.orderpipe.io.Agent;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.Disk;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Worker;
import dev.orderpipe.recorder.store.AuditAppender;
import dev.orderpipe.recorder.store.AuditLimits;
import dev.orderpipe.recorder.store.AuditStore;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the ring's entries to the record files on a background thread. It sleeps after each block,
 * because a polling thread that wakes on the same core does not always preempt it.
 *
 * <p>A paced job keeps up with about 1,300,000 requests/s. From a backlog of {@link
 * #MAX_PACED_BYTES} on, jobs use the shortest pause. Compression is most of the work, so it is
 * omitted on a saturated machine, and from a backlog of {@link #MAX_DENSE_BYTES} on.
 */
final class AuditWriter implements Agent, Worker.Job {
  static final long PAUSE_NS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final Logger LOG = LoggerFactory.getLogger(AuditWriter.class);
  private static final long MIN_PAUSE_NS = TimeUnit.MICROSECONDS.toNanos(10);
  private static final long FLUSH_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int MAX_BLOCKS_PER_JOB = 16;

  /** A full ring delays the live feed, so most of it is a reserve for when this thread starves. */
  private static final int MAX_PACED_BYTES = 1 << 20;

  private static final int MAX_DENSE_BYTES = 4 << 20;

  private final BulkMessage entries = new BulkMessage();
  private final Environment environment;
  private final AuditEntryRing ring;
  private final Disk disk;
  private final AuditAppender appender;
  private final Worker worker;
  private final AtomicLong failureCount;

  private long retainedNumber;
  private long nextJobNs;
  private boolean isRunning;
  private boolean isFailing;
  private boolean isPaused;

  /** A requested sync covers the entries before syncNumber, which end at batch syncIndex. */
  private long syncNumber;

  private long syncIndex;
  private long durableIndex;

  // While a job runs, only it uses these fields.
  private long jobNumber;
  private long jobEndNumber;
  private long jobSyncNumber;
  private boolean isJobPaced;
  private Compression jobCompression = Compression.DENSE;

  AuditWriter(
      Environment environment,
      Worker worker,
      AuditEntryRing ring,
      AuditStore store,
      AuditLimits limits) {
    this.environment = environment;
    this.ring = ring;
    this.worker = worker;
    disk = store.getDisk();
    appender = new AuditAppender(store, limits.getFileBytes());
    failureCount = environment.getMetrics().register(Recorder.FAILURE_METRIC);
  }

  /** Returns the first entry of the ring that is not yet in a file. */
  long getRetainedNumber() {
    return retainedNumber;
  }

  /** Returns the batch through which the last sync made the record durable. */
  long getDurableIndex() {
    return durableIndex;
  }

  boolean isFailing() {
    return isFailing;
  }

  void setPaused(boolean isPaused) {
    this.isPaused = isPaused;
  }

  /** Syncs the ring's entries, which end at batch {@code lastIndex}, unless a sync is pending. */
  boolean tryRequestSync(long lastIndex) {
    if (isSyncPending()) {
      return false;
    }
    syncIndex = lastIndex;
    syncNumber = ring.getEndNumber();
    return true;
  }

  @Override
  public int doWork(long nowNs) {
    if (nowNs < getNextDeadlineNs()) {
      return 0;
    }
    jobNumber = retainedNumber;
    jobEndNumber = ring.getEndNumber();
    jobSyncNumber = isSyncPending() ? syncNumber : Long.MAX_VALUE;
    long backlogBytes = ring.getBytesFrom(retainedNumber);
    isJobPaced = backlogBytes < MAX_PACED_BYTES;
    jobCompression =
        backlogBytes < MAX_DENSE_BYTES && !environment.isSaturated()
            ? Compression.DENSE
            : Compression.FAST;
    nextJobNs = nowNs + FLUSH_INTERVAL_NS;
    isRunning = true;
    worker.submit(this);
    return 1;
  }

  @Override
  public long getNextDeadlineNs() {
    long pendingBytes = ring.getBytesFrom(retainedNumber);
    if (isRunning || isPaused || (pendingBytes == 0 && !isSyncPending())) {
      return Long.MAX_VALUE;
    }
    boolean isDue = isSyncPending() || pendingBytes >= 4 * AuditAppender.BLOCK_BYTES;
    return isDue && !isFailing ? 0 : nextJobNs;
  }

  @Override
  public void run() throws IOException {
    for (int count = 0; count < MAX_BLOCKS_PER_JOB && jobNumber < jobEndNumber; count++) {
      if (count > 0) {
        disk.pause(isJobPaced ? PAUSE_NS : MIN_PAUSE_NS);
      }
      entries.clear();
      int entryCount =
          ring.copyEntries(jobNumber, Long.MAX_VALUE, AuditAppender.BLOCK_BYTES, entries);
      appender.appendBlock(entries, jobCompression);
      jobNumber += entryCount;
    }
    if (jobNumber >= jobSyncNumber) {
      appender.sync();
    }
  }

  @Override
  public void complete(@Nullable IOException failure) {
    retainedNumber = jobNumber;
    if (failure != null) {
      if (!isFailing) {
        LOG.warn("Cannot write the audit record; retrying: {}", failure.toString());
      }
      failureCount.incrementAndGet();
      nextJobNs += RETRY_INTERVAL_NS;
    } else if (jobNumber >= jobSyncNumber) {
      durableIndex = syncIndex;
    }
    isFailing = failure != null;
    isRunning = false;
  }

  private boolean isSyncPending() {
    return syncIndex > durableIndex;
  }
}
