package dev.orderpipe.recorder;

import dev.orderpipe.consensus.LogCursor;
import dev.orderpipe.consensus.MemberState;
import dev.orderpipe.consensus.ReplicatedLog;
import dev.orderpipe.consensus.store.Entry;
import dev.orderpipe.io.Disk;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Worker;
import dev.orderpipe.recorder.store.RecordFile;
import dev.orderpipe.recorder.store.RecordStore;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens the record in the background, and cuts off an end that the log does not continue. That
 * happens when an operator has accepted the loss of the log's newest entries.
 */
final class RecordOpener {
  private static final Logger LOG = LoggerFactory.getLogger(RecordOpener.class);
  private static final long RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);

  /** After this many failed attempts, an unreadable file counts as a corrupt one. */
  private static final int MAX_STRICT_ATTEMPTS = 4;

  private final Environment environment;
  private final Worker worker;
  private final Disk disk;
  private final ReplicatedLog log;
  private final LogCursor entries;
  private @Nullable RecordStore store;
  private long maxIndex = Long.MAX_VALUE;
  private long nextAttemptNs;
  private int failureCount;

  RecordOpener(
      Environment environment, Worker worker, Disk disk, ReplicatedLog log, LogCursor entries) {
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
  @Nullable RecordStore pollStore(long nowNs) {
    if (nowNs >= nextAttemptNs) {
      startAttempt();
    }
    if (store == null || log.getState() != MemberState.ACTIVE) {
      return null;
    }
    RecordFile last = store.findLastFile();
    if (last == null || last.lastIndex() < entries.getFirstIndex()) {
      return store;
    }
    Entry logged = entries.findEntry(last.lastIndex());
    if (logged != null && logged.getDigest() == last.lastDigest()) {
      return store;
    }
    if (logged != null || last.lastIndex() > log.getLastIndex()) {
      LOG.warn("The log lacks batch {}; removing it from the audit record", last.lastIndex());
      maxIndex = Math.min(last.lastIndex() - 1, log.getLastIndex());
      startAttempt();
    }
    return null;
  }

  private void startAttempt() {
    store = null;
    nextAttemptNs = Long.MAX_VALUE;
    boolean skipsUnreadableFiles = failureCount >= MAX_STRICT_ATTEMPTS;
    worker.submit(
        () -> RecordStore.open(disk, maxIndex, skipsUnreadableFiles),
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
