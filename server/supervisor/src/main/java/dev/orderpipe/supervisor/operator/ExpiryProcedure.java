package dev.orderpipe.supervisor.operator;

import static java.util.Objects.requireNonNull;

import dev.orderpipe.client.GatewayClient;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.client.TradingCalendar;
import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.partition.Split;
import dev.orderpipe.supervisor.support.Polling;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Expires the open orders of every partition. A repeated call expires no newer orders. */
public final class ExpiryProcedure {
  /** Only the leader sends the time. */
  private static final Duration CLUSTER_TIME_TIMEOUT = Duration.ofSeconds(2);

  /** A call that follows the last expiry within this time repeats it. */
  private static final Duration MAX_REPEAT_AGE = Duration.ofHours(1);

  /** A call that follows the last expiry after this time means the next one. */
  private static final Duration MIN_DUE_AGE = Duration.ofHours(12);

  /** The calendar's time has a resolution of 1 s, and two clocks agree within 1 s. */
  private static final Duration CLOCK_TOLERANCE = Duration.ofSeconds(3);

  /** What a call without {@code force} does in one partition. */
  public enum Action {
    EXPIRE,
    ALREADY_EXPIRED,
    NEEDS_FORCE
  }

  private final GatewayClient client;

  /** {@code client} must have the operator's key. */
  public ExpiryProcedure(GatewayClient client) {
    this.client = client;
  }

  /**
   * Blocks until the orders have expired, and returns what was done, by partition.
   *
   * @param force whether to expire them regardless of when that last happened
   * @throws OperatorException if a partition's orders may still be open
   */
  public List<Action> expireOrders(boolean force, String operator, String cause)
      throws OperatorException, IOException {
    List<TradingCalendar> calendars = new ArrayList<>(readCalendars());
    List<Action> actions = new ArrayList<>();
    for (TradingCalendar calendar : calendars) {
      Action action =
          force
              ? Action.EXPIRE
              : selectAction(calendar.getLastEndOfDayTime(), calendar.getClusterTime());
      if (action == Action.NEEDS_FORCE) {
        throw new OperatorException(describeRefusal(actions.size(), calendar));
      }
      actions.add(action);
    }
    for (int partition = 0; partition < actions.size(); ) {
      List<CompletableFuture<Result>> results = new ArrayList<>();
      for (; partition < actions.size(); partition++) {
        if (actions.get(partition) == Action.EXPIRE) {
          TradingCalendar calendar = calendars.get(partition);
          Request request =
              new Request()
                  .setEndOfDay(calendar.getEndOfDayCount() + 1, operator, cause)
                  .setTradingDay(calendar.getCurrentDay());
          results.add(client.submit(request.setPartition(partition)));
        }
      }
      checkResults(results);
      // A new child gets its parent's command, whose number has no effect if it has inherited it.
      for (Split split : client.getPartitionMap().getSplits()) {
        if (split.child() == actions.size()) {
          actions.add(actions.get(split.parent()));
          calendars.add(calendars.get(split.parent()));
        }
      }
    }
    return actions;
  }

  static Action selectAction(@Nullable Instant lastExpiryTime, @Nullable Instant clusterTime) {
    if (lastExpiryTime == null) {
      return Action.EXPIRE;
    }
    if (clusterTime == null || clusterTime.plus(CLOCK_TOLERANCE).isBefore(lastExpiryTime)) {
      return Action.NEEDS_FORCE;
    }
    Duration age = Duration.between(lastExpiryTime, clusterTime);
    if (age.compareTo(MAX_REPEAT_AGE) < 0) {
      return Action.ALREADY_EXPIRED;
    }
    return age.compareTo(MIN_DUE_AGE) < 0 ? Action.NEEDS_FORCE : Action.EXPIRE;
  }

  private static String describeRefusal(int partition, TradingCalendar calendar) {
    return "nothing expired, because this call may be a repetition: the orders of partition %d last expired at %s, and %s. Pass --force to expire the open orders"
        .formatted(
            partition,
            requireNonNull(calendar.getLastEndOfDayTime()).truncatedTo(ChronoUnit.SECONDS),
            calendar.getClusterTime() == null
                ? "no two of its sequencers' clocks agree"
                : "its time is " + calendar.getClusterTime().truncatedTo(ChronoUnit.SECONDS));
  }

  /** {@code DAY_CLOSED} means that the schedule or another operator has used the same number. */
  private static void checkResults(List<CompletableFuture<Result>> results)
      throws OperatorException {
    List<Result> failures =
        results.stream()
            .map(CompletableFuture::join)
            .filter(
                result ->
                    result.getOutcome() != Outcome.ACCEPTED
                        && result.getReason() != Reason.DAY_CLOSED)
            .toList();
    if (!failures.isEmpty()) {
      throw new OperatorException(
          "%d partitions did not confirm the expiry; it is safe to repeat without --force: %s"
              .formatted(failures.size(), failures));
    }
  }

  private List<TradingCalendar> readCalendars() throws OperatorException, IOException {
    if (!client.isAvailable()) {
      throw new OperatorException("not every partition accepts requests; nothing was changed");
    }
    Polling.waitUntil(
        CLUSTER_TIME_TIMEOUT,
        () -> listCalendars().stream().allMatch(calendar -> calendar.getClusterTime() != null));
    return listCalendars();
  }

  private List<TradingCalendar> listCalendars() {
    return IntStream.range(0, client.getPartitionCount())
        .mapToObj(partition -> requireNonNull(client.getCalendar(partition)))
        .toList();
  }
}
