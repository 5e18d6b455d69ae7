package dev.orderpipe.feed.exchange;

import dev.orderpipe.feed.exchange.FeedClient.Answer;
import dev.orderpipe.feed.format.BlockCursor;
import dev.orderpipe.feed.format.DecidedEntry;
import dev.orderpipe.feed.message.FetchStatus;
import dev.orderpipe.io.BulkMessage;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.TimeUnit;

/** Merges several sequencers' answers for one consumer, and keeps the first copy of each entry. */
final class FirstCopyQueue {
  /** The queue closes once this much is waiting, so it holds at most one answer more. */
  private static final int MAX_QUEUED_BYTES = 2 << 20;

  /**
   * It also closes once an entry has waited this long, which frees the sequencers for other
   * subscribers.
   */
  private static final long MAX_QUEUED_NS = TimeUnit.SECONDS.toNanos(5);

  private final BlockCursor cursor = new BlockCursor();
  private BulkMessage queuedEntries = new BulkMessage();
  private BulkMessage takenEntries = new BulkMessage();
  private volatile long nextSequence;
  private volatile long lastKnownSequence;
  private volatile boolean isClosed;
  private long firstQueuedNs;

  /** Whether a sequencer has said, during the consumer's wait, that nothing more is decided. */
  private boolean isUpToDate;

  FirstCopyQueue(long firstSequence) {
    nextSequence = firstSequence;
  }

  /** Returns the first sequence number that no answer has contained. */
  long getNextSequence() {
    return nextSequence;
  }

  long getLastKnownSequence() {
    return lastKnownSequence;
  }

  boolean isClosed() {
    return isClosed;
  }

  /** The entries of {@code answer} must not start after {@link #getNextSequence}. */
  synchronized void addAnswer(Answer answer) throws IOException {
    if (isClosed) {
      return;
    }
    lastKnownSequence = Math.max(lastKnownSequence, answer.lastSequence());
    long nowNs = System.nanoTime();
    if (queuedEntries.getLength() == 0) {
      firstQueuedNs = nowNs;
    }
    BlockCursor entries = answer.entries();
    for (DecidedEntry entry = entries.nextEntry(); entry != null; entry = entries.nextEntry()) {
      if (entry.getLastSequence() >= nextSequence) {
        entry.appendTo(queuedEntries);
        nextSequence = entry.getLastSequence() + 1;
      }
    }
    isUpToDate |=
        answer.status() == FetchStatus.NOT_DECIDED
            && answer.lastSequence() == nextSequence - 1
            && lastKnownSequence < nextSequence;
    isClosed =
        queuedEntries.getLength() >= MAX_QUEUED_BYTES || nowNs - firstQueuedNs >= MAX_QUEUED_NS;
    if (hasResult()) {
      notifyAll();
    }
  }

  /**
   * Moves the queued entries, which may be none, to {@link #getTakenEntries}. Returns false if the
   * queue is closed and empty, or got no usable answer within {@code timeoutMs}.
   */
  synchronized boolean tryTakeEntries(int timeoutMs) throws InterruptedIOException {
    isUpToDate = false;
    long deadlineNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
    try {
      while (!hasResult() && !isClosed && deadlineNs - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, deadlineNs - System.nanoTime());
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for the feed");
    }
    if (!hasResult()) {
      return false;
    }
    BulkMessage consumedEntries = takenEntries;
    takenEntries = queuedEntries;
    queuedEntries = consumedEntries;
    queuedEntries.clear();
    return true;
  }

  /** Returns a cursor before the first taken entry. Consumer only. */
  BlockCursor getTakenEntries() {
    return cursor.wrapEntries(takenEntries);
  }

  synchronized void close() {
    isClosed = true;
    notifyAll();
  }

  private boolean hasResult() {
    return queuedEntries.getLength() > 0 || isUpToDate;
  }
}
