package dev.orderpipe.gateway.fix.warmup;

import dev.orderpipe.gateway.auth.AccountSet;
import dev.orderpipe.gateway.auth.ClientRegistry;
import dev.orderpipe.gateway.auth.ClientReloader;
import dev.orderpipe.gateway.auth.Permissions;
import dev.orderpipe.gateway.events.EventRing;
import dev.orderpipe.gateway.events.OrderEvents;
import dev.orderpipe.gateway.fix.FixServer;
import dev.orderpipe.gateway.fix.FixWorker;
import dev.orderpipe.gateway.fix.order.FieldPolicy;
import dev.orderpipe.gateway.fix.store.StoreDirectory;
import dev.orderpipe.gateway.monitoring.GatewayMetrics;
import dev.orderpipe.gateway.net.ConnectionLimit;
import dev.orderpipe.gateway.net.Endpoint;
import dev.orderpipe.io.Clock;
import dev.orderpipe.io.system.SystemClock;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.Selector;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;

/**
 * Makes the JVM compile the FIX path, on a private server whose requests reach no cluster. See
 * journal/fix-engine.md.
 */
public final class FixWarmUp {
  private static final int SESSION_COUNT = 4;
  private static final int MIN_CYCLE_COUNT = 100;
  private static final int MAX_BURST_LENGTH = 4;
  private static final int STORE_BYTES = 1 << 20;

  private FixWarmUp() {}

  /**
   * Runs for {@code duration}, and returns the number of requests. Fills {@code scratchDirectory}.
   */
  public static long sendTraffic(FieldPolicy policy, Duration duration, Path scratchDirectory)
      throws IOException {
    ClientRegistry clients = new ClientRegistry(scratchDirectory);
    String password =
        clients.addClient(WarmUpClient.NAME, new Permissions(AccountSet.parse("1"), Set.of()));
    Clock clock = new SystemClock();
    AcceptingPipeline pipeline = new AcceptingPipeline(Instant.now());
    StoreDirectory stores =
        new StoreDirectory(scratchDirectory.resolve("stores"), STORE_BYTES, EventRing.MIN_BYTES);
    var shared =
        new FixWorker.Shared(
            pipeline,
            OrderEvents.createUnconnected(clock),
            /* gatewayId= */ 1,
            () -> {},
            clock,
            new ClientReloader(clients, clock),
            stores,
            policy,
            new GatewayMetrics(),
            Runnable::run,
            /* workerCount= */ 1);
    Endpoint endpoint =
        new Endpoint(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null);
    Selector selector = Selector.open();

    ConnectionLimit limit = new ConnectionLimit(SESSION_COUNT, clock);
    try (stores;
        selector;
        FixServer server =
            new FixServer(shared, selector, endpoint, endpoint.openListener(), limit)) {
      for (int index = 0; index < SESSION_COUNT; index++) {
        long endNs = clock.getMonotonicNs() + duration.toNanos() / SESSION_COUNT;
        try (WarmUpClient client = new WarmUpClient(server.getPort(), password, clock)) {
          for (int cycle = 0; cycle < MIN_CYCLE_COUNT || clock.getMonotonicNs() < endNs; cycle++) {
            client.sendRequests(cycle % (MAX_BURST_LENGTH + 1));
            selector.selectNow(key -> ((Runnable) key.attachment()).run());
            server.doWork(clock.getMonotonicNs());
            pipeline.acceptRequests();
            server.doWork(clock.getMonotonicNs());
          }
        }
      }
    }
    return pipeline.acceptRequests();
  }
}
