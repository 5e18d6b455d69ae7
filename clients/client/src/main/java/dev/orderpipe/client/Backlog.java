package dev.orderpipe.client;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.BatchLayout;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The requests that were never transmitted, oldest first. Only these can be refused. */
final class Backlog {
  /**
   * A batch times out with its last request, which extends the first one's timeout by this much.
   */
  private static final long MAX_BATCH_SPAN_NS = TimeUnit.MILLISECONDS.toNanos(5);

  private final ArrayDeque<RequestBatch> batches = new ArrayDeque<>();
  private final GatewaySettings settings;
  private final int capacity;
  private final long requestTimeoutNs;
  private final long maxDelayNs;
  private final OverloadDetector overload;
  private final BatchPool pool;
  private final ResultReporter reporter;
  private int size;
  private long recordBytes;
  private long newestBatchStartNs;
  private boolean isSheddingDue;

  /** Null unless the requests wait for a {@link Handover}. It ends up in front of them. */
  private @Nullable Backlog redirected;

  Backlog(
      GatewaySettings settings,
      OverloadDetector overload,
      BatchPool pool,
      ResultReporter reporter) {
    this.settings = settings;
    capacity = settings.queueCapacity();
    requestTimeoutNs = settings.requestTimeout().toNanos();
    maxDelayNs = settings.maxQueueDelay().toNanos();
    this.overload = overload;
    this.pool = pool;
    this.reporter = reporter;
  }

  boolean isEmpty() {
    return size == 0;
  }

  long getRecordBytes() {
    return recordBytes;
  }

  /**
   * Takes an offered request, and returns whether the backlog has reached its capacity or its delay
   * limit. {@code serviceTimeNs} does not advance in a failover.
   */
  boolean checkLimits(long serviceTimeNs, long nowNs) {
    long delayNs = isEmpty() ? 0 : serviceTimeNs - getOldest().getQueueTimeNs();
    overload.recordOffer();
    isSheddingDue |= overload.pollOverloadStart(delayNs, nowNs);
    return size >= capacity || (delayNs > maxDelayNs && !isSheddingDue);
  }

  int size() {
    return size;
  }

  /** Returns whether the request has started a batch. */
  boolean addRequest(
      Buffer record, long account, int tradingDay, long tag, long submitNs, long serviceTimeNs) {
    int recordLength = BatchLayout.getRecordLength(record, 0);
    RequestBatch batch = batches.peekLast();
    if (batch == null
        || !batch.hasCapacity(recordLength)
        || submitNs - newestBatchStartNs > MAX_BATCH_SPAN_NS) {
      batch = startBatch(serviceTimeNs);
      newestBatchStartNs = submitNs;
    }
    batch.addRequest(
        record, /* offset= */ 0, account, tradingDay, tag, submitNs + requestTimeoutNs);
    size++;
    recordBytes += recordLength;
    return batch.size() == 1;
  }

  /** Holds all requests back until {@link #finishHandover}. */
  void startHandover() {
    redirected = new Backlog(settings, overload, pool, reporter);
  }

  boolean isInHandover() {
    return redirected != null;
  }

  /** Copies the request at {@code index}. Returns false outside a handover. */
  boolean offerRedirected(
      RequestBatch source, int index, Buffer records, int offset, long serviceTimeNs) {
    if (redirected == null) {
      return false;
    }
    redirected.copyRequest(source, index, records, offset, serviceTimeNs);
    return true;
  }

  void finishHandover() {
    Backlog earlier = Objects.requireNonNull(redirected);
    redirected = null;
    earlier.batches.reversed().forEach(batches::addFirst);
    size += earlier.size;
    recordBytes += earlier.recordBytes;
    newestBatchStartNs = Long.MIN_VALUE / 2;
  }

  long getNextDeadlineNs() {
    return isEmpty() ? Long.MAX_VALUE : getOldest().getDeadlineNs();
  }

  RequestBatch getOldest() {
    return batches.getFirst();
  }

  /** The caller takes over the batch, and transmits it. */
  RequestBatch removeForTransmission() {
    overload.recordTransmission(getOldest().size());
    return removeOldest();
  }

  private RequestBatch removeOldest() {
    size -= getOldest().size();
    recordBytes -= getOldest().getRecordBytes();
    return batches.removeFirst();
  }

  void refuseExpired(long nowNs) {
    if (redirected != null) {
      redirected.refuseExpired(nowNs);
    }
    refuseThrough(nowNs, Reason.UNAVAILABLE);
  }

  boolean isSheddingDue() {
    return isSheddingDue;
  }

  /** At the start of an overload, refuses every queued request that is not urgent. */
  void shedIfDue() {
    if (!isSheddingDue) {
      return;
    }
    isSheddingDue = false;
    List<RequestBatch> oldBatches = List.copyOf(batches);
    batches.clear();
    size = 0;
    recordBytes = 0;
    // The urgent requests must precede those that the result handler submits.
    oldBatches.forEach(this::copyUrgentRequests);
    for (RequestBatch batch : oldBatches) {
      for (int index = 0, offset = 0; index < batch.size(); index++) {
        if (!RequestClasses.isUrgent(batch.getRecords(), offset)) {
          reporter.reportFailure(batch, index, Reason.OVERLOADED);
        }
        offset += BatchLayout.getRecordLength(batch.getRecords(), offset);
      }
      pool.releaseBatch(batch);
    }
  }

  private void copyUrgentRequests(RequestBatch source) {
    Buffer records = source.getRecords();
    for (int index = 0, offset = 0; index < source.size(); index++) {
      if (RequestClasses.isUrgent(records, offset)) {
        copyRequest(source, index, records, offset, source.getQueueTimeNs());
      }
      offset += BatchLayout.getRecordLength(records, offset);
    }
  }

  private void copyRequest(
      RequestBatch source, int index, Buffer records, int offset, long queueTimeNs) {
    int recordLength = BatchLayout.getRecordLength(records, offset);
    if (batches.isEmpty() || !batches.getLast().hasCapacity(recordLength)) {
      startBatch(queueTimeNs);
    }
    batches
        .getLast()
        .addRequest(
            records,
            offset,
            source.getAccount(index),
            source.getTradingDay(index),
            source.getTag(index),
            source.getDeadlineNs());
    size++;
    recordBytes += recordLength;
  }

  private RequestBatch startBatch(long serviceTimeNs) {
    RequestBatch batch = pool.acquireBatch();
    batch.setQueueTimeNs(serviceTimeNs);
    batches.addLast(batch);
    return batch;
  }

  void refuseAll(Reason reason) {
    if (redirected != null) {
      redirected.refuseAll(reason);
    }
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
