package dev.orderpipe.protocol;

import java.time.LocalDate;
import java.time.Year;

/**
 * Converts between the two forms of a date. Users see a <em>trading day</em>, which is the number
 * yyyymmdd. Records and tables hold an <em>epoch day</em>, which counts from 1970-01-01 and fits 16
 * bits. {@link #NONE} is the absent value in both forms.
 */
public final class TradingDays {
  public static final int NONE = 0;
  public static final int MAX_EPOCH_DAY = 0xffff;

  /** As a cancel's order day, the last date names an undated order, because 0 names any order. */
  public static final int UNDATED_ORDER = 2149_06_06;

  public static final int UNDATED_ORDER_EPOCH_DAY = MAX_EPOCH_DAY;

  public static final String RULE = "a date from 19700102 to 21490606, such as 20270110";

  /** Without a date, the retry of a request that an earlier release has forgotten would execute. */
  public static final String OPTIONAL_RULE =
      RULE + ", or 0 for none (instead of a day number, retry with a date before the upgrade)";

  private static final int FIRST = 1970_01_02;
  private static final int LAST = 2149_06_06;

  /** The number of days in a common year before each month, and in the whole year. */
  private static final int[] DAYS_BEFORE_MONTH = {
    0, 31, 59, 90, 120, 151, 181, 212, 243, 273, 304, 334, 365
  };

  private static final int LEAP_YEARS_BEFORE_1970 = countLeapYearsBefore(1970);

  private TradingDays() {}

  /** Returns whether {@code tradingDay} is a date within {@link #RULE}. */
  public static boolean isDate(long tradingDay) {
    if (tradingDay < FIRST || tradingDay > LAST) {
      return false;
    }
    int year = (int) tradingDay / 10_000;
    int month = (int) tradingDay / 100 % 100;
    int day = (int) tradingDay % 100;
    return month >= 1
        && month <= 12
        && day >= 1
        && day <= countDaysBefore(year, month + 1) - countDaysBefore(year, month);
  }

  /**
   * Does not allocate, unlike {@link LocalDate}, because the library calls it for each request.
   *
   * @throws IllegalArgumentException if {@code tradingDay} is neither a date nor {@link #NONE}
   */
  public static int toEpochDay(int tradingDay) {
    if (tradingDay == NONE) {
      return NONE;
    }
    if (!isDate(tradingDay)) {
      throw new IllegalArgumentException(
          "a trading day must be " + RULE + ", but is " + tradingDay);
    }
    int year = tradingDay / 10_000;
    return (year - 1970) * 365
        + (countLeapYearsBefore(year) - LEAP_YEARS_BEFORE_1970)
        + countDaysBefore(year, tradingDay / 100 % 100)
        + (tradingDay % 100 - 1);
  }

  public static int fromEpochDay(int epochDay) {
    if (epochDay == NONE) {
      return NONE;
    }
    LocalDate date = LocalDate.ofEpochDay(epochDay);
    return date.getYear() * 10_000 + date.getMonthValue() * 100 + date.getDayOfMonth();
  }

  private static int countDaysBefore(int year, int month) {
    return DAYS_BEFORE_MONTH[month - 1] + (month > 2 && Year.isLeap(year) ? 1 : 0);
  }

  private static int countLeapYearsBefore(int year) {
    return (year - 1) / 4 - (year - 1) / 100 + (year - 1) / 400;
  }
}
