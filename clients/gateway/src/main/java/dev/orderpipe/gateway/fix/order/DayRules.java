package dev.orderpipe.gateway.fix.order;

import dev.orderpipe.client.Request;
import dev.orderpipe.client.TradingCalendar;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Relates the times in a FIX message to the trading days of a partition. */
final class DayRules {
  /** Below the offset of any time zone, and above any plausible queueing in a client. */
  private static final Duration MAX_TRANSACT_TIME_ERROR = Duration.ofMinutes(30);

  private DayRules() {}

  /** Returns {@code nowMillis}, or the cluster's time if the gateway's clock is behind that. */
  static long computeArrivalMillis(TradingCalendar calendar, long nowMillis) {
    Instant clusterTime = calendar.clusterTime();
    return clusterTime == null ? nowMillis : Math.max(nowMillis, clusterTime.toEpochMilli());
  }

  /** Returns an error if TransactTime(60) is implausible. That of a marked resend may be old. */
  static @Nullable IllegalArgumentException findClockError(
      FixRequest request, TradingCalendar calendar) {
    Instant clusterTime = calendar.clusterTime();
    if (clusterTime == null) {
      return null;
    }
    long aheadMillis = request.transactMillis - clusterTime.toEpochMilli();
    if ((request.isMarkedAsResend ? aheadMillis : Math.abs(aheadMillis))
        <= MAX_TRANSACT_TIME_ERROR.toMillis()) {
      return null;
    }
    return new IllegalArgumentException(
        "TransactTime(60) is %s minutes %s the cluster's clock (%s). Check the client's clock and that it sends UTC; a resend needs PossResend(97)=Y"
            .formatted(
                Math.round(Math.abs(aheadMillis) / 60_000.0),
                aheadMillis > 0 ? "ahead of" : "behind",
                clusterTime));
  }

  /**
   * Returns the day of the first submission. It is undated, so that the cluster searches both kept
   * days, unless the request's times identify its day.
   */
  static int selectDay(FixRequest request, TradingCalendar calendar, long nowMillis) {
    int today = calendar.currentDay();
    if (request.orderDay != 0 && request.orderDay != today) {
      return request.orderDay;
    }
    if (!calendar.isStartConfirmed()) {
      return Request.CURRENT_TRADING_DAY;
    }
    int day = findDay(calendar, request.transactMillis);
    if (day < today) {
      return day;
    }
    long clockLeadMillis = Math.max(0, request.sendingMillis - nowMillis);
    boolean mayBeOlder =
        request.isMarkedAsResend
            || findDay(calendar, request.transactMillis - clockLeadMillis) < today;
    return mayBeOlder ? Request.CURRENT_TRADING_DAY : today;
  }

  /** Returns whether a request that equals one of {@code closedDay} is certainly its resend. */
  static boolean isResendOf(
      int closedDay, FixRequest request, TradingCalendar calendar, long arrivalMillis) {
    // The age does not depend on the error of the client's clock.
    long ageMillis = request.sendingMillis - request.transactMillis;
    boolean isCalendarStale = calendar.currentDay() <= closedDay;
    if (isCalendarStale || findDay(calendar, arrivalMillis - ageMillis) > closedDay) {
      return false;
    }
    return request.isMarkedAsResend
        || (calendar.isStartConfirmed() && findDay(calendar, request.transactMillis) <= closedDay);
  }

  private static int findDay(TradingCalendar calendar, long epochMillis) {
    return calendar.findDay(Instant.ofEpochMilli(epochMillis));
  }
}
