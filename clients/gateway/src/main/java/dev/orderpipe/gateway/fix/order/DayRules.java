package dev.orderpipe.gateway.fix.order;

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
   * Returns the day of the first submission. The current day is only assumed, so that the cluster
   * searches earlier days too, unless the client has identified it.
   */
  static int selectDay(FixRequest request, TradingCalendar calendar, long nowMillis) {
    int today = calendar.currentDay();
    if (request.orderDay != 0) {
      return request.orderDay;
    }
    if (!calendar.isStartConfirmed()) {
      return -today;
    }
    int day = findTransactDay(request, calendar);
    if (day < today) {
      return day;
    }
    boolean isNew =
        request.reusesIds
            && !request.isMarkedAsResend
            && findLatestCreationDay(request, calendar, nowMillis) == today;
    return isNew ? today : -today;
  }

  /** Returns whether a request that equals one of {@code closedDay} is certainly its resend. */
  static boolean isResendOf(
      int closedDay, FixRequest request, TradingCalendar calendar, long arrivalMillis) {
    boolean isCalendarStale = calendar.currentDay() <= closedDay;
    if (isCalendarStale || findLatestCreationDay(request, calendar, arrivalMillis) > closedDay) {
      return false;
    }
    return request.isMarkedAsResend
        || (calendar.isStartConfirmed() && findTransactDay(request, calendar) <= closedDay);
  }

  /** Returns whether the request was certainly created before the current day. */
  static boolean precedesToday(FixRequest request, TradingCalendar calendar, long arrivalMillis) {
    return calendar.isStartConfirmed()
        && findLatestCreationDay(request, calendar, arrivalMillis) < calendar.currentDay();
  }

  /** Returns whether TransactTime(60) lies in a day whose decisions are no longer kept. */
  static boolean hasExpiredTime(FixRequest request, TradingCalendar calendar) {
    return findTransactDay(request, calendar) < calendar.currentDay() - 1;
  }

  /** Returns whether the request is no resend, and was created after the close of {@code day}. */
  static boolean isNewAfter(
      int day, FixRequest request, TradingCalendar calendar, long arrivalMillis) {
    return !request.isMarkedAsResend
        && findTransactDay(request, calendar) > day
        && findLatestCreationDay(request, calendar, arrivalMillis) > day;
  }

  private static int findTransactDay(FixRequest request, TradingCalendar calendar) {
    return findDay(calendar, request.transactMillis);
  }

  /** The request's age does not depend on the error of the client's clock. */
  private static int findLatestCreationDay(
      FixRequest request, TradingCalendar calendar, long arrivalMillis) {
    return findDay(calendar, arrivalMillis - (request.sendingMillis - request.transactMillis));
  }

  private static int findDay(TradingCalendar calendar, long epochMillis) {
    return calendar.findDay(Instant.ofEpochMilli(epochMillis));
  }
}
