package dev.orderpipe.recorder;

import dev.orderpipe.feed.message.FetchStatus;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.Clock;
import dev.orderpipe.io.MessageSink;
import java.io.IOException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Sends new entries to one subscriber without further requests. It ends as soon as it would delay
 * the polling thread; the connection's thread then answers the request as usual.
 */
final class LiveStream {
  /** Bounds one cycle of the polling thread to about 0.1 ms of signing and sending. */
  private static final int MESSAGE_BYTES = 48 << 10;

  /** The next request proves that the subscriber still exists. */
  private static final long MAX_DURATION_NS = TimeUnit.SECONDS.toNanos(1);

  // Sending may take this time, plus this share of the stream's duration. Uncompiled code takes
  // more.
  private static final long INITIAL_BUDGET_NS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final double MAX_TIME_SHARE = 0.25;

  private final Semaphore end = new Semaphore(0);
  private final MessageSink sink;
  private final ResponseEncoder encoder;
  private final BulkMessage message;
  private final Clock clock;
  private final long idleTimeoutNs;
  private final long startNs;
  private long nextSequence;
  private long lastSendNs;
  private long busyNs;

  /** {@code message} is scratch space that must outlast the handler of {@code sink}. */
  LiveStream(
      MessageSink sink,
      ResponseEncoder encoder,
      BulkMessage message,
      Clock clock,
      long firstSequence,
      long idleTimeoutNs) {
    this.sink = sink;
    this.encoder = encoder;
    this.message = message;
    this.clock = clock;
    this.idleTimeoutNs = idleTimeoutNs;
    nextSequence = firstSequence;
    startNs = clock.getMonotonicNs();
    lastSendNs = startNs;
  }

  /** Sends the next entries if they are decided. Returns false if the stream must end. */
  boolean tryContinue(long decidedSequence, long nowNs) {
    if (!hasBacklog(decidedSequence)) {
      return nowNs < getIdleDeadlineNs();
    }
    long sendNs = clock.getMonotonicNs();
    boolean isSent = trySendEntries(decidedSequence);
    lastSendNs = clock.getMonotonicNs();
    busyNs += lastSendNs - sendNs;
    return isSent && !isOverBudget() && lastSendNs - startNs < MAX_DURATION_NS;
  }

  boolean hasBacklog(long decidedSequence) {
    return nextSequence <= decidedSequence;
  }

  boolean isOverBudget() {
    return busyNs > INITIAL_BUDGET_NS + (long) (MAX_TIME_SHARE * (lastSendNs - startNs));
  }

  void signalEnd() {
    end.release();
  }

  void awaitEnd() {
    end.acquireUninterruptibly();
  }

  long getIdleDeadlineNs() {
    return lastSendNs + idleTimeoutNs;
  }

  /** Returns the first sequence number that was not sent. */
  long getNextSequence() {
    return nextSequence;
  }

  private boolean trySendEntries(long decidedSequence) {
    encoder.beginAnswer(message);
    long lastSequence = encoder.copyFromRing(nextSequence, Long.MAX_VALUE, MESSAGE_BYTES, message);
    if (lastSequence == 0) {
      return false;
    }
    nextSequence = lastSequence + 1;
    encoder.finishAnswer(message, FetchStatus.FOUND, /* nextSequence= */ 0, decidedSequence);
    try {
      return sink.sendMessage(message);
    } catch (IOException _) {
      // The connection's thread gets the same failure when it writes the response.
      return false;
    }
  }
}
