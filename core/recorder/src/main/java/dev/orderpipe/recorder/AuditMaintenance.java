package dev.orderpipe.recorder;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Worker;
import dev.orderpipe.recorder.store.AuditRetention;
import dev.orderpipe.recorder.store.AuditScrubber;
import dev.orderpipe.recorder.store.AuditStore;
import dev.orderpipe.recorder.store.UnavailableGaps;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the retention, the gap filler and the scrubber in steps on a background thread. */
final class AuditMaintenance implements Agent, Worker.Job {
  private static final Logger LOG = LoggerFactory.getLogger(AuditMaintenance.class);
  private static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Limits a backfill to 390 MB/s, and the first verification to 160 MB/s. */
  private static final long MIN_REPAIR_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(4);

  private static final long DELETION_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final long LIMITS_INTERVAL_NS = TimeUnit.SECONDS.toNanos(10);

  /** Earlier days are not waited for once no peer has supplied anything for this long. */
  private static final long EARLIER_DAYS_TIMEOUT_NS = TimeUnit.MINUTES.toNanos(1);

  /** No store has this gap version. */
  private static final long NO_VERSION = -1;

  /**
   * The result of a step. Each version is the store's gap version at which its condition held.
   *
   * @param backfilledVersion the record had no gap that a peer might fill
   * @param gaplessVersion the required days had no gap at all
   * @param isVerified no file had damage from before this process
   */
  private record Assessment(long backfilledVersion, long gaplessVersion, boolean isVerified) {}

  private final RecorderContext context;
  private final AuditStore store;
  private final UnavailableGaps unavailableGaps;
  private final AuditScrubber scrubber;
  private final AuditRetention retention;
  private final GapFiller filler;
  private final TradingDayIndex days;
  private final Worker worker;
  private final AtomicLong failureCount;
  private long deadlineNs;
  private boolean isFailing;
  private boolean refusesOrders;

  // A job publishes these before its deletion, which can block.
  private volatile Assessment assessment =
      new Assessment(NO_VERSION, NO_VERSION, /* isVerified= */ false);
  private volatile boolean isFull;

  /** A gap that ends by this sequence number lacks only rows of a parent. */
  private volatile long inheritedSequence;

  // While a job runs, only it uses these fields.
  private long startNs;
  private long nextLimitsNs;
  private long earlierDaysDeadlineNs = Long.MAX_VALUE;
  private int tradingDay;
  private boolean mayExceedLimit;
  private boolean hasProgressed;
  private boolean hasDiscardedFile;

  AuditMaintenance(
      RecorderContext context, AuditStore store, GapFiller filler, TradingDayIndex days) {
    this.context = context;
    this.store = store;
    this.filler = filler;
    this.days = days;
    Environment environment = context.environment();
    unavailableGaps = new UnavailableGaps(store.getDisk());
    retention = new AuditRetention(store, context.limits(), environment.getMetrics());
    scrubber = new AuditScrubber(store, environment.getMetrics());
    worker = environment.createWorker("audit-maintenance", Environment.Priority.BACKGROUND);
    failureCount = environment.getMetrics().register(Recorder.FAILURE_METRIC);
  }

  /** Returns whether the record has no gap that a peer might fill. */
  boolean isBackfilled() {
    return assessment.backfilledVersion() == store.getGapVersion();
  }

  boolean isGapless() {
    return assessment.gaplessVersion() == store.getGapVersion();
  }

  boolean isVerified() {
    return assessment.isVerified();
  }

  boolean isFull() {
    return isFull;
  }

  void setInheritedSequence(long sequence) {
    inheritedSequence = sequence;
  }

  void setRefusesOrders(boolean refusesOrders) {
    this.refusesOrders = refusesOrders;
  }

  /** A full record grows only while the peers cannot do without it, and so refuse new orders. */
  boolean mayGrow() {
    return !isFull || refusesOrders;
  }

  @Override
  public int doWork(long nowNs) {
    if (nowNs < deadlineNs) {
      return 0;
    }
    deadlineNs = Long.MAX_VALUE;
    startNs = nowNs;
    tradingDay = days.getCurrentDay();
    mayExceedLimit = refusesOrders;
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
    hasDiscardedFile = false;
    if (startNs >= nextLimitsNs) {
      nextLimitsNs = startNs + LIMITS_INTERVAL_NS;
      retention.setLimits(context.currentLimits().get());
    }
    isFull = retention.isFull();
    try {
      repairRecord();
    } finally {
      retention.publishCoverage(tradingDay);
      hasDiscardedFile = retention.discardOldestFile(tradingDay);
    }
  }

  private void repairRecord() throws IOException {
    scrubber.checkFiles(startNs);
    hasProgressed =
        filler.fillGaps(
            hasSpaceForBackfill() ? retention.listFillableGaps(tradingDay) : List.of(), startNs);
    assessGaps();
    if (!hasProgressed) {
      scrubber.truncateRepairedFiles();
      boolean isFirstPass = !scrubber.isVerified();
      scrubber.verifyNextBlocks(startNs);
      hasProgressed = isFirstPass;
    }
  }

  /** Beyond the limit, a backfill must not take the space that the log needs for cancels. */
  private boolean hasSpaceForBackfill() throws IOException {
    return !isFull
        || (mayExceedLimit && store.getDisk().getFreeBytes() >= context.minFreeDiskBytes());
  }

  /** The filler has synced each gap that it has closed. */
  private void assessGaps() throws IOException {
    long version = store.getGapVersion();
    List<AuditStore.Gap> gaps = retention.listRequiredGaps(tradingDay);
    gaps.removeIf(gap -> gap.lastSequence() <= inheritedSequence);
    boolean awaitsEarlierDays = updateEarlierDaysDeadline();
    try {
      unavailableGaps.updateGaps(gaps, filler::isUnavailable);
    } finally {
      assessment =
          new Assessment(
              unavailableGaps.containsGaps(gaps) && !awaitsEarlierDays ? version : NO_VERSION,
              gaps.isEmpty() ? version : NO_VERSION,
              scrubber.isVerified());
    }
  }

  /** Returns whether a peer may still supply rows of earlier days that this record would keep. */
  private boolean updateEarlierDaysDeadline() {
    if (retention.listRetainedEarlierGaps(tradingDay).stream().allMatch(filler::isUnavailable)) {
      earlierDaysDeadlineNs = Long.MAX_VALUE;
      return false;
    }
    if (hasProgressed || earlierDaysDeadlineNs == Long.MAX_VALUE) {
      earlierDaysDeadlineNs = startNs + EARLIER_DAYS_TIMEOUT_NS;
    }
    return startNs < earlierDaysDeadlineNs;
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
    deadlineNs = startNs + computeIntervalNs();
  }

  private long computeIntervalNs() {
    if (hasDiscardedFile) {
      return DELETION_INTERVAL_NS;
    }
    return hasProgressed ? MIN_REPAIR_INTERVAL_NS : INTERVAL_NS;
  }
}
