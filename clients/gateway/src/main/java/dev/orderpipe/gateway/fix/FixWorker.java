package dev.orderpipe.gateway.fix;

import dev.orderpipe.gateway.auth.ClientReloader;
import dev.orderpipe.gateway.dispatch.Pipeline;
import dev.orderpipe.gateway.dispatch.PipelineChannel;
import dev.orderpipe.gateway.dispatch.RequestQuota;
import dev.orderpipe.gateway.events.OrderEvents;
import dev.orderpipe.gateway.fix.order.FieldPolicy;
import dev.orderpipe.gateway.fix.order.OrderApplication;
import dev.orderpipe.gateway.fix.session.SessionContext;
import dev.orderpipe.gateway.fix.store.StoreDirectory;
import dev.orderpipe.gateway.monitoring.GatewayMetrics;
import dev.orderpipe.gateway.net.IoLoop;
import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Clock;
import java.nio.channels.Selector;
import java.util.concurrent.Executor;

/**
 * The FIX sessions of one thread, from their sockets to their stores. Only requests and results
 * cross to the polling thread. See journal/gateway-capacity.md.
 */
public final class FixWorker implements Agent, AutoCloseable {
  /**
   * What the workers of a gateway share. {@code diskExecutor} opens the clients' files and stores.
   */
  public record Shared(
      Pipeline cluster,
      OrderEvents events,
      int gatewayId,
      Runnable wakeUpPollingThread,
      Clock clock,
      ClientReloader clients,
      StoreDirectory stores,
      FieldPolicy policy,
      GatewayMetrics metrics,
      Executor diskExecutor,
      int workerCount) {}

  private static final int TOTAL_WEIGHT = 256;

  /**
   * The time that the cluster session and the feed's thread take for a request, relative to that of
   * its session thread. The kernel moves the feed's thread to the polling thread's core, which so
   * is the least busy one.
   */
  private static final double CLUSTER_COST = 0.26;

  private final PipelineChannel channel;
  private final OrderApplication application;
  private final IoLoop loop;

  /**
   * The polling thread runs the worker with {@code index} 0. {@code wakeUpAction} is as in {@link
   * IoLoop}.
   */
  public FixWorker(Shared shared, int index, Selector selector, Runnable wakeUpAction) {
    channel = new PipelineChannel(shared.cluster, shared.wakeUpPollingThread, wakeUpAction);
    application =
        new OrderApplication(
            new OrderApplication.Context(
                channel,
                shared.events,
                shared.gatewayId,
                shared.policy,
                shared.stores::openJournal,
                shared.clock,
                wakeUpAction));
    if (index == 0) {
      application.cancelOrdersOfPreviousProcess();
    }
    SessionContext sessions =
        new SessionContext(
            shared.clock,
            shared.clients,
            shared.stores,
            new RequestQuota(channel, shared.workerCount),
            shared.metrics,
            shared.diskExecutor,
            application);
    loop =
        new IoLoop(
            selector,
            wakeUpAction,
            computeWeight(index, shared.workerCount),
            sessions::createConnection);
  }

  public IoLoop getLoop() {
    return loop;
  }

  /** Only for the polling thread. Returns the number of requests. */
  public int forwardRequests() {
    return channel.forwardRequests();
  }

  @Override
  public int doWork(long nowNs) {
    return channel.deliverResults() + application.doWork(nowNs) + loop.doWork(nowNs);
  }

  @Override
  public long getNextDeadlineNs() {
    return Math.min(loop.getNextDeadlineNs(), application.getNextDeadlineNs());
  }

  /**
   * Call it on the worker's thread. No further report is stored, so the clients will resend their
   * unanswered requests.
   */
  @Override
  public void close() {
    loop.shutDown("the gateway is stopping");
  }

  /** Gives all threads the same load, of which the first has the cluster session. */
  private static int computeWeight(int index, int workerCount) {
    double firstShare = Math.max(0, (1 + CLUSTER_COST) / workerCount - CLUSTER_COST);
    return (int)
        Math.round(TOTAL_WEIGHT * (index == 0 ? firstShare : (1 - firstShare) / (workerCount - 1)));
  }
}
