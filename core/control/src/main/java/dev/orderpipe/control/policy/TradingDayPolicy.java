package dev.orderpipe.control.policy;

import static dev.orderpipe.protocol.BoundaryTable.NO_DAY;
import static dev.orderpipe.protocol.BoundaryTable.SECONDS_PER_DAY;

import dev.orderpipe.control.health.ClusterClock;
import dev.orderpipe.control.health.ClusterHealth;
import dev.orderpipe.control.state.CalendarState;
import dev.orderpipe.control.state.ControlRecord;
import dev.orderpipe.control.state.ControlRecord.DayBoundaries;
import dev.orderpipe.control.state.ControlRecord.EndOfDay;
import dev.orderpipe.control.state.ControlRecord.TradingDayChanged;
import dev.orderpipe.control.state.SequencerState;
import dev.orderpipe.protocol.BoundaryTable;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.config.EndOfDaySchedule;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Logs the days' boundaries, which days accept requests, and the scheduled {@link EndOfDay}.
 *
 * <p>The current day follows two agreeing clocks, forwards and backwards, because leaving it
 * rejects its day orders (P13). Accepting a later day rejects nothing, so any clock can cause that
 * while no two agree.
 */
public final class TradingDayPolicy implements Policy {
  /** The next day accepts requests this long before it starts, for clients with fast clocks. */
  public static final long EARLY_START_SECONDS = TimeUnit.MINUTES.toSeconds(5);

  /** Exceeds the time that {@link ClusterClock} takes to confirm a step. */
  private static final long AGREEMENT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  /** How far {@code latestDay} may exceed {@code currentDay} while no two clocks agree. */
  private static final int MAX_UNCONFIRMED_DAY_COUNT = 3;

  /** Times are clamped so that the days around them fit the records' 16 bits. */
  private static final long MIN_SECONDS = 16L * SECONDS_PER_DAY;

  private static final long MAX_SECONDS = (TradingDays.MAX_EPOCH_DAY - 16L) * SECONDS_PER_DAY;

  private final BoundaryPlanner planner;
  private final ClusterClock clock;
  private final boolean sharedClock;
  private long lastAgreementNs;

  /** Whether the {@link EndOfDay} that precedes the next change of the current day is logged. */
  private boolean hasExpiredOrders;

  /**
   * @param schedule null if days end at midnight UTC, and orders expire by command only
   * @param sharedClock whether all sequencers read one clock, so that their agreement on a step is
   *     no evidence
   */
  public TradingDayPolicy(
      @Nullable EndOfDaySchedule schedule, ClusterClock clock, boolean sharedClock, long nowNs) {
    planner = new BoundaryPlanner(schedule);
    this.clock = clock;
    this.sharedClock = sharedClock;
    lastAgreementNs = nowNs;
  }

  @Override
  public @Nullable ControlRecord selectRecord(
      SequencerState state, ClusterHealth health, long nowNs) {
    CalendarState calendar = state.getCalendar();
    long agreedMicros = clock.getAgreedMicros();
    if (agreedMicros != ClusterClock.NO_TIME) {
      lastAgreementNs = nowNs;
      return followTime(calendar, toSeconds(agreedMicros));
    }
    if (nowNs - lastAgreementNs < AGREEMENT_TIMEOUT_NS) {
      return null;
    }
    return calendar.getDays().currentDay() == NO_DAY
        ? followTime(calendar, toSeconds(clock.getEpochMicros()))
        : extendLatestDay(calendar);
  }

  private @Nullable ControlRecord followTime(CalendarState calendar, long nowSeconds) {
    BoundaryTable boundaries = calendar.getBoundaries();
    DayBoundaries missing = findMissingBoundaries(boundaries, nowSeconds);
    if (missing == null) {
      missing = findMissingBoundaries(boundaries, nowSeconds + EARLY_START_SECONDS);
    }
    if (missing != null) {
      return missing;
    }
    TradingDayChanged days = calendar.getDays();
    int currentDay = selectCurrentDay(calendar, nowSeconds);
    int latestDay = Math.max(currentDay, boundaries.findDay(nowSeconds + EARLY_START_SECONDS));
    if (currentDay == days.currentDay()) {
      return latestDay == days.latestDay() ? null : days.withLatestDay(latestDay);
    }
    if (days.currentDay() == NO_DAY) {
      return new TradingDayChanged(currentDay, latestDay, currentDay);
    }
    // The expiry comes first: it spares the orders that are dated after the current day, and a
    // new leader repeats it instead of omitting it.
    if (currentDay > days.currentDay()
        && !hasExpiredOrders
        && expiresOrders(boundaries, currentDay - 1)) {
      hasExpiredOrders = true;
      return new EndOfDay(calendar.getLastEndOfDay().number() + 1, days.currentDay());
    }
    hasExpiredOrders = false;
    // The previous currentDay stays retained, because wrong clocks may return to it.
    return new TradingDayChanged(currentDay, latestDay, Math.min(currentDay, days.currentDay()));
  }

  private int selectCurrentDay(CalendarState calendar, long nowSeconds) {
    int currentDay = calendar.getDays().currentDay();
    int day = calendar.getBoundaries().findDay(nowSeconds);
    boolean staysCurrent =
        containsTime(calendar, nowSeconds)
            || calendar.mayBeDropped(day)
            || (sharedClock
                && containsTime(
                    calendar,
                    nowSeconds - TimeUnit.MICROSECONDS.toSeconds(clock.getSharedStepMicros())));
    return staysCurrent ? currentDay : day;
  }

  /** The current day includes its early start, so that a small step back does not leave it. */
  private static boolean containsTime(CalendarState calendar, long epochSeconds) {
    int currentDay = calendar.getDays().currentDay();
    BoundaryTable boundaries = calendar.getBoundaries();
    return currentDay != NO_DAY
        && (boundaries.findDay(epochSeconds) == currentDay
            || boundaries.findDay(epochSeconds + EARLY_START_SECONDS) == currentDay);
  }

  private @Nullable ControlRecord extendLatestDay(CalendarState calendar) {
    TradingDayChanged days = calendar.getDays();
    int maxDay = days.currentDay() + MAX_UNCONFIRMED_DAY_COUNT;
    long latestSeconds =
        Math.min(
            toSeconds(clock.getLatestMicros()) + EARLY_START_SECONDS,
            (maxDay + 1L) * SECONDS_PER_DAY - 1);
    DayBoundaries missing = findMissingBoundaries(calendar.getBoundaries(), latestSeconds);
    if (missing != null) {
      return missing;
    }
    int latestDay = Math.min(maxDay, calendar.getBoundaries().findDay(latestSeconds));
    return latestDay > days.latestDay() ? days.withLatestDay(latestDay) : null;
  }

  private @Nullable DayBoundaries findMissingBoundaries(BoundaryTable boundaries, long seconds) {
    BoundaryTable.Range range = planner.findMissingRange(boundaries, seconds);
    return range == null ? null : new DayBoundaries(range);
  }

  private static boolean expiresOrders(BoundaryTable boundaries, int day) {
    BoundaryTable.Range range = boundaries.findRange(day);
    return range != null && range.expiresOrders();
  }

  private static long toSeconds(long epochMicros) {
    return Math.clamp(TimeUnit.MICROSECONDS.toSeconds(epochMicros), MIN_SECONDS, MAX_SECONDS);
  }
}
