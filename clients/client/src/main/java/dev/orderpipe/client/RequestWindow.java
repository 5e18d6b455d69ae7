package dev.orderpipe.client;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.reply.ReplyRunReader;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The transmitted requests without a confirmed reply, by request number. A request stays after its
 * timeout, because the sequencer stamps no later request of the session before it.
 */
final class RequestWindow {
  /** The oldest batches, whose requests were already reported as unknown. */
  private final ArrayDeque<RequestBatch> timedOut = new ArrayDeque<>();

  /** The other batches. */
  private final ArrayDeque<RequestBatch> awaited = new ArrayDeque<>();

  /** A suffix of all batches. */
  private final ArrayDeque<RequestBatch> retransmissions = new ArrayDeque<>();

  private final WindowController controller = new WindowController();
  private final BatchPool pool;
  private final ResultReporter reporter;
  private long startNumber;
  private long endNumber;

  /** The requests of earlier sessions. A position is this count plus a request number. */
  private long earlierCount;

  private int completedUnansweredCount;
  private long completedTransmissionNs;

  RequestWindow(BatchPool pool, ResultReporter reporter) {
    this.pool = pool;
    this.reporter = reporter;
  }

  long getStartNumber() {
    return startNumber;
  }

  long getEndNumber() {
    return endNumber;
  }

  long getEndPosition() {
    return earlierCount + endNumber;
  }

  /** Returns the position of the oldest request that has no result. */
  long getReportedPosition() {
    return earlierCount
        + (awaited.isEmpty()
            ? endNumber
            : Math.max(startNumber, awaited.getFirst().getStartNumber()));
  }

  long getUnansweredCount() {
    return endNumber - startNumber;
  }

  /** Returns the most requests that may be unanswered when a new one is sent. */
  int getLimit() {
    return controller.getLimit();
  }

  WindowController getController() {
    return controller;
  }

  /** Adapts the limit to the last batch that {@link #reportReplies} has completed. */
  void updateLimit(long nowNs) {
    if (completedUnansweredCount > 0) {
      controller.recordReply(completedUnansweredCount, nowNs - completedTransmissionNs);
      completedUnansweredCount = 0;
    }
  }

  boolean isEmpty() {
    return startNumber == endNumber;
  }

  long getOldestTransmissionNs() {
    return getOldestQueue().getFirst().getQueueTimeNs();
  }

  /** Takes over {@code batch}, and gives it the next request numbers. */
  RequestBatch addBatch(RequestBatch batch, long nowNs) {
    batch.setStartNumber(endNumber);
    batch.setQueueTimeNs(nowNs);
    awaited.addLast(batch);
    endNumber = batch.getEndNumber();
    batch.setUnansweredCount((int) (endNumber - startNumber));
    return batch;
  }

  /** Queues every batch for retransmission. */
  void startRetransmission() {
    retransmissions.clear();
    retransmissions.addAll(timedOut);
    retransmissions.addAll(awaited);
  }

  void cancelRetransmissionsBefore(long number) {
    while (!retransmissions.isEmpty() && retransmissions.getFirst().getEndNumber() <= number) {
      retransmissions.removeFirst();
    }
  }

  @Nullable RequestBatch peekRetransmission() {
    return retransmissions.peekFirst();
  }

  /** Reports the confirmed {@code replies} to the oldest requests. */
  void reportReplies(ReplyRunReader replies) {
    for (boolean hasReply = replies.next(); hasReply; ) {
      RequestBatch batch = getOldestQueue().getFirst();
      boolean isAwaited = timedOut.isEmpty();
      for (; hasReply && startNumber < batch.getEndNumber(); hasReply = replies.next()) {
        if (isAwaited) {
          reporter.reportReply(batch, getFirstUnansweredIndex(batch), replies);
        }
        startNumber++;
      }
      if (startNumber == batch.getEndNumber()) {
        completedUnansweredCount = batch.getUnansweredCount();
        completedTransmissionNs = batch.getQueueTimeNs();
        cancelRetransmissionsBefore(startNumber);
        pool.releaseBatch(getOldestQueue().removeFirst());
      }
    }
  }

  long getNextDeadlineNs() {
    return awaited.isEmpty() ? Long.MAX_VALUE : awaited.getFirst().getDeadlineNs();
  }

  boolean hasTimedOutRequest() {
    return !timedOut.isEmpty();
  }

  void reportTimeouts(long nowNs) {
    while (nowNs >= getNextDeadlineNs()) {
      reportOldestAwaited(Reason.TIMEOUT);
    }
  }

  /** Reports all requests as unknown, and restarts the numbering for another session. */
  void reportSessionLoss() {
    while (!awaited.isEmpty()) {
      reportOldestAwaited(Reason.SESSION_LOST);
    }
    timedOut.clear();
    retransmissions.clear();
    earlierCount += endNumber;
    startNumber = 0;
    endNumber = 0;
  }

  private void reportOldestAwaited(Reason reason) {
    RequestBatch batch = awaited.removeFirst();
    timedOut.addLast(batch);
    reporter.reportFailures(batch, getFirstUnansweredIndex(batch), reason);
  }

  private int getFirstUnansweredIndex(RequestBatch batch) {
    return (int) Math.max(0, startNumber - batch.getStartNumber());
  }

  private ArrayDeque<RequestBatch> getOldestQueue() {
    return timedOut.isEmpty() ? awaited : timedOut;
  }
}
