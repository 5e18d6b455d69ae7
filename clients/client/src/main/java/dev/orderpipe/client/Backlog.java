package dev.orderpipe.client;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.BatchLayout;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/** The requests that were never transmitted, oldest first. Only these can be refused. */
final class Backlog {
  /**
   * A batch times out with its last request, which extends the first one's timeout by this much.
   */
  private static final long MAX_BATCH_SPAN_NS = TimeUnit.MILLISECONDS.toNanos(5);

  private final ArrayDeque<RequestBatch> batches = new ArrayDeque<>();
  private final int capacity;
  private final long requestTimeoutNs;
  private final OverloadDetector overload;
  private final BatchPool pool;
  private final ResultReporter reporter;
  private int size;
  private long recordBytes;
  private long newestBatchStartNs;

  Backlog(GatewaySettings settings, BatchPool pool, ResultReporter reporter) {
    capacity = settings.queueCapacity();
    requestTimeoutNs = settings.requestTimeout().toNanos();
    overload = new OverloadDetector(settings.maxQueueDelay());
    this.pool = pool;
    this.reporter = reporter;
  }

  boolean isEmpty() {
    return size == 0;
  }

  long getRecordBytes() {
    return recordBytes;
  }

  /** Returns whether a new request must be refused. */
  boolean checkOverload(long serviceTimeNs) {
    long delayNs = isEmpty() ? 0 : serviceTimeNs - getOldest().getQueueTimeNs();
    return overload.checkOverload(serviceTimeNs, delayNs, size) || size >= capacity;
  }

  /** Returns whether the request has started a batch. */
  boolean addRequest(Buffer record, int tradingDay, long tag, long submitNs, long serviceTimeNs) {
    int recordLength = BatchLayout.getRecordLength(record, 0);
    RequestBatch batch = batches.peekLast();
    if (batch == null
        || !batch.hasCapacity(recordLength)
        || submitNs - newestBatchStartNs > MAX_BATCH_SPAN_NS) {
      batch = pool.acquireBatch();
      batch.setQueueTimeNs(serviceTimeNs);
      batches.addLast(batch);
      newestBatchStartNs = submitNs;
    }
    batch.addRequest(record, tradingDay, tag, submitNs + requestTimeoutNs);
    size++;
    recordBytes += recordLength;
    return batch.size() == 1;
  }

  long getNextDeadlineNs() {
    return isEmpty() ? Long.MAX_VALUE : getOldest().getDeadlineNs();
  }

  RequestBatch getOldest() {
    return batches.getFirst();
  }

  /** The caller takes over the batch. */
  RequestBatch removeOldest() {
    size -= getOldest().size();
    recordBytes -= getOldest().getRecordBytes();
    return batches.removeFirst();
  }

  void refuseExpired(long nowNs) {
    refuseThrough(nowNs, Reason.UNAVAILABLE);
  }

  void refuseAll(Reason reason) {
    refuseThrough(Long.MAX_VALUE, reason);
  }

  /** Leaves the batches that the result handler starts meanwhile. */
  private void refuseThrough(long deadlineNs, Reason reason) {
    for (int count = batches.size(); count > 0 && getNextDeadlineNs() <= deadlineNs; count--) {
      RequestBatch batch = removeOldest();
      reporter.reportFailures(batch, 0, reason);
      pool.releaseBatch(batch);
    }
  }
}
