package dev.orderpipe.gateway.fix.warmup;

import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.client.TradingCalendar;
import dev.orderpipe.gateway.dispatch.Pipeline;
import dev.orderpipe.protocol.Reason;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Stands in for the cluster during the warm-up, and accepts every request in the next cycle. */
final class AcceptingPipeline implements Pipeline {
  /** At most one burst of {@link WarmUpClient}. */
  private final Queue<Listener> listeners = new ArrayDeque<>();

  private final TradingCalendar calendar;
  private long acceptedCount;

  AcceptingPipeline(Instant now) {
    calendar =
        new TradingCalendar(
            1, Instant.EPOCH, Instant.EPOCH, LocalDate.ofInstant(now, ZoneOffset.UTC), now);
  }

  /** Answers the pending requests, and returns the number of all requests so far. */
  long acceptRequests() {
    while (!listeners.isEmpty()) {
      listeners
          .remove()
          .onResult(Result.create(Reason.OK, 0, 1, ++acceptedCount, /* duplicate= */ false));
    }
    return acceptedCount;
  }

  @Override
  public @Nullable Reason submitRequest(Request request, Listener listener) {
    listeners.add(listener);
    return null;
  }

  @Override
  public boolean isAvailable(int partition) {
    return true;
  }

  @Override
  public long getClusterId() {
    return 0;
  }

  @Override
  public int getPartitionCount() {
    return 1;
  }

  @Override
  public int getPartition(long account) {
    return 0;
  }

  @Override
  public TradingCalendar getCalendar(int partition) {
    return calendar;
  }

  @Override
  public long getCalendarSequence(int partition) {
    return acceptedCount;
  }

  @Override
  public long getCalendarAgeMillis(int partition) {
    return 0;
  }

  @Override
  public long getMinDayAgeMillis(int partition) {
    return 0;
  }
}
