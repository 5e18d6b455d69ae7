package dev.orderpipe.client;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Reason;
import java.io.IOException;
import java.net.ConnectException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Moves requests from any thread to a {@link Gateway}, and completes their futures. */
final class FutureAdapter implements Agent {
  private record Submission(
      int partition, Buffer record, int tradingDay, CompletableFuture<Result> future) {}

  private static final int MAX_SUBMISSIONS_PER_CYCLE = 1024;

  private final CompletableFuture<Void> connection = new CompletableFuture<>();
  private final Queue<Submission> submissions = new ConcurrentLinkedQueue<>();
  private final Map<Long, Submission> submissionsByTag = new HashMap<>();
  private final AssumedDays assumedDays = new AssumedDays();
  private final Semaphore submissionPermits;

  private final Gateway gateway;
  private volatile boolean available;
  private volatile boolean closed;
  private long nextTag;

  FutureAdapter(Environment environment, ClusterAccess access, GatewaySettings settings)
      throws IOException {
    submissionPermits = new Semaphore(settings.queueCapacity());

    gateway = new Gateway(environment, access, settings, this::completeFuture);
  }

  CompletableFuture<Void> getConnection() {
    return connection;
  }

  int getPartitionCount() {
    return gateway.getPartitionCount();
  }

  int getTradingDay(int partition) {
    return gateway.getTradingDay(partition);
  }

  @Nullable TradingCalendar getCalendar(int partition) {
    return gateway.getCalendar(partition);
  }

  boolean isAvailable() {
    return available;
  }

  /** Thread-safe. The caller then wakes the polling thread. */
  CompletableFuture<Result> submit(Request request) {
    Buffer record = request.copyRecord();
    Submission submission =
        new Submission(
            request.selectPartition(getPartitionCount()),
            record,
            assumedDays.restoreSign(record, request.getTradingDay()),
            new CompletableFuture<>());
    if (closed) {
      // Refusing other submissions would run their dependent actions, which may call this method.
      refuseSubmission(submission, Reason.CLOSED);
      return submission.future;
    }
    if (submissionPermits.tryAcquire()) {
      submissions.add(submission);
    } else {
      refuseSubmission(submission, Reason.OVERLOADED);
    }
    // Read after the insertion, so that either this thread or close() finds the submission.
    if (closed) {
      refuseQueuedSubmissions();
    }
    return submission.future;
  }

  @Override
  public int doWork(long nowNs) {
    int workCount = transferSubmissions() + gateway.doWork(nowNs);
    available = gateway.isAvailable();

    try {
      if (!connection.isDone() && gateway.finishConnect()) {
        connection.complete(null);
      }
    } catch (ConnectException e) {
      connection.completeExceptionally(e);
    }
    return workCount;
  }

  @Override
  public long getNextDeadlineNs() {
    return gateway.getNextDeadlineNs();
  }

  /** Completes every future. Polling thread only. */
  void close() {
    closed = true;
    available = false;
    gateway.close();
    refuseQueuedSubmissions();
  }

  private int transferSubmissions() {
    int count = 0;
    for (; count < MAX_SUBMISSIONS_PER_CYCLE && !submissions.isEmpty(); count++) {
      Submission submission = submissions.remove();
      Reason refusal =
          gateway.submitRecord(
              submission.partition, submission.record, submission.tradingDay, nextTag);
      if (refusal == null) {
        submissionsByTag.put(nextTag++, submission);
      } else {
        refuseSubmission(submission, refusal);
      }
    }
    submissionPermits.release(count);
    return count;
  }

  private void completeFuture(long tag, Result result) {
    completeSubmission(Objects.requireNonNull(submissionsByTag.remove(tag)), result.copy());
  }

  private void completeSubmission(Submission submission, Result result) {
    assumedDays.recordResult(submission.record, result.getTradingDay());
    submission.future.complete(result);
  }

  private void refuseQueuedSubmissions() {
    for (Submission next = submissions.poll(); next != null; next = submissions.poll()) {
      submissionPermits.release();
      refuseSubmission(next, Reason.CLOSED);
    }
  }

  private void refuseSubmission(Submission submission, Reason reason) {
    int tradingDay =
        Request.resolveTradingDay(submission.tradingDay, getTradingDay(submission.partition));
    completeSubmission(submission, new Result().reset(reason, submission.partition, tradingDay));
  }
}
