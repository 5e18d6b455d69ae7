package dev.orderpipe.recorder;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Worker;
import dev.orderpipe.recorder.store.RecordLimits;
import dev.orderpipe.recorder.store.RecordRetention;
import dev.orderpipe.recorder.store.RecordScrubber;
import dev.orderpipe.recorder.store.RecordStore;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the retention, the gap filler and the scrubber in steps on a background thread. */
final class RecordMaintenance implements Agent, Worker.Job {
  private static final Logger LOG = LoggerFactory.getLogger(RecordMaintenance.class);
  private static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Limits a refill to about 13 MB/s of compressed blocks, and spaces deletions. */
  private static final long BUSY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final long LIMITS_INTERVAL_NS = TimeUnit.SECONDS.toNanos(10);

  private final Supplier<RecordLimits> limits;
  private final RecordWriter writer;
  private final RecordScrubber scrubber;
  private final RecordRetention retention;
  private final GapFiller filler;
  private final TradingDayIndex days;
  private final Worker worker;
  private final AtomicLong failureCount;
  private long deadlineNs;
  private boolean isFailing;

  // While a job runs, only it uses these fields.
  private long startNs;
  private long nextLimitsNs;
  private int tradingDay;
  private boolean isWriterFailing;
  private boolean hasProgressed;

  RecordMaintenance(
      RecorderContext context,
      RecordStore store,
      RecordWriter writer,
      GapFiller filler,
      TradingDayIndex days) {
    this.writer = writer;
    this.filler = filler;
    this.days = days;
    Environment environment = context.environment();
    limits = context.currentLimits();
    retention = new RecordRetention(store, context.limits(), environment.getMetrics());
    scrubber = new RecordScrubber(store, environment.getMetrics());
    worker = environment.createWorker("audit-maintenance", Environment.Priority.BACKGROUND);
    failureCount = environment.getMetrics().register(Recorder.FAILURE_METRIC);
  }

  @Override
  public int doWork(long nowNs) {
    if (nowNs < deadlineNs) {
      return 0;
    }
    deadlineNs = Long.MAX_VALUE;
    startNs = nowNs;
    tradingDay = days.getCurrentDay();
    isWriterFailing = writer.isFailing();
    worker.submit(this);
    return 1;
  }

  @Override
  public long getNextDeadlineNs() {
    return deadlineNs;
  }

  @Override
  public void run() throws IOException {
    hasProgressed = false;
    if (startNs >= nextLimitsNs) {
      nextLimitsNs = startNs + LIMITS_INTERVAL_NS;
      retention.setLimits(limits.get());
    }
    retention.publishCoverage(tradingDay, isWriterFailing);
    try {
      hasProgressed = filler.fillGaps(retention.listRequiredGaps(tradingDay), startNs);
      if (!hasProgressed) {
        scrubber.truncateRepairedFiles();
        scrubber.verifyNextBlocks(startNs);
      }
    } finally {
      hasProgressed |= retention.discardOldestFile(tradingDay);
    }
  }

  @Override
  public void complete(@Nullable IOException failure) {
    if (failure != null) {
      if (!isFailing) {
        LOG.warn(
            "Cannot refill, verify, archive or discard an audit file; retrying: {}",
            failure.toString());
      }
      failureCount.incrementAndGet();
    }
    isFailing = failure != null;
    deadlineNs = startNs + (hasProgressed ? BUSY_INTERVAL_NS : INTERVAL_NS);
  }
}
