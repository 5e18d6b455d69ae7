package dev.orderpipe.gateway.dispatch;

import dev.orderpipe.client.GatewayRejection;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.client.TradingCalendar;
import dev.orderpipe.gateway.net.RunQueue;
import dev.orderpipe.protocol.Reason;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The cluster, as one session thread sees it. Its requests pass to the polling thread, and their
 * results back, each in their order. Even a refusal arrives as a result. It allocates only while
 * the number of unanswered requests grows, which {@link RequestQuota} bounds.
 */
public final class PipelineChannel implements Pipeline {
  /** It belongs to the thread that has last taken it from a queue. */
  private final class Call extends RunQueue.Entry<Call> implements Listener {
    final byte[] savedRequest = new byte[Request.SAVED_BYTES];
    final Result result = createRefusal(Reason.CLOSED);
    @Nullable Listener listener;
    long historyId;

    @Override
    public void onResult(Result clusterResult) {
      clusterResult.copyTo(result);
      historyId = cluster.getHistoryId(clusterResult);
      answeredCalls.addEntry(this);
    }
  }

  private final Pipeline cluster;
  private final RunQueue<Call> submittedCalls;
  private final RunQueue<Call> answeredCalls;

  // These belong to the session thread.
  private final Deque<Call> idleCalls = new ArrayDeque<>();
  private long deliveredHistoryId;

  /** Belongs to the polling thread. */
  private final Request forwardedRequest = new Request();

  /**
   * The two actions must be thread-safe, and cause calls of {@link #forwardRequests} and {@link
   * #deliverResults}.
   */
  public PipelineChannel(
      Pipeline cluster, Runnable wakeUpPollingThread, Runnable wakeUpSessionThread) {
    this.cluster = cluster;
    submittedCalls = new RunQueue<>(wakeUpPollingThread);
    answeredCalls = new RunQueue<>(wakeUpSessionThread);
  }

  /** Only for the polling thread. Returns the number of requests. */
  public int forwardRequests() {
    int count = 0;
    for (Call call; (call = submittedCalls.pollEntry()) != null; count++) {
      Reason refusal = cluster.submitRequest(forwardedRequest.restoreFrom(call.savedRequest), call);
      if (refusal != null) {
        call.onResult(createRefusal(refusal));
      }
    }
    return count;
  }

  /** Only for the session thread. Returns the number of results. */
  public int deliverResults() {
    int count = 0;
    for (Call call; (call = answeredCalls.pollEntry()) != null; count++) {
      Listener listener = Objects.requireNonNull(call.listener);
      call.listener = null;
      deliveredHistoryId = call.historyId;
      listener.onResult(call.result);
      idleCalls.push(call);
    }
    return count;
  }

  @Override
  public @Nullable Reason submitRequest(Request request, Listener listener) {
    Call call = idleCalls.isEmpty() ? new Call() : idleCalls.pop();
    request.saveTo(call.savedRequest);
    call.listener = listener;
    submittedCalls.addEntry(call);
    return null;
  }

  @Override
  public void recordRejection(GatewayRejection rejection) {
    cluster.recordRejection(rejection);
  }

  @Override
  public boolean isAvailable(int partition) {
    return cluster.isAvailable(partition);
  }

  @Override
  public boolean isBacklogged() {
    return cluster.isBacklogged();
  }

  @Override
  public long getHistoryId(Result result) {
    return deliveredHistoryId;
  }

  @Override
  public long findHistoryId(int partition, long sequence) {
    return cluster.findHistoryId(partition, sequence);
  }

  @Override
  public int getPartitionCount() {
    return cluster.getPartitionCount();
  }

  @Override
  public int getPartition(long account) {
    return cluster.getPartition(account);
  }

  @Override
  public @Nullable TradingCalendar getCalendar(int partition) {
    return cluster.getCalendar(partition);
  }

  private static Result createRefusal(Reason reason) {
    return Result.create(reason, 0, Request.UNDATED, Result.NO_SEQUENCE, /* duplicate= */ false);
  }
}
