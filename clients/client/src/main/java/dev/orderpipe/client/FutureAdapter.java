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
  private final Semaphore submissionPermits;

  private final FutureCompleter completer;
  private final Gateway gateway;
  private volatile boolean available;
  private volatile boolean closed;
  private long nextTag;

  FutureAdapter(Environment environment, ClusterAccess access, GatewaySettings settings)
      throws IOException {
    submissionPermits = new Semaphore(settings.queueCapacity());
    completer =
        new FutureCompleter(environment.getClock(), "orderpipe-callback-" + access.principal());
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
    Submission submission =
        new Submission(
            request.selectPartition(getPartitionCount()),
            request.copyRecord(),
            request.getTradingDay(),
            new CompletableFuture<>());
    if (closed || !submissionPermits.tryAcquire()) {
      submission.future.complete(
          createRefusal(submission, closed ? Reason.CLOSED : Reason.OVERLOADED));
      return submission.future;
    }
    submissions.add(submission);
    // Read after the insertion, so that either this thread or close() finds the submission.
    if (closed && submissions.remove(submission)) {
      submission.future.complete(createRefusal(submission, Reason.CLOSED));
    }
    return submission.future;
  }

  @Override
  public int doWork(long nowNs) {
    int workCount = transferSubmissions() + gateway.doWork(nowNs) + completer.doWork(nowNs);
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
    return Math.min(gateway.getNextDeadlineNs(), completer.getNextDeadlineNs());
  }

  /** Completes every future. Polling thread only. */
  void close() {
    closed = true;
    available = false;
    try {
      gateway.close();
    } finally {
      for (Submission next = submissions.poll(); next != null; next = submissions.poll()) {
        completer.addCompletion(next.future, createRefusal(next, Reason.CLOSED));
      }
      completer.close();
    }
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
        completer.addCompletion(submission.future, createRefusal(submission, refusal));
      }
    }
    submissionPermits.release(count);
    return count;
  }

  private void completeFuture(long tag, Result result) {
    Submission submission = Objects.requireNonNull(submissionsByTag.remove(tag));
    completer.addCompletion(submission.future, result.copy());
  }

  private static Result createRefusal(Submission submission, Reason reason) {
    return new Result().reset(reason, submission.partition, submission.tradingDay);
  }
}
