package dev.orderpipe.gateway.dispatch;

import dev.orderpipe.client.GatewayRejection;
import dev.orderpipe.client.Request;
import dev.orderpipe.gateway.monitoring.EventLog;
import dev.orderpipe.io.Clock;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.OrderCapacity;
import dev.orderpipe.protocol.record.Side;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Logs the orders that the gateway did not submit, so that the audit has a row for each. It takes
 * the clients in turn at a bounded rate, and waits through an outage. Beyond its bounds it only
 * counts a client's orders, and logs that count.
 */
final class RejectionRecorder {
  static final int MAX_QUEUED_PER_CLIENT = 16_384;
  static final int MAX_QUEUED = 65_536;

  /** 2,000 rows a second take less of the audit record than 20,000 ordinary requests. */
  static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

  static final int MAX_ROWS_PER_INTERVAL = 20;

  private static final int MAX_IN_FLIGHT = 256;

  /** A record holds no longer text, and a queued one must not retain a whole message. */
  private static final int MAX_TEXT_LENGTH = 200;

  private static final class ClientQueue {
    final Deque<GatewayRejection> rejections = new ArrayDeque<>();
    long omittedCount;
  }

  /** The clients that have rows to log, the next one first. */
  private final SequencedMap<String, ClientQueue> queuesByClient = new LinkedHashMap<>();

  private final Request request = new Request();
  private final BiFunction<Request, Pipeline.Listener, @Nullable Reason> submitter;
  private final EventLog log;
  private long omittedTotal;
  private int queuedCount;
  private int inFlightCount;
  private long nextSubmissionNs = Long.MIN_VALUE;

  /** Whether {@link #queuesByClient} has an entry, so that an idle cycle takes no lock. */
  private volatile boolean hasRows;

  /** {@code submitter} is like {@link Pipeline#submitRequest}. */
  RejectionRecorder(
      BiFunction<Request, Pipeline.Listener, @Nullable Reason> submitter, Clock clock) {
    this.submitter = submitter;
    log = new EventLog(clock, "clients had too many rejected orders for the audit");
  }

  /** Thread-safe. */
  synchronized void addRejection(GatewayRejection rejection) {
    ClientQueue queue = getQueue(rejection.client());
    // A client's first row may exceed MAX_QUEUED, so that floods hide no occasional rejection.
    if (queue.rejections.isEmpty()
        || (queue.rejections.size() < MAX_QUEUED_PER_CLIENT && queuedCount < MAX_QUEUED)) {
      queue.rejections.addLast(cutTexts(rejection));
      queuedCount++;
    } else {
      omittedTotal++;
      if (queue.omittedCount++ == 0) {
        log.logEvent(
            rejection.client(), "the audit gets only the number of further rejected orders");
      }
    }
  }

  synchronized long getOmittedTotal() {
    return omittedTotal;
  }

  long getNextDeadlineNs() {
    return hasRows ? nextSubmissionNs : Long.MAX_VALUE;
  }

  /** Returns whether a row is queued or unanswered. Only for the polling thread. */
  boolean hasPendingRows() {
    return hasRows || inFlightCount > 0;
  }

  /** Only for the polling thread. */
  void submitRows(long nowNs) {
    if (nowNs < getNextDeadlineNs()) {
      return;
    }
    nextSubmissionNs = nowNs + INTERVAL_NS;
    for (int count = 0;
        count < MAX_ROWS_PER_INTERVAL && inFlightCount < MAX_IN_FLIGHT && hasRows;
        count++) {
      submitRow(removeNextRow());
    }
  }

  private void submitRow(GatewayRejection row) {
    Reason refusal =
        submitter.apply(
            request.setGatewayRejection(row),
            result -> {
              inFlightCount--;
              if (!result.getOutcome().isDecision()) {
                requeueRow(row);
              }
            });
    if (refusal == null) {
      inFlightCount++;
    } else {
      requeueRow(row);
    }
  }

  private synchronized GatewayRejection removeNextRow() {
    Map.Entry<String, ClientQueue> next = queuesByClient.pollFirstEntry();
    ClientQueue queue = next.getValue();
    GatewayRejection row;
    if (queue.omittedCount > 0 && queue.rejections.size() <= MAX_QUEUED_PER_CLIENT / 2) {
      row =
          new GatewayRejection(
              false,
              0,
              "",
              "",
              Side.NULL_VAL,
              0,
              0,
              0,
              "",
              OrderCapacity.UNSPECIFIED,
              next.getKey(),
              "omitted: " + queue.omittedCount + " further orders were not submitted");
      queue.omittedCount = 0;
    } else {
      row = queue.rejections.removeFirst();
      queuedCount--;
    }
    if (!queue.rejections.isEmpty() || queue.omittedCount > 0) {
      queuesByClient.putLast(next.getKey(), queue);
    }
    hasRows = !queuesByClient.isEmpty();
    return row;
  }

  /** Puts the row last, because its partition may be the only unavailable one. */
  private synchronized void requeueRow(GatewayRejection row) {
    getQueue(row.client()).rejections.addLast(row);
    queuedCount++;
  }

  private ClientQueue getQueue(String client) {
    hasRows = true;
    return queuesByClient.computeIfAbsent(client, _ -> new ClientQueue());
  }

  private static GatewayRejection cutTexts(GatewayRejection row) {
    return new GatewayRejection(
        row.isReplace(),
        row.account(),
        cutText(row.id()),
        cutText(row.symbol()),
        row.side(),
        row.quantity(),
        row.price(),
        row.transactTimeMicros(),
        cutText(row.trader()),
        row.capacity(),
        row.client(),
        cutText(row.cause()));
  }

  private static String cutText(String text) {
    return text.substring(0, Math.min(text.length(), MAX_TEXT_LENGTH));
  }
}
