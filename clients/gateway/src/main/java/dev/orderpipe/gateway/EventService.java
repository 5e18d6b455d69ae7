package dev.orderpipe.gateway;

import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.feed.exchange.FeedClient;
import dev.orderpipe.feed.exchange.FilteredFeed;
import dev.orderpipe.gateway.dispatch.Dispatcher;
import dev.orderpipe.gateway.events.EventRing;
import dev.orderpipe.gateway.events.FeedFollower;
import dev.orderpipe.gateway.events.OrderEvents;
import dev.orderpipe.gateway.fix.store.StoreDirectory;
import dev.orderpipe.gateway.monitoring.GatewayMetrics;
import dev.orderpipe.io.Clock;
import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.io.system.scheduling.PollingSettings;
import dev.orderpipe.protocol.NodeId;
import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A gateway's {@link OrderEvents}, with their ring and the threads that fill it. */
final class EventService implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(EventService.class);
  private static final int MEMORY_RING_BYTES = 64 << 20;

  /** A backfill's ring is this much smaller, so that its merge leaves the newest events. */
  private static final int BACKFILL_DIVISOR = 4;

  final OrderEvents events;

  private final SystemEnvironment environment = new SystemEnvironment(PollingSettings.PORTABLE);
  private final FeedFollower follower;

  /** Without {@code stores}, which must be locked, the events do not survive the process. */
  EventService(Dispatcher dispatcher, ClusterAccess access, @Nullable StoreDirectory stores)
      throws IOException {
    Clock clock = environment.getClock();
    if (stores == null) {
      LOG.warn(
          "Order events are kept only in memory, so no stream of them resumes after a restart");
    }
    EventRing ring =
        stores == null
            ? createMemoryRing(1)
            : stores.openEventRing(access.config().clusterId(), clock.getEpochMicros());
    events = new OrderEvents(ring, dispatcher::getPartitionMap, clock);
    follower =
        new FeedFollower(
            events,
            (partition, filter) ->
                new FilteredFeed(
                    new FeedClient(
                        environment,
                        dispatcher.getConfig().getTransportSettings(partition),
                        access.key()),
                    (access.principal() + partition) % NodeId.GROUP_SIZE,
                    filter),
            () ->
                stores == null
                    ? createMemoryRing(BACKFILL_DIVISOR)
                    : stores.openScratchRing(BACKFILL_DIVISOR),
            clock);
  }

  /** See {@link FeedFollower#checkThreads}. */
  void checkThreads() {
    follower.checkThreads();
  }

  void addMetrics(GatewayMetrics metrics) {
    metrics.addMetric(
        "order_events_available",
        "1 while the changes of orders arrive from every partition.",
        () -> events.isEveryFeedAvailable() ? 1 : 0);
    metrics.addMetric(
        "subscriptions",
        "Clients whose orders are followed.",
        () -> events.listSubscriptions().size());
    metrics.addMetric(
        "incomplete_subscriptions",
        "Those whose earlier orders are still being read.",
        () ->
            events.listSubscriptions().stream()
                .filter(each -> !each.isCompleteAt(events.getEndOffset()))
                .count());
    metrics.addMetric(
        "evicted_orders_total",
        "Open orders that are no longer followed, because --event-store-mib is too small.",
        events::getEvictedOrderCount);
  }

  @Override
  public void close() {
    try (environment) {
      follower.close();
    }
  }

  private EventRing createMemoryRing(int divisor) {
    return EventRing.createInMemory(
        MEMORY_RING_BYTES / divisor, environment.getClock().getEpochMicros());
  }
}
