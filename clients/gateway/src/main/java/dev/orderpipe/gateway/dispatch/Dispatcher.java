package dev.orderpipe.gateway.dispatch;

import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.client.DataLoss;
import dev.orderpipe.client.Gateway;
import dev.orderpipe.client.GatewayRejection;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.client.TradingCalendar;
import dev.orderpipe.gateway.monitoring.EventLog;
import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.partition.PartitionMap;
import java.io.IOException;
import java.net.ConnectException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Shares one cluster session between the front ends, and routes each result to its listener. */
public final class Dispatcher implements Pipeline, SharedPipeline, Agent, AutoCloseable {
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Call(byte[] savedRequest, Consumer<DispatchResult> listener) {}

  /** Each connection has one call at a time, but that of a closed one remains until its answer. */
  private static final int MAX_PENDING_CALLS = 16_384;

  /** One entry per request that the library holds, which its queue capacity bounds. */
  private final List<@Nullable Listener> listenersByTag = new ArrayList<>();

  /** The indexes of {@link #listenersByTag} that are free. The latest one is still in the cache. */
  private final IntArrayList freeTags = new IntArrayList();

  /** The calls that the polling thread has yet to submit. */
  private final Queue<Call> calls = new ConcurrentLinkedQueue<>();

  private final Request callRequest = new Request();
  private final Environment environment;
  private final Gateway gateway;

  private final EventLog log;
  private final RejectionRecorder rejections;
  private int pendingCallCount;
  private volatile @Nullable Reason refusalReason = Reason.UNAVAILABLE;
  private volatile boolean isClosed;
  private volatile boolean isBacklogged;

  /** It is replaced instead of changed, because other threads read it. */
  private volatile BitSet unavailablePartitions = new BitSet();

  public Dispatcher(Environment environment, ClusterAccess access, GatewaySettings settings)
      throws IOException {
    this.environment = environment;
    log = new EventLog(environment.getClock(), "HTTP requests were refused");

    gateway = new Gateway(environment, access, settings, this::onResult);
    rejections = new RejectionRecorder(this::submitRequest, environment.getClock());
  }

  /** See {@link Gateway#finishConnect}. */
  public boolean finishConnect() throws ConnectException {
    return gateway.finishConnect();
  }

  /** See {@link Gateway#setDataLossHandler}. */
  public void setDataLossHandler(Consumer<DataLoss> handler) {
    gateway.setDataLossHandler(handler);
  }

  /** Returns why the session has ended for good, or null while it lasts. */
  public @Nullable String findStopCause() {
    if (gateway.hasLostDecisions()) {
      return "the cluster lacks decisions that this gateway has received: its data was reverted or"
          + " restored. Reconcile before starting the gateway again";
    }
    if (gateway.isKeyRevoked()) {
      return "an operator has revoked the key of this gateway; 'orderpipe issue-key' writes a new"
          + " one";
    }
    return gateway.isFenced() ? "another process has connected with this gateway ID" : null;
  }

  @Override
  public @Nullable Reason submitRequest(Request request, Listener listener) {
    if (freeTags.isEmpty()) {
      freeTags.addInt(listenersByTag.size());
      listenersByTag.add(null);
    }
    int lastIndex = freeTags.size() - 1;
    Reason refusal = gateway.submit(request, freeTags.getInt(lastIndex));
    if (refusal == null) {
      listenersByTag.set(freeTags.fastUnorderedRemove(lastIndex), listener);
    }
    return refusal;
  }

  @Override
  public void submitCall(Request request, Consumer<DispatchResult> listener) {
    Call call = new Call(new byte[Request.SAVED_BYTES], listener);
    request.saveTo(call.savedRequest);
    calls.add(call);
    // Read after the insertion, so that either this thread or close() finds the call.
    if (isClosed) {
      refuseCalls();
    }
  }

  @Override
  public void recordRejection(GatewayRejection rejection) {
    rejections.addRejection(rejection);
    environment.wakeUp();
  }

  /** Returns the number of rejected orders that the audit has only counted. */
  public long getOmittedRejectionCount() {
    return rejections.getOmittedTotal();
  }

  /** Returns whether some rejected order has not reached the audit yet. */
  public boolean hasPendingRejections() {
    return rejections.hasPendingRows();
  }

  @Override
  public void flushCalls() {
    if (!calls.isEmpty()) {
      environment.wakeUp();
    }
  }

  @Override
  public @Nullable Reason findRefusalReason() {
    return refusalReason;
  }

  @Override
  public boolean isAvailable(int partition) {
    return !unavailablePartitions.get(partition);
  }

  @Override
  public boolean isBacklogged() {
    return isBacklogged;
  }

  @Override
  public int getTradingDay(long account) {
    return gateway.getTradingDay(gateway.getPartition(account));
  }

  @Override
  public long getHistoryId(Result result) {
    return gateway.getHistoryId(result.getPartition(), result.getSequence());
  }

  @Override
  public long findHistoryId(int partition, long sequence) {
    return gateway.getHistoryId(partition, sequence);
  }

  /** Thread-safe. */
  public PartitionMap getPartitionMap() {
    return gateway.getPartitionMap();
  }

  /** Has every partition of {@link #getPartitionMap}. Thread-safe. */
  public ClusterConfig getConfig() {
    return gateway.getConfig();
  }

  @Override
  public int getPartitionCount() {
    return gateway.getPartitionCount();
  }

  @Override
  public int getPartition(long account) {
    return gateway.getPartition(account);
  }

  @Override
  public @Nullable TradingCalendar getCalendar(int partition) {
    return gateway.getCalendar(partition);
  }

  @Override
  public int doWork(long nowNs) {
    for (Call call = calls.poll(); call != null; call = calls.poll()) {
      startCall(call);
    }
    rejections.submitRows(nowNs);
    int workCount = gateway.doWork(nowNs);
    if (gateway.isBacklogged(0) != isBacklogged) {
      isBacklogged = gateway.isBacklogged(0);
    }
    Reason reason = gateway.findRefusalReason();
    if (reason != null || refusalReason != null) {
      publishAvailability();
      refusalReason = reason;
    }
    return workCount;
  }

  @Override
  public long getNextDeadlineNs() {
    return Math.min(gateway.getNextDeadlineNs(), rejections.getNextDeadlineNs());
  }

  /** Reports every pending request as unknown or refused. */
  @Override
  public void close() {
    isClosed = true;
    refusalReason = Reason.CLOSED;
    refuseCalls();
    gateway.close();
  }

  private void publishAvailability() {
    for (int partition = 0; partition < gateway.getPartitionCount(); partition++) {
      if (gateway.isAvailable(partition) != isAvailable(partition)) {
        BitSet changed = (BitSet) unavailablePartitions.clone();
        changed.flip(partition);
        unavailablePartitions = changed;
      }
    }
  }

  private void onResult(long tag, Result result) {
    Listener listener = Objects.requireNonNull(listenersByTag.set((int) tag, null));
    freeTags.addInt((int) tag);
    listener.onResult(result);
  }

  private void startCall(Call call) {
    Reason refusal =
        pendingCallCount == MAX_PENDING_CALLS
            ? Reason.OVERLOADED
            : submitRequest(
                callRequest.restoreFrom(call.savedRequest),
                result -> {
                  pendingCallCount--;
                  call.listener.accept(DispatchResult.fromResult(result.copy()));
                });
    if (refusal == null) {
      pendingCallCount++;
    } else {
      if (refusal == Reason.OVERLOADED) {
        log.logEvent(
            "HTTP", "overloaded: refusing with " + pendingCallCount + " requests unanswered");
      }
      call.listener.accept(new DispatchResult.Undecided(refusal));
    }
  }

  private void refuseCalls() {
    for (Call call = calls.poll(); call != null; call = calls.poll()) {
      call.listener.accept(new DispatchResult.Undecided(Reason.CLOSED));
    }
  }
}
