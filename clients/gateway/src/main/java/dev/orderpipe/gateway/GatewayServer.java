package dev.orderpipe.gateway;

import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.client.DataLoss;
import dev.orderpipe.client.Gateway;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.client.SessionRefusedException;
import dev.orderpipe.gateway.auth.ClientRegistry;
import dev.orderpipe.gateway.auth.ClientReloader;
import dev.orderpipe.gateway.dispatch.Dispatcher;
import dev.orderpipe.gateway.fix.FixServer;
import dev.orderpipe.gateway.fix.FixWorker;
import dev.orderpipe.gateway.fix.order.FieldPolicy;
import dev.orderpipe.gateway.fix.store.StoreDirectory;
import dev.orderpipe.gateway.http.ApiHandler;
import dev.orderpipe.gateway.http.ApiServer;
import dev.orderpipe.gateway.monitoring.GatewayMetrics;
import dev.orderpipe.gateway.net.ConnectionLimit;
import dev.orderpipe.gateway.net.Endpoint;
import dev.orderpipe.gateway.net.TlsIdentity;
import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Clock;
import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.io.system.linux.Linux;
import dev.orderpipe.io.system.scheduling.PollingSettings;
import dev.orderpipe.io.system.scheduling.ThreadScheduling;
import dev.orderpipe.io.system.scheduling.Threads;
import java.io.Closeable;
import java.io.IOException;
import java.net.ConnectException;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A gateway process. The polling thread has the cluster session, and shares the FIX sessions with
 * one further thread per core.
 */
public final class GatewayServer implements Closeable {
  /** The FIX front end. */
  public record FixSettings(Endpoint endpoint, FieldPolicy fieldPolicy) {}

  /** The front ends of a gateway, each null if it is disabled. FIX requires {@code stores}. */
  public record FrontEnds(
      @Nullable FixSettings fix,
      @Nullable Endpoint http,
      @Nullable Endpoint metrics,
      ClientRegistry clients,
      @Nullable StoreDirectory stores) {}

  private static final Logger LOG = LoggerFactory.getLogger(GatewayServer.class);
  private static final Duration CLUSTER_TIMEOUT = Duration.ofSeconds(60);

  /** How long a stopping gateway serves on, until the audit has the orders that it rejected. */
  private static final Duration AUDIT_DRAIN_TIMEOUT = Duration.ofSeconds(10);

  /** How long a fenced process may take to leave the stores. */
  private static final Duration STORE_LOCK_TIMEOUT = Duration.ofSeconds(15);

  private static final Duration TLS_RELOAD_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_IO_THREADS = 8;

  /** Closed in the reverse order of their creation. */
  private final Deque<Closeable> resources = new ArrayDeque<>();

  private final List<Agent> agents = new ArrayList<>();

  private final GatewayMetrics metrics = new GatewayMetrics();
  private final int coreCount = Runtime.getRuntime().availableProcessors();
  private final Selector selector = Selector.open();

  /** No thread spins, because the kernel needs an idle core to place the feed's thread. */
  private final SystemEnvironment environment =
      new SystemEnvironment(PollingSettings.PORTABLE, selector);

  private final Clock clock = environment.getClock();
  private final ConnectionLimit limit =
      new ConnectionLimit(ConnectionLimit.computeMaxCount(), clock);

  /** Reads the files of clients that connect. */
  private final ExecutorService diskExecutor =
      Executors.newSingleThreadExecutor(createThreadFactory("authenticate"));

  private @Nullable Consumer<DataLoss> dataLossHandler;
  private volatile boolean isStopRequested;

  public GatewayServer() throws IOException {
    resources.push(environment::close);
    resources.push(diskExecutor::shutdown);
    // Loads the classes of that call, which would later discard the code of the warm-up.
    Threads.join(Threads.startDaemon("load-classes", GatewayServer::requestShortTimeSlice));
  }

  /** See {@link Gateway#setDataLossHandler}. Call it before {@link #serveClients}. */
  public void setDataLossHandler(Consumer<DataLoss> handler) {
    dataLossHandler = handler;
  }

  /**
   * Serves clients on the calling thread, which must also call {@link #close}.
   *
   * @param readyListener called once all front ends listen
   * @return why the cluster session has ended for good, or null after {@link #requestStop}
   */
  public @Nullable String serveClients(
      ClusterAccess access, GatewaySettings settings, FrontEnds frontEnds, Runnable readyListener)
      throws IOException {
    FixSettings fix = frontEnds.fix;
    // A process that cannot bind its ports must fail before it fences the one that has them.
    ServerSocketChannel fixListener = openListener(fix == null ? null : fix.endpoint);
    ServerSocketChannel httpListener = openListener(frontEnds.http);
    ServerSocketChannel metricsListener = openListener(frontEnds.metrics);
    Dispatcher dispatcher = new Dispatcher(environment, access, settings);
    resources.push(dispatcher::close);
    if (dataLossHandler != null) {
      dispatcher.setDataLossHandler(dataLossHandler);
    }
    awaitCluster(dispatcher);
    agents.add(dispatcher);
    ClientReloader clients = startReloading(frontEnds);
    addMetrics(dispatcher);
    EventService events =
        new EventService(dispatcher, access, awaitStores(frontEnds.stores, dispatcher));
    resources.push(events);
    events.addMetrics(metrics);
    if (httpListener != null || metricsListener != null) {
      ApiServer http = new ApiServer(Math.min(coreCount, MAX_IO_THREADS), limit, metrics);
      resources.push(http::close);
      if (httpListener != null) {
        http.serveApi(
            Objects.requireNonNull(frontEnds.http),
            httpListener,
            new ApiHandler(clients, diskExecutor, dispatcher, events.events));
      }
      if (metricsListener != null) {
        http.serveMetrics(Objects.requireNonNull(frontEnds.metrics), metricsListener);
      }
    }
    // Closed after FIX, whose unanswered requests are thus asked for again after a restart, but
    // while the HTTP connections can still carry the results.
    resources.push(dispatcher::close);
    if (fix != null) {
      StoreDirectory stores = Objects.requireNonNull(frontEnds.stores);
      var shared =
          new FixWorker.Shared(
              dispatcher,
              events.events,
              access.principal(),
              environment::wakeUp,
              clock,
              clients,
              stores,
              fix.fieldPolicy,
              metrics,
              diskExecutor,
              Math.min(coreCount, MAX_IO_THREADS));
      startFix(shared, fix.endpoint, Objects.requireNonNull(fixListener));
    }
    // Every request passes this thread twice, so it must not wait for another's time slice. The
    // threads that it has started keep the default one.
    requestShortTimeSlice();
    readyListener.run();
    Agent cycle = new PollingCycle(agents.toArray(Agent[]::new), clock);
    while (dispatcher.findStopCause() == null && !isStopRequested) {
      environment.runCycle(cycle);
      events.checkThreads();
    }
    long deadlineNs = clock.getMonotonicNs() + AUDIT_DRAIN_TIMEOUT.toNanos();
    while (dispatcher.hasPendingRejections()
        && dispatcher.findRefusalReason() == null
        && clock.getMonotonicNs() < deadlineNs) {
      environment.runCycle(cycle);
    }
    return dispatcher.findStopCause();
  }

  /** Makes {@link #serveClients} return. Thread-safe. */
  public void requestStop() {
    isStopRequested = true;
    environment.wakeUp();
  }

  @Override
  public void close() throws IOException {
    if (!resources.isEmpty()) {
      try (Closeable _ = this) {
        resources.pop().close();
      }
    }
  }

  /** Outlasts the library's connect timeout, because a gateway may start during an outage. */
  private void awaitCluster(Dispatcher dispatcher) throws IOException {
    long deadlineNs = clock.getMonotonicNs() + CLUSTER_TIMEOUT.toNanos();
    boolean hasWarned = false;
    while (!isStopRequested) {
      try {
        if (dispatcher.finishConnect()) {
          return;
        }
      } catch (ConnectException e) {
        if (e instanceof SessionRefusedException || clock.getMonotonicNs() >= deadlineNs) {
          throw e;
        }
        if (!hasWarned) {
          LOG.warn("Waiting up to {} s: {}", CLUSTER_TIMEOUT.toSeconds(), e.getMessage());
          hasWarned = true;
        }
      }
      environment.runCycle(dispatcher);
    }
  }

  /** Returns null if the process that this one has fenced keeps {@code stores}. */
  private @Nullable StoreDirectory awaitStores(
      @Nullable StoreDirectory stores, Dispatcher dispatcher) throws IOException {
    long deadlineNs = clock.getMonotonicNs() + STORE_LOCK_TIMEOUT.toNanos();
    while (stores != null && !stores.tryLockDirectory()) {
      if (clock.getMonotonicNs() >= deadlineNs || isStopRequested) {
        return null;
      }
      environment.runCycle(dispatcher);
    }
    return stores;
  }

  private @Nullable ServerSocketChannel openListener(@Nullable Endpoint endpoint)
      throws IOException {
    if (endpoint == null) {
      return null;
    }
    ServerSocketChannel listener = endpoint.openListener();
    resources.push(listener);
    return listener;
  }

  private ClientReloader startReloading(FrontEnds frontEnds) {
    ClientReloader clients = new ClientReloader(frontEnds.clients, clock);
    clients.watchDirectory();
    clients.reloadClients();
    resources.push(clients);
    repeatTask("reload-clients", clients::reloadClients, ClientReloader.RELOAD_INTERVAL);
    Stream.of(frontEnds.fix == null ? null : frontEnds.fix.endpoint, frontEnds.http)
        .<TlsIdentity>mapMulti(
            (endpoint, identities) -> {
              if (endpoint != null && endpoint.tls() != null) {
                identities.accept(endpoint.tls());
              }
            })
        .distinct()
        .forEach(tls -> repeatTask("reload-tls", tls::reloadIfChanged, TLS_RELOAD_INTERVAL));
    return clients;
  }

  private void repeatTask(String threadName, Runnable task, Duration interval) {
    ScheduledExecutorService executor =
        Executors.newSingleThreadScheduledExecutor(createThreadFactory(threadName));
    resources.push(executor::shutdown);
    var _ = executor.scheduleWithFixedDelay(task, 0, interval.toNanos(), TimeUnit.NANOSECONDS);
  }

  private void startFix(FixWorker.Shared shared, Endpoint endpoint, ServerSocketChannel listener)
      throws IOException {
    FixServer server = new FixServer(shared, selector, endpoint, listener, limit);
    resources.push(server::close);
    // Requests are forwarded in the cycle in which they arrive.
    agents.addFirst(server);
    metrics.addMetric(
        "store_allocation_failures_total",
        "Times that a FIX session's store could not grow.",
        shared.stores()::getAllocationFailureCount);
  }

  private void addMetrics(Dispatcher dispatcher) {
    metrics.addMetric(
        "available",
        "1 while every partition accepts this gateway's orders.",
        () -> dispatcher.findRefusalReason() == null ? 1 : 0);
    metrics.addMetric(
        "omitted_audit_rows_total",
        "Orders that the gateway rejected, of which the audit has only the number.",
        dispatcher::getOmittedRejectionCount);
    metrics.addMetric("connections", "Open FIX and HTTP connections.", limit::getCount);
    metrics.addMetric("max_connections", "The limit on connections.", limit::getMaxCount);
    metrics.addMetric(
        "connection_overflows_total",
        "Connections that were closed because of that limit.",
        limit::getOverflowCount);
  }

  private static void requestShortTimeSlice() {
    if (Linux.isAvailable()) {
      ThreadScheduling.requestShortTimeSlice(/* threadId= */ 0);
    }
  }

  private static ThreadFactory createThreadFactory(String name) {
    return Thread.ofPlatform().daemon().name(name).factory();
  }

  private static final class PollingCycle implements Agent {
    private final Agent[] agents;
    private final Clock clock;

    PollingCycle(Agent[] agents, Clock clock) {
      this.agents = agents;
      this.clock = clock;
    }

    @Override
    public int doWork(long nowNs) {
      int workCount = 0;
      for (Agent agent : agents) {
        workCount += agent.doWork(workCount == 0 ? nowNs : clock.getMonotonicNs());
      }
      return workCount;
    }

    @Override
    public long getNextDeadlineNs() {
      long deadlineNs = Long.MAX_VALUE;
      for (Agent agent : agents) {
        deadlineNs = Math.min(deadlineNs, agent.getNextDeadlineNs());
      }
      return deadlineNs;
    }
  }
}
