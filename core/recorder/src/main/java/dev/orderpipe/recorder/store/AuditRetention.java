package dev.orderpipe.recorder.store;

import dev.orderpipe.io.Metrics;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Discards a record's files from before the previous trading day, and publishes what the rest
 * covers. The previous day is the latest earlier one in which a file starts, so idle dates do not
 * count. A file stays until its archive copy, if it needs one, has succeeded. Blocking.
 */
public final class AuditRetention {
  private static final Logger LOG = LoggerFactory.getLogger(AuditRetention.class);
  private static final double WARNING_FRACTION = 0.8;

  private final AuditStore store;
  private final Metrics metrics;
  private final AtomicLong archiveFailing;
  private AuditLimits limits;
  private long discardedSequence;
  private boolean isNearLimit;

  public AuditRetention(AuditStore store, AuditLimits limits, Metrics metrics) {
    this.store = store;
    this.limits = limits;
    this.metrics = metrics;
    archiveFailing = metrics.register("audit_archive_failing");
  }

  public void setLimits(AuditLimits limits) {
    this.limits = limits;
  }

  /** Discards the oldest file if the limits demand that, and returns whether it did. */
  public boolean discardOldestFile(int tradingDay) throws IOException {
    List<AuditFile> files = store.listFiles();
    if (!canDiscardOldestFile(files, tradingDay)) {
      archiveFailing.set(0);
      return false;
    }
    try {
      store.deleteFile(files.getFirst());
    } catch (CopyInProgressException _) {
      return false;
    } catch (IOException e) {
      archiveFailing.set(1);
      throw e;
    }
    archiveFailing.set(0);
    discardedSequence = files.getFirst().lastSequence();
    return true;
  }

  /** Returns whether the record has reached its limit, which leaves room for one file. */
  public boolean isFull() {
    return sumLengths(store.listFiles()) + limits.getFileBytes() > limits.maxBytes();
  }

  /** Returns the gaps in the current and the previous day, newest first. */
  public List<AuditStore.Gap> listRequiredGaps(int tradingDay) {
    List<AuditStore.Gap> gaps = store.listGaps();
    gaps.removeAll(listEarlierGaps(tradingDay));
    gaps.replaceAll(
        gap ->
            gap.firstSequence() == 1 && gap.lastSequence() > discardedSequence
                ? new AuditStore.Gap(discardedSequence + 1, gap.lastSequence())
                : gap);
    return gaps;
  }

  /** Returns the gaps to fill: the required ones, and then those of earlier days. */
  public List<AuditStore.Gap> listFillableGaps(int tradingDay) {
    List<AuditStore.Gap> gaps = listRequiredGaps(tradingDay);
    listEarlierGaps(tradingDay).stream()
        .filter(gap -> gap.firstSequence() > 1 || hasRoomForEarlierDays())
        .forEach(gaps::add);
    return gaps;
  }

  /** Returns the gaps of earlier days, unless the record is about to discard those anyway. */
  public List<AuditStore.Gap> listRetainedEarlierGaps(int tradingDay) {
    return hasRoomForEarlierDays() ? listEarlierGaps(tradingDay) : List.of();
  }

  public void publishCoverage(int tradingDay) {
    List<AuditFile> files = store.listFiles();
    metrics.register("audit_max_bytes").set(limits.maxBytes());
    if (files.isEmpty()) {
      return;
    }
    int gapless = files.size() - 1;
    while (gapless > 0
        && files.get(gapless - 1).lastSequence() + 1 >= files.get(gapless).firstSequence()) {
      gapless--;
    }
    AuditFile first = files.get(gapless);
    metrics.register("audit_first_sequence").set(first.firstSequence());
    metrics.register("audit_last_sequence").set(files.getLast().lastSequence());
    metrics
        .register("audit_start_timestamp_seconds")
        .set(TimeUnit.MICROSECONDS.toSeconds(first.startMicros()));

    int required = files.size() - 1;
    int previousDay = findPreviousDay(files, tradingDay);
    while (required > 0 && files.get(required).tradingDay() >= previousDay) {
      required--;
    }
    publishRequiredBytes(sumLengths(files.subList(required, files.size())));
  }

  private boolean canDiscardOldestFile(List<AuditFile> files, int tradingDay) {
    return files.size() >= 2
        && files.get(1).tradingDay() < findPreviousDay(files, tradingDay)
        && sumLengths(files) > getRetainedBytes();
  }

  /** It is false after a discarded file, so that no file is copied only to be discarded again. */
  private boolean hasRoomForEarlierDays() {
    return discardedSequence == 0
        && sumLengths(store.listFiles()) + 2 * limits.getFileBytes() <= getRetainedBytes();
  }

  /** It is two files below the limit, so that a record with earlier days does not get full. */
  private long getRetainedBytes() {
    return Math.min(limits.retentionBytes(), limits.maxBytes() - 2 * limits.getFileBytes());
  }

  private List<AuditStore.Gap> listEarlierGaps(int tradingDay) {
    int previousDay = findPreviousDay(store.listFiles(), tradingDay);
    return store.listGaps().stream().filter(gap -> endsBeforeDay(gap, previousDay)).toList();
  }

  private boolean endsBeforeDay(AuditStore.Gap gap, int day) {
    AuditFile next = store.findFile(gap.lastSequence() + 1);
    return next != null && next.tradingDay() < day;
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

  /** Returns 0 if no file starts before {@code tradingDay}. */
  private static int findPreviousDay(List<AuditFile> files, int tradingDay) {
    return files.stream()
        .mapToInt(AuditFile::tradingDay)
        .filter(day -> day < tradingDay)
        .max()
        .orElse(0);
  }

  private static long sumLengths(List<AuditFile> files) {
    return files.stream().mapToLong(AuditFile::length).sum();
  }
}
