package dev.orderpipe.client;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.partition.PartitionMap;
import java.io.IOException;
import java.net.ConnectException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Moves requests from any thread to a {@link Gateway}, and completes their futures. */
final class FutureAdapter implements Agent {
  private static final int MAX_SUBMISSIONS_PER_CYCLE = 1024;

  private final CompletableFuture<Void> connection = new CompletableFuture<>();
  private final FutureTable pendingFutures = new FutureTable();
  private final Request submission = new Request();
  private final Environment environment;
  private final int queueCapacity;

  private final FutureCompleter completer;
  private final Gateway gateway;
  private volatile boolean available;

  /** Guards {@link #newSubmissions} and {@link #closed}. */
  private final Object submissionLock = new Object();

  private SubmissionBuffer newSubmissions = new SubmissionBuffer();
  private boolean closed;

  /** The polling thread drains these without the lock, and then swaps the two buffers. */
  private SubmissionBuffer takenSubmissions = new SubmissionBuffer();

  FutureAdapter(Environment environment, ClusterAccess access, GatewaySettings settings)
      throws IOException {
    this.environment = environment;
    queueCapacity = settings.queueCapacity();

    completer =
        new FutureCompleter(environment.getClock(), "orderpipe-callback-" + access.principal());
    gateway = new Gateway(environment, access, settings, this::completeFuture);
  }

  CompletableFuture<Void> getConnection() {
    return connection;
  }

  void setDataLossHandler(Consumer<DataLoss> handler) {
    gateway.setDataLossHandler(handler);
  }

  PartitionMap getPartitionMap() {
    return gateway.getPartitionMap();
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

  /** Thread-safe. */
  CompletableFuture<Result> submit(Request request) {
    int partition = request.selectPartition(getPartitionMap());
    CompletableFuture<Result> future = new CompletableFuture<>();
    boolean isFirst;
    synchronized (submissionLock) {
      if (closed || newSubmissions.size() >= queueCapacity) {
        Reason refusal = closed ? Reason.CLOSED : Reason.OVERLOADED;
        return CompletableFuture.completedFuture(createRefusal(refusal, partition, request));
      }
      isFirst = newSubmissions.size() == 0;
      newSubmissions.addRequest(request, future);
    }
    if (isFirst) {
      environment.wakeUp();
    }
    return future;
  }

  @Override
  public int doWork(long nowNs) {
    int workCount = transferSubmissions() + gateway.doWork(nowNs) + completer.doWork(nowNs);
    if (available != gateway.isAvailable()) {
      available = gateway.isAvailable();
    }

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
    synchronized (submissionLock) {
      closed = true;
    }
    available = false;
    try {
      gateway.close();
    } finally {
      // The closed gateway refuses each submission.
      int count;
      do {
        count = transferSubmissions();
      } while (count > 0);
      completer.close();
    }
  }

  private int transferSubmissions() {
    if (takenSubmissions.size() == 0) {
      synchronized (submissionLock) {
        if (newSubmissions.size() > 0) {
          SubmissionBuffer drained = takenSubmissions;
          takenSubmissions = newSubmissions;
          newSubmissions = drained;
        }
      }
    }
    SubmissionBuffer submissions = takenSubmissions;
    int count = Math.min(submissions.size(), MAX_SUBMISSIONS_PER_CYCLE);
    for (int index = 0; index < count; index++) {
      int tag = pendingFutures.addFuture(submissions.removeOldest(submission));
      Reason refusal = gateway.submit(submission, tag);
      if (refusal != null) {
        completeFuture(
            tag, createRefusal(refusal, submission.selectPartition(getPartitionMap()), submission));
      }
    }
    return count;
  }

  private static Result createRefusal(Reason reason, int partition, Request request) {
    return new Result()
        .reset(
            reason, partition == Request.ALL_PARTITIONS ? 0 : partition, request.getTradingDay());
  }

  private void completeFuture(long tag, Result result) {
    completer.addCompletion(pendingFutures.removeFuture((int) tag), result.copy());
  }
}
