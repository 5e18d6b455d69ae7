package dev.orderpipe.gateway.dispatch;

import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.client.Gateway;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.TradingCalendar;
import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.Reason;
import java.io.IOException;
import java.net.ConnectException;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Shares one cluster session between the front ends, and routes each result to its listener. */
public final class Dispatcher implements Pipeline, BlockingPipeline, Agent, AutoCloseable {
  private record Call(Request request, CompletableFuture<Answer> answer) {}

  /** One entry per request that the library holds, which its queue capacity bounds. */
  private final Long2ObjectHashMap<Listener> listenersByTag = new Long2ObjectHashMap<>();

  /** One entry per blocked thread, so at most one per connection. */
  private final Queue<Call> calls = new ConcurrentLinkedQueue<>();

  private final Environment environment;
  private final Gateway gateway;
  private final long clusterId;
  private long nextTag;
  private volatile @Nullable Reason refusalReason = Reason.UNAVAILABLE;
  private volatile boolean isClosed;

  public Dispatcher(Environment environment, ClusterAccess access, GatewaySettings settings)
      throws IOException {
    this.environment = environment;
    clusterId = access.config().clusterId();
    gateway =
        new Gateway(
            environment,
            access,
            settings,
            (tag, result) -> listenersByTag.remove(tag).onResult(result));
  }

  /** See {@link Gateway#finishConnect}. */
  public boolean finishConnect() throws ConnectException {
    return gateway.finishConnect();
  }

  /** Returns why the session has ended for good, or null while it lasts. */
  public @Nullable String findStopCause() {
    if (gateway.hasLostDecisions()) {
      return "the cluster lacks decisions that this gateway has received: its data was reverted or"
          + " restored. Reconcile before starting the gateway again";
    }
    return gateway.isFenced() ? "another process has connected with this gateway ID" : null;
  }

  @Override
  public @Nullable Reason submitRequest(Request request, Listener listener) {
    Reason refusal = gateway.submit(request, nextTag);
    if (refusal == null) {
      listenersByTag.put(nextTag++, listener);
    }
    return refusal;
  }

  @Override
  public Answer awaitAnswer(Request request) {
    Call call = new Call(request, new CompletableFuture<>());
    calls.add(call);
    environment.wakeUp();
    // Read after the insertion, so that either this thread or close() finds the call.
    if (isClosed) {
      refuseCalls();
    }
    return call.answer.join();
  }

  @Override
  public @Nullable Reason findRefusalReason() {
    return refusalReason;
  }

  @Override
  public boolean isAvailable(int partition) {
    return gateway.isAvailable(partition);
  }

  @Override
  public int getTradingDay(long account) {
    return gateway.getTradingDay(gateway.getPartition(account));
  }

  @Override
  public long getClusterId() {
    return clusterId;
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
      submitCall(call);
    }
    int workCount = gateway.doWork(nowNs);
    refusalReason = gateway.findRefusalReason();
    return workCount;
  }

  @Override
  public long getNextDeadlineNs() {
    return gateway.getNextDeadlineNs();
  }

  /** Reports every pending request as unknown or refused. */
  @Override
  public void close() {
    stopAcceptingCalls();
    gateway.close();
  }

  /** Refuses the queued and all later calls of {@link #awaitAnswer}. */
  public void stopAcceptingCalls() {
    isClosed = true;
    refusalReason = Reason.CLOSED;
    refuseCalls();
  }

  private void submitCall(Call call) {
    Reason refusal =
        submitRequest(
            call.request, result -> call.answer.complete(Answer.fromResult(result.copy())));
    if (refusal != null) {
      call.answer.complete(new Answer.Undecided(refusal));
    }
  }

  private void refuseCalls() {
    for (Call call = calls.poll(); call != null; call = calls.poll()) {
      call.answer.complete(new Answer.Undecided(Reason.CLOSED));
    }
  }
}
