package dev.orderpipe.io.system.socket;

import dev.orderpipe.io.RateMonitor;
import dev.orderpipe.io.Worker;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends the filled buffers of one socket. While the socket sends at a high rate, a worker makes the
 * system calls, in the same order. See journal/highest-rate.md.
 */
final class SendQueue {
  /**
   * An order replica sends this at about 1,200,000 requests/s, and the leader at 1,400,000. Below
   * that their polling threads have idle time, so the worker would only add a delay.
   */
  static final long MIN_WORKER_BYTES_PER_SECOND = 160_000_000;

  /** Further buffers overtake the queue, so a stalled worker cannot silence the node. */
  static final int MAX_QUEUED_BUFFERS = 64;

  private final class SendJob implements Worker.Job {
    private SegmentBuffer buffer = bufferFactory.get();
    private boolean isSent;

    @Override
    public void run() {
      synchronized (closeLock) {
        isSent = !isClosed && buffer.trySend();
      }
    }

    @Override
    public void complete(@Nullable IOException failure) {
      queuedCount--;
      if (!isClosed) {
        buffer.finishSend(isSent);
        idleJobs.push(this);
      }
    }
  }

  /** Held during the worker's sends, so that none uses a descriptor that has been closed. */
  private final Object closeLock = new Object();

  private final RateMonitor rateMonitor = new RateMonitor(MIN_WORKER_BYTES_PER_SECOND);
  private final ArrayDeque<SendJob> idleJobs = new ArrayDeque<>();
  private final Supplier<SegmentBuffer> bufferFactory;
  private final @Nullable Worker worker;
  private final LongSupplier clockNs;
  private long totalBytes;
  private int queuedCount;
  private boolean isClosed;

  /** Without a {@code worker}, the calling thread sends at any rate. */
  SendQueue(Supplier<SegmentBuffer> bufferFactory, @Nullable Worker worker, LongSupplier clockNs) {
    this.bufferFactory = bufferFactory;
    this.worker = worker;
    this.clockNs = clockNs;
  }

  /** Takes {@code buffer}, sends its datagrams, and returns an empty buffer. */
  SegmentBuffer sendBuffer(SegmentBuffer buffer) {
    if (buffer.isEmpty()) {
      return buffer;
    }
    if (worker == null || !needsWorker(buffer.getLength())) {
      buffer.flush();
      return buffer;
    }
    SendJob job = idleJobs.isEmpty() ? new SendJob() : idleJobs.pop();
    SegmentBuffer emptyBuffer = job.buffer;
    job.buffer = buffer;
    queuedCount++;
    worker.submit(job);
    return emptyBuffer;
  }

  /** Drops the queued buffers. Later ones are sent by the calling thread. */
  void close() {
    synchronized (closeLock) {
      isClosed = true;
    }
  }

  private boolean needsWorker(int length) {
    totalBytes += length;
    return (rateMonitor.pollHighRate(totalBytes, clockNs.getAsLong()) || queuedCount > 0)
        && queuedCount < MAX_QUEUED_BUFFERS
        && !isClosed;
  }
}
