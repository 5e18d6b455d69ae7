package dev.orderpipe.recorder;

import dev.orderpipe.consensus.MemberState;
import dev.orderpipe.consensus.ReplicatedLog;
import dev.orderpipe.consensus.member.LogCursor;
import dev.orderpipe.consensus.store.Entry;
import dev.orderpipe.io.Disk;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Worker;
import dev.orderpipe.recorder.PeerComparison.Result;
import dev.orderpipe.recorder.store.AuditFile;
import dev.orderpipe.recorder.store.AuditStore;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens the record in the background, and cuts off an end that the log does not continue. That
 * happens when an operator has accepted the loss of the log's newest entries. An end that precedes
 * the trimmed log is compared with the peers' records.
 */
final class AuditOpener {
  private static final Logger LOG = LoggerFactory.getLogger(AuditOpener.class);
  private static final long RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);

  /** After this many failed attempts, an unreadable file counts as a corrupt one. */
  private static final int MAX_STRICT_ATTEMPTS = 4;

  /** All three records can end before the log, as after the restore of an incomplete backup. */
  private static final long COMPARISON_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

  private static final long COMPARISON_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);

  private final PeerComparison peers;
  private final Environment environment;
  private final Worker worker;
  private final Disk disk;
  private final ReplicatedLog log;
  private final LogCursor entries;
  private @Nullable AuditStore store;
  private long maxIndex = Long.MAX_VALUE;
  private long nextAttemptNs;
  private int failureCount;
  private Result result = Result.UNKNOWN;
  private long nextComparisonNs;
  private long comparisonDeadlineNs = Long.MAX_VALUE;

  AuditOpener(
      Environment environment,
      Worker worker,
      Disk disk,
      ReplicatedLog log,
      LogCursor entries,
      PeerComparison peers) {
    this.peers = peers;
    this.environment = environment;
    this.worker = worker;
    this.disk = disk;
    this.log = log;
    this.entries = entries;
  }

  boolean isFailing() {
    return store == null && failureCount > 0;
  }

  /** Returns the store once it is open and the log has joined its group. */
  @Nullable AuditStore pollStore(long nowNs) {
    if (nowNs >= nextAttemptNs) {
      startAttempt();
    }
    if (store == null || log.getState() != MemberState.ACTIVE) {
      return null;
    }
    AuditFile last = store.findLastFile();
    if (last == null) {
      return store;
    } else if (last.lastIndex() < entries.getFirstIndex()) {
      return pollTrimmedEnd(last, nowNs) ? store : null;
    }
    Entry logged = entries.findEntry(last.lastIndex());
    if (logged != null && logged.getDigest() == last.lastDigest()) {
      return store;
    }
    if (logged != null || last.lastIndex() > log.getLastIndex()) {
      removeEnd(last);
    }
    return null;
  }

  /** Returns whether {@code last}, whose entry the log no longer has, may stay. */
  private boolean pollTrimmedEnd(AuditFile last, long nowNs) {
    if (isComparing()) {
      return false;
    }
    if (last.lastIndex() + 1 == entries.getFirstIndex()) {
      result = entries.getBaseDigest() == last.lastDigest() ? Result.EQUAL : Result.DIFFERENT;
    }
    if (result == Result.DIFFERENT) {
      removeEnd(last);
      return false;
    } else if (result != Result.UNKNOWN || nowNs >= comparisonDeadlineNs) {
      return true;
    } else if (nowNs >= nextComparisonNs) {
      startComparison(last, nowNs);
    }
    return false;
  }

  private void startComparison(AuditFile last, long nowNs) {
    nextComparisonNs = Long.MAX_VALUE;
    comparisonDeadlineNs = Math.min(comparisonDeadlineNs, nowNs + COMPARISON_TIMEOUT_NS);
    Consumer<Result> onResult =
        peerResult -> {
          result = peerResult;
          nextComparisonNs = nowNs + COMPARISON_INTERVAL_NS;
        };
    worker.submit(() -> peers.compareEnd(last), onResult, _ -> onResult.accept(Result.UNKNOWN));
  }

  private boolean isComparing() {
    return nextComparisonNs == Long.MAX_VALUE;
  }

  private void removeEnd(AuditFile last) {
    LOG.warn("The log lacks batch {}; removing it from the audit record", last.lastIndex());
    maxIndex = Math.min(last.lastIndex() - 1, log.getLastIndex());
    result = Result.UNKNOWN;
    nextComparisonNs = 0;
    comparisonDeadlineNs = Long.MAX_VALUE;
    startAttempt();
  }

  private void startAttempt() {
    store = null;
    nextAttemptNs = Long.MAX_VALUE;
    boolean skipsUnreadableFiles = failureCount >= MAX_STRICT_ATTEMPTS;
    worker.submit(
        () -> AuditStore.open(disk, maxIndex, skipsUnreadableFiles),
        opened -> store = opened,
        this::onFailure);
  }

  private void onFailure(IOException failure) {
    if (failureCount++ == 0) {
      LOG.warn("Cannot open the audit record; retrying: {}", failure.toString());
    }
    environment.getMetrics().register(Recorder.FAILURE_METRIC).incrementAndGet();
    nextAttemptNs = environment.getClock().getMonotonicNs() + RETRY_INTERVAL_NS;
  }
}
