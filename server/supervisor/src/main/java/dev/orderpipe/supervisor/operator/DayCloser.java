package dev.orderpipe.supervisor.operator;

import static java.util.Objects.requireNonNull;

import dev.orderpipe.client.GatewayClient;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.client.TradingCalendar;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.supervisor.support.Polling;
import java.io.IOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Closes the trading day in every partition. Repeating a call closes no second day. */
public final class DayCloser {
  /** A day that has just begun is dated one round later, and only the leader sends the time. */
  private static final Duration CALENDAR_TIMEOUT = Duration.ofSeconds(2);

  private final GatewayClient client;

  /** {@code client} must have the operator's key. */
  public DayCloser(GatewayClient client) {
    this.client = client;
  }

  /**
   * Blocks until the day is closed, and returns what was done, by partition.
   *
   * @param namedDay the day to close, or null for the day that is due; see {@link DayClosePlan}
   * @throws IllegalArgumentException if no partition has reached {@code namedDay}
   * @throws OperatorException if a partition's day may still be open
   */
  public List<DayClosePlan> closeDay(@Nullable Integer namedDay, String operator, String cause)
      throws OperatorException, IOException {
    Request request = new Request().setEndOfDay(operator, cause);
    List<TradingCalendar> calendars = readCalendars();
    int latestDay = calendars.stream().mapToInt(TradingCalendar::currentDay).max().orElseThrow();
    if (namedDay != null && (namedDay < 1 || namedDay > latestDay)) {
      throw new IllegalArgumentException(
          "--trading-day must be between 1 and %d, but is %d".formatted(latestDay, namedDay));
    }
    List<DayClosePlan> plans =
        calendars.stream().map(calendar -> DayClosePlan.create(calendar, namedDay)).toList();
    checkPlans(plans, calendars);
    List<CompletableFuture<Result>> results = new ArrayList<>();
    for (int partition = 0; partition < plans.size(); partition++) {
      DayClosePlan plan = plans.get(partition);
      if (plan.action() == DayClosePlan.Action.CLOSE) {
        results.add(client.submit(request.setTradingDay(plan.day()).setPartition(partition)));
      }
    }
    List<Result> failures =
        results.stream()
            .map(CompletableFuture::join)
            .filter(
                result ->
                    result.getReason() != Reason.OK && result.getReason() != Reason.DAY_CLOSED)
            .toList();
    if (!failures.isEmpty()) {
      throw new OperatorException(
          "%d partitions did not confirm the close, which is safe to repeat: %s"
              .formatted(failures.size(), failures));
    }
    return plans;
  }

  /** Accepts only plans that all concern one day. */
  static void checkPlans(List<DayClosePlan> plans, List<TradingCalendar> calendars)
      throws OperatorException {
    if (plans.stream().noneMatch(plan -> plan.action() == DayClosePlan.Action.NEEDS_NUMBER)
        && plans.stream().map(DayClosePlan::day).distinct().count() == 1) {
      return;
    }
    StringJoiner days = new StringJoiner("; ");
    for (int partition = 0; partition < calendars.size(); partition++) {
      TradingCalendar calendar = calendars.get(partition);
      days.add(
          "partition %d is on day %d, %s"
              .formatted(
                  partition,
                  calendar.currentDay(),
                  isComplete(calendar)
                      ? "which began at "
                          + calendar.currentDayStart().truncatedTo(ChronoUnit.SECONDS)
                      : "and no two of its sequencers' clocks agree"));
    }
    throw new OperatorException(
        "nothing was closed: %s. To close the oldest open day, pass --trading-day %d"
            .formatted(
                days,
                calendars.stream().mapToInt(TradingCalendar::currentDay).min().orElseThrow()));
  }

  private List<TradingCalendar> readCalendars() throws OperatorException, IOException {
    if (!client.isAvailable()) {
      throw new OperatorException("not every partition accepts requests; nothing was changed");
    }
    Polling.waitUntil(
        CALENDAR_TIMEOUT, () -> listCalendars().stream().allMatch(DayCloser::isComplete));
    return listCalendars();
  }

  private List<TradingCalendar> listCalendars() {
    return IntStream.range(0, client.getPartitionCount())
        .mapToObj(partition -> requireNonNull(client.getCalendar(partition)))
        .toList();
  }

  private static boolean isComplete(TradingCalendar calendar) {
    return calendar.isStartConfirmed() && calendar.clusterTime() != null;
  }
}
