package dev.orderpipe.gateway.fix.order;

import dev.orderpipe.client.TradingCalendar;
import dev.orderpipe.protocol.Limits;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Relates the times in a FIX message to the trading days of a partition. A request's creation is
 * known only between two bounds. The latest time can prove that it is a resend. Only the earliest
 * can prove that a closed day has seen no attempt of it.
 */
final class DayRules {
  /** Below the offset of any time zone, and above any plausible queueing in a client. */
  private static final Duration MAX_TRANSACT_TIME_ERROR = Duration.ofMinutes(30);

  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(1);

  /** No shorter log has filled the archive. On the day of an upgrade, a request counts twice. */
  private static final long MIN_SEQUENCE_WITH_FORGOTTEN_DAY = Limits.MAX_ARCHIVED_ORDERS / 2;

  private DayRules() {}

  /** Returns {@code nowMillis}, or the cluster's time if the gateway's clock is behind that. */
  static long computeArrivalMillis(TradingCalendar calendar, long nowMillis) {
    Instant clusterTime = calendar.clusterTime();
    return clusterTime == null ? nowMillis : Math.max(nowMillis, clusterTime.toEpochMilli());
  }

  /** Returns a lower bound on the request's creation, on the cluster's clock if there is one. */
  static long computeEarliestMillis(FixRequest request, TradingCalendar calendar) {
    Instant clusterTime = calendar.clusterTime();
    return (clusterTime == null
            ? request.searchMillis
            : clusterTime.toEpochMilli() + request.calendarAgeMillis)
        - request.maxAgeMillis;
  }

  /** Returns whether a lower {@link FixRequest#maxAgeMillis} could rule out a day. */
  static boolean dependsOnClientClock(
      FixRequest request, TradingCalendar calendar, long nowMillis) {
    long earliestMillis = computeEarliestMillis(request, calendar);
    if (hasUnconfirmedClose(calendar)) {
      return mayPrecedeToday(request, calendar, earliestMillis);
    }
    int earliestDay = findDay(calendar, earliestMillis);
    if (earliestDay == calendar.currentDay()) {
      return request.mayReuseId() && mayPrecedeClockStep(request, calendar);
    }
    return earliestDay < findTransactDay(request, calendar)
        && earliestDay
            < findLatestCreationDay(request, calendar, computeArrivalMillis(calendar, nowMillis));
  }

  /** Returns an error if TransactTime(60) is implausible. That of a marked resend may be old. */
  static @Nullable IllegalArgumentException findClockError(
      FixRequest request, TradingCalendar calendar) {
    Instant clusterTime = calendar.clusterTime();
    if (clusterTime == null) {
      return null;
    }
    clusterTime = clusterTime.plusMillis(request.calendarAgeMillis);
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
  static int selectDay(FixRequest request, TradingCalendar calendar, long earliestMillis) {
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
        request.mayReuseId()
            && !mayPrecedeToday(request, calendar, earliestMillis)
            && !mayPrecedeClockStep(request, calendar);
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

  /** Returns whether an attempt of the request may have reached the previous day. */
  static boolean mayPrecedeToday(
      FixRequest request, TradingCalendar calendar, long earliestMillis) {
    return hasUnconfirmedClose(calendar)
        ? request.maxAgeMillis > request.minDayAgeMillis
        : findDay(calendar, earliestMillis) < calendar.currentDay();
  }

  /** Returns whether an attempt may have reached a day whose decisions are no longer kept. */
  static boolean mayPrecedeKeptDays(
      FixRequest request, TradingCalendar calendar, long earliestMillis) {
    // The present error of the client's clock says nothing about its error long ago.
    boolean isOld = request.maxAgeMillis > MAX_TRANSACT_TIME_ERROR.toMillis();
    // A clock may have stepped since an earlier attempt, which the cluster no longer recognizes.
    boolean mayBeForgotten =
        request.calendarSequence >= MIN_SEQUENCE_WITH_FORGOTTEN_DAY
            && (request.isMarkedAsResend
                || findTransactDay(request, calendar) < calendar.currentDay());
    return isExpired(calendar, earliestMillis)
        || ((isOld || mayBeForgotten) && isNearExpiredDay(request, calendar));
  }

  /** Returns whether an expired day could have accepted the request's TransactTime(60). */
  static boolean isNearExpiredDay(FixRequest request, TradingCalendar calendar) {
    return isExpired(calendar, computeEarliestAcceptanceMillis(request));
  }

  /** Returns whether the day has just begun, so that its start should soon be confirmed. */
  static boolean awaitsConfirmation(FixRequest request, TradingCalendar calendar) {
    return hasUnconfirmedClose(calendar)
        && !calendar.isStartUncertain()
        && request.minDayAgeMillis < CONFIRMATION_TIMEOUT.toMillis();
  }

  /**
   * Returns whether a gateway that knows the day's start may reject the request. None does once the
   * start is uncertain, except for a request from before the previous day.
   */
  static boolean mayPrecedeConfirmedStart(FixRequest request, TradingCalendar calendar) {
    return hasUnconfirmedClose(calendar)
        && (!calendar.isStartUncertain()
            || (isExpired(calendar, request.transactMillis)
                && request.transactMillis < request.searchMillis - request.minDayAgeMillis));
  }

  /** Returns whether the request is no resend, and was created after the close of {@code day}. */
  static boolean isNewAfter(
      int day, FixRequest request, TradingCalendar calendar, long earliestMillis) {
    return !request.isMarkedAsResend
        && !mayPrecedeKeptDays(request, calendar, earliestMillis)
        && findDay(calendar, earliestMillis) > day;
  }

  /**
   * Returns whether the request may precede today if a clock has stepped. No step of the cluster's
   * clock changes the two ages, and no step of any clock changes the day of sending.
   */
  private static boolean mayPrecedeClockStep(FixRequest request, TradingCalendar calendar) {
    return (request.maxAgeMillis > request.minDayAgeMillis
            || request.earliestSendDay < calendar.currentDay())
        && findDay(calendar, computeEarliestAcceptanceMillis(request)) < calendar.currentDay();
  }

  /** Returns the cluster's time before which {@link #findClockError} stops every attempt. */
  private static long computeEarliestAcceptanceMillis(FixRequest request) {
    return request.transactMillis - MAX_TRANSACT_TIME_ERROR.toMillis();
  }

  private static boolean hasUnconfirmedClose(TradingCalendar calendar) {
    return calendar.currentDay() > 1 && !calendar.isStartConfirmed();
  }

  private static boolean isExpired(TradingCalendar calendar, long epochMillis) {
    return findDay(calendar, epochMillis) < calendar.currentDay() - 1;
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
