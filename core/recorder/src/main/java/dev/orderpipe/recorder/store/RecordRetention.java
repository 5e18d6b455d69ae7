package dev.orderpipe.recorder.store;

import dev.orderpipe.io.Metrics;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Discards a record's oldest files, and publishes what the rest covers. Blocking. */
public final class RecordRetention {
  private static final Logger LOG = LoggerFactory.getLogger(RecordRetention.class);
  private static final double WARNING_FRACTION = 0.8;

  private final RecordStore store;
  private final Metrics metrics;
  private final AtomicLong archiveFailing;
  private final AtomicLong unarchivedFileCount;
  private RecordLimits limits;
  private long discardedSequence;
  private boolean isNearLimit;

  public RecordRetention(RecordStore store, RecordLimits limits, Metrics metrics) {
    this.store = store;
    this.limits = limits;
    this.metrics = metrics;
    archiveFailing = metrics.register("audit_archive_failing");
    unarchivedFileCount = metrics.register("audit_unarchived_files_total");
  }

  public void setLimits(RecordLimits limits) {
    this.limits = limits;
  }

  /** Discards the oldest file if the limits demand that, and returns whether it did. */
  public boolean discardOldestFile(int tradingDay) throws IOException {
    List<RecordFile> files = store.listFiles();
    if (files.size() < 2) {
      return false;
    }
    long usedBytes = sumLengths(files);
    boolean isExpired = precedesRequiredDays(files.get(1), tradingDay);
    // The margin is for what is written until the next call.
    boolean isFull = usedBytes + limits.getFileBytes() > limits.maxBytes();
    if (!isFull && !(isExpired && usedBytes > limits.retentionBytes())) {
      return false;
    }
    deleteFile(files.getFirst(), usedBytes);
    discardedSequence = files.getFirst().lastSequence();
    if (!isExpired) {
      LOG.warn(
          "The audit record reached its limit of {} bytes; discarded sequence numbers through {}",
          limits.maxBytes(),
          discardedSequence);
    }
    return true;
  }

  /** Returns the gaps to fill, newest first. They exclude what this retention has discarded. */
  public List<RecordStore.Gap> listRequiredGaps(int tradingDay) {
    List<RecordStore.Gap> gaps = store.listGaps();
    if (!gaps.isEmpty() && gaps.getLast().firstSequence() == 1) {
      long lastSequence = gaps.removeLast().lastSequence();
      if (lastSequence > discardedSequence && needsOlderEntries(tradingDay)) {
        gaps.add(new RecordStore.Gap(discardedSequence + 1, lastSequence));
      }
    }
    return gaps;
  }

  /** While {@code isWriterFailing}, the record lacks its newest entries. */
  public void publishCoverage(int tradingDay, boolean isWriterFailing) {
    long lastSequence = store.getLastSequence();
    List<RecordFile> files = store.listFiles();
    metrics.register("audit_max_bytes").set(limits.maxBytes());
    AtomicLong complete = metrics.register("audit_complete");
    if (files.isEmpty()) {
      complete.set(0);
      return;
    }
    int gapless = files.size() - 1;
    while (gapless > 0
        && files.get(gapless - 1).lastSequence() + 1 >= files.get(gapless).firstSequence()) {
      gapless--;
    }
    RecordFile first = files.get(gapless);
    boolean hasEnd = !isWriterFailing && files.getLast().lastSequence() >= lastSequence;
    boolean hasStart = first.firstSequence() == 1 || precedesRequiredDays(first, tradingDay);
    metrics.register("audit_first_sequence").set(first.firstSequence());
    metrics.register("audit_last_sequence").set(files.getLast().lastSequence());
    complete.set(hasStart && hasEnd ? 1 : 0);
    metrics
        .register("audit_start_timestamp_seconds")
        .set(TimeUnit.MICROSECONDS.toSeconds(first.startMicros()));

    int required = files.size() - 1;
    while (required > 0 && !precedesRequiredDays(files.get(required), tradingDay)) {
      required--;
    }
    publishRequiredBytes(sumLengths(files.subList(required, files.size())));
  }

  /** A failing archive may use up half of the margin. Beyond that, the size limit prevails. */
  private void deleteFile(RecordFile file, long usedBytes) throws IOException {
    try {
      store.deleteFile(file);
      archiveFailing.set(0);
    } catch (IOException e) {
      archiveFailing.set(1);
      if (usedBytes + limits.getFileBytes() / 2 <= limits.maxBytes()) {
        throw e;
      }
      store.deleteWithoutArchiving(file);
      unarchivedFileCount.incrementAndGet();
      LOG.error(
          "Discarded sequence numbers {} to {} at the audit record's limit without archiving them:"
              + " {}",
          file.firstSequence(),
          file.lastSequence(),
          e.toString());
    }
  }

  /** Returns whether entries before the oldest file are required, and the limit has room. */
  private boolean needsOlderEntries(int tradingDay) {
    List<RecordFile> files = store.listFiles();
    return (files.isEmpty() || !precedesRequiredDays(files.getFirst(), tradingDay))
        && sumLengths(files) < WARNING_FRACTION * limits.maxBytes();
  }

  private void publishRequiredBytes(long requiredBytes) {
    metrics.register("audit_required_bytes").set(requiredBytes);
    boolean wasNearLimit = isNearLimit;
    isNearLimit = requiredBytes > WARNING_FRACTION * limits.maxBytes();
    if (isNearLimit && !wasNearLimit) {
      LOG.warn(
          "The audit record of the current and the previous day takes {} of at most {} bytes",
          requiredBytes,
          limits.maxBytes());
    }
  }

  /** Returns whether {@code file} starts before the day that precedes {@code tradingDay}. */
  private static boolean precedesRequiredDays(RecordFile file, int tradingDay) {
    return file.tradingDay() < tradingDay - 1;
  }

  private static long sumLengths(List<RecordFile> files) {
    return files.stream().mapToLong(RecordFile::length).sum();
  }
}
