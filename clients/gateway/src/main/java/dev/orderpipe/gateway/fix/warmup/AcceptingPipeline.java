package dev.orderpipe.gateway.fix.warmup;

import dev.orderpipe.client.GatewayRejection;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.client.TradingCalendar;
import dev.orderpipe.gateway.dispatch.Pipeline;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.TradingDays;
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
    int today =
        TradingDays.fromEpochDay((int) LocalDate.ofInstant(now, ZoneOffset.UTC).toEpochDay());
    int tomorrow = TradingDays.fromEpochDay(TradingDays.toEpochDay(today) + 1);
    calendar = TradingCalendar.createUtc(today, tomorrow);
  }

  /** Answers the pending requests, and returns the number of all requests so far. */
  long acceptRequests() {
    while (!listeners.isEmpty()) {
      listeners
          .remove()
          .onResult(
              Result.create(
                  Reason.OK, 0, calendar.getCurrentDay(), ++acceptedCount, /* duplicate= */ false));
    }
    return acceptedCount;
  }

  @Override
  public @Nullable Reason submitRequest(Request request, Listener listener) {
    listeners.add(listener);
    return null;
  }

  @Override
  public void recordRejection(GatewayRejection rejection) {
    throw new IllegalStateException("a warm-up order was rejected: " + rejection.cause());
  }

  @Override
  public boolean isAvailable(int partition) {
    return true;
  }

  @Override
  public boolean isBacklogged() {
    return false;
  }

  @Override
  public long getHistoryId(Result result) {
    return 0;
  }

  @Override
  public long findHistoryId(int partition, long sequence) {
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
}
