package dev.orderpipe.workload.load;

import dev.orderpipe.client.Gateway;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.client.ResultHandler;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.workload.send.GatewayGroup;
import dev.orderpipe.workload.send.RequestSource;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import org.agrona.collections.IntArrayQueue;

/** Sends the requests before or after a run in a closed loop, each until the cluster answers it. */
public final class BulkRequests implements RequestSource {
  static final long RETRY_INTERVAL_NS = 10_000_000;

  /** Funds over 100,000 accounts per second at a round trip of 50 ms. */
  private static final int MAX_PENDING_REQUESTS = 8192;

  private final GatewayGroup gateways;
  private final IntSupplier count;
  private final IntFunction<Request> requestsByIndex;
  private final ResultHandler handler;
  private final IntArrayQueue failedIndexes = new IntArrayQueue(-1);
  private int maxPendingCount = MAX_PENDING_REQUESTS;
  private int nextIndex;
  private int answeredCount;
  private int pendingCount;
  private long retryTimeNs;
  private Reason lastFailure = Reason.TIMEOUT;

  /**
   * The tag that {@code handler} receives is the request's index. An earlier step may determine
   * {@code count}.
   */
  public BulkRequests(
      GatewayGroup gateways,
      IntSupplier count,
      IntFunction<Request> requestsByIndex,
      ResultHandler handler) {
    this.gateways = gateways;
    this.count = count;
    this.requestsByIndex = requestsByIndex;
    this.handler = handler;
  }

  /** Returns this object. */
  public BulkRequests setMaxPendingCount(int count) {
    maxPendingCount = count;
    return this;
  }

  @Override
  public boolean submitDueRequests(long nowNs) {
    Gateway gateway = gateways.selectGateway();
    while (nowNs >= getNextDeadlineNs()) {
      int index = failedIndexes.isEmpty() ? nextIndex++ : failedIndexes.removeInt();
      Reason refusal = gateway.submit(requestsByIndex.apply(index), index);
      if (refusal == null) {
        pendingCount++;
      } else {
        scheduleRetry(index, refusal, nowNs);
      }
    }
    return false;
  }

  @Override
  public void onResult(long index, Result result, long nowNs) {
    pendingCount--;
    if (result.getReason().isFromCluster()) {
      answeredCount++;
      handler.onResult(index, result);
    } else {
      scheduleRetry((int) index, result.getReason(), nowNs);
    }
  }

  @Override
  public long getNextDeadlineNs() {
    boolean canSubmit =
        answeredCount + pendingCount < count.getAsInt() && pendingCount < maxPendingCount;
    return canSubmit ? retryTimeNs : Long.MAX_VALUE;
  }

  @Override
  public boolean isFinished() {
    return answeredCount == count.getAsInt();
  }

  int getAnsweredCount() {
    return answeredCount;
  }

  Reason getLastFailure() {
    return lastFailure;
  }

  private void scheduleRetry(int index, Reason failure, long nowNs) {
    failedIndexes.addInt(index);
    lastFailure = failure;
    retryTimeNs = nowNs + RETRY_INTERVAL_NS;
  }
}
