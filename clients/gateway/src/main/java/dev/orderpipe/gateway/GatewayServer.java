package dev.orderpipe.gateway;

import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.gateway.auth.ClientRegistry;
import dev.orderpipe.gateway.dispatch.Dispatcher;
import dev.orderpipe.gateway.dispatch.RequestQuota;
import dev.orderpipe.gateway.fix.order.FieldPolicy;
import dev.orderpipe.gateway.fix.order.OrderApplication;
import dev.orderpipe.gateway.fix.session.SessionContext;
import dev.orderpipe.gateway.http.ApiServer;
import dev.orderpipe.gateway.net.Endpoint;
import dev.orderpipe.gateway.net.TcpServer;
import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Clock;
import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.io.system.scheduling.PollingSettings;
import java.io.IOException;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A gateway process. One thread polls the FIX connections and the cluster session. */
public final class GatewayServer {
  /**
   * The front ends of a gateway.
   *
   * @param fix null to disable FIX
   * @param http null to disable HTTP
   */
  public record FrontEnds(
      @Nullable Endpoint fix,
      @Nullable Endpoint http,
      ClientRegistry clients,
      FieldPolicy fieldPolicy) {}

  /** Bounds the time for which an open FIX session outlives a change of its client's file. */
  private static final long CLIENT_RELOAD_MILLIS = 100;

  /**
   * The thread spins only while its waits are this short, when it nearly fills a core anyway. See
   * journal/fix-engine.md.
   */
  private static final PollingSettings POLLING =
      new PollingSettings(
          /* usesNativeCalls= */ false,
          TimeUnit.MICROSECONDS.toNanos(200),
          /* spinsForDisk= */ false);

  private GatewayServer() {}

  /**
   * Serves clients on the calling thread until the cluster session has ended for good.
   *
   * @param readyListener called once all front ends listen
   * @return the cause of the end
   */
  public static String serveClients(
      ClusterAccess access, GatewaySettings settings, FrontEnds frontEnds, Runnable readyListener)
      throws IOException {
    Selector selector = Selector.open();
    try (SystemEnvironment environment = new SystemEnvironment(POLLING, selector);
        // A process that cannot bind its ports must fail before it fences the one that has them.
        ServerSocketChannel fixListener = openListener(frontEnds.fix);
        ServerSocketChannel httpListener = openListener(frontEnds.http);
        Dispatcher dispatcher = new Dispatcher(environment, access, settings);
        ScheduledExecutorService diskExecutor = Executors.newSingleThreadScheduledExecutor()) {
      while (!dispatcher.finishConnect()) {
        environment.runCycle(dispatcher);
      }
      ClientRegistry clients = frontEnds.clients;
      Clock clock = environment.getClock();
      SessionContext sessions =
          new SessionContext(
              clock,
              clients,
              new RequestQuota(dispatcher),
              diskExecutor,
              new OrderApplication(dispatcher, frontEnds.fieldPolicy));
      sessions.reloadClients();
      var _ =
          diskExecutor.scheduleWithFixedDelay(
              sessions::reloadClients, 0, CLIENT_RELOAD_MILLIS, TimeUnit.MILLISECONDS);
      try (TcpServer fix =
              frontEnds.fix == null
                  ? null
                  : new TcpServer(
                      frontEnds.fix,
                      Objects.requireNonNull(fixListener),
                      selector,
                      sessions::createConnection);
          var _ =
              frontEnds.http == null
                  ? null
                  : ApiServer.start(
                      frontEnds.http, Objects.requireNonNull(httpListener), clients, dispatcher)) {
        readyListener.run();
        Agent agent = fix == null ? dispatcher : new PollingCycle(fix, dispatcher, clock);
        String stopCause;
        while ((stopCause = dispatcher.findStopCause()) == null) {
          environment.runCycle(agent);
        }
        // Answers the waiting HTTP requests while their connections are open.
        dispatcher.stopAcceptingCalls();
        return stopCause;
      }
    }
  }

  private static @Nullable ServerSocketChannel openListener(@Nullable Endpoint endpoint)
      throws IOException {
    return endpoint == null ? null : endpoint.openListener();
  }

  /** Forwards requests, and then reports, in the cycle in which they arrive. */
  private record PollingCycle(TcpServer fix, Dispatcher dispatcher, Clock clock) implements Agent {
    @Override
    public int doWork(long nowNs) {
      return fix.doWork(nowNs) + dispatcher.doWork(clock.getMonotonicNs()) + fix.doWork(nowNs);
    }

    @Override
    public long getNextDeadlineNs() {
      return Math.min(fix.getNextDeadlineNs(), dispatcher.getNextDeadlineNs());
    }
  }
}
