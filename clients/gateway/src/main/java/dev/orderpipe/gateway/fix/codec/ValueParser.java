package dev.orderpipe.gateway.fix.codec;

import com.paritytrading.philadelphia.FIXValue;
import java.time.DateTimeException;
import java.time.LocalDate;

/** Parses integers and timestamps. Philadelphia's parsers overflow, and refuse microseconds. */
final class ValueParser {
  static final long INVALID = -1;

  /** No number with this many digits overflows. */
  private static final int MAX_DIGIT_COUNT = 18;

  private static final String TIME_PATTERN = "00000000-00:00:00.000000000000";
  private static final int SECONDS_END = 17;
  private static final int MILLIS_END = 21;

  private ValueParser() {}

  /** Returns the decimal number from {@code start} to {@code end}, or {@link #INVALID}. */
  static long parseDigits(FIXValue value, int start, int end) {
    if (end == start || end - start > MAX_DIGIT_COUNT) {
      return INVALID;
    }
    long number = 0;
    for (int index = start; index < end; index++) {
      if (!isDigit(value.byteAt(index))) {
        return INVALID;
      }
      number = 10 * number + (value.byteAt(index) - '0');
    }
    return number;
  }

  /** Returns a UTCTimestamp as milliseconds since the epoch, or a negative number. */
  static long parseEpochMillis(FIXValue value) {
    if (!matchesTimePattern(value)) {
      return INVALID;
    }
    long hour = parseDigits(value, 9, 11);
    long minute = parseDigits(value, 12, 14);
    long second = parseDigits(value, 15, SECONDS_END);
    long millis =
        value.length() == SECONDS_END ? 0 : parseDigits(value, SECONDS_END + 1, MILLIS_END);
    if (hour > 23 || minute > 59 || second > 60) {
      return INVALID;
    }
    try {
      long day =
          LocalDate.of(
                  (int) parseDigits(value, 0, 4),
                  (int) parseDigits(value, 4, 6),
                  (int) parseDigits(value, 6, 8))
              .toEpochDay();
      return (((day * 24 + hour) * 60 + minute) * 60 + second) * 1000 + millis;
    } catch (DateTimeException _) {
      return INVALID;
    }
  }

  static boolean isDigit(byte character) {
    return character >= '0' && character <= '9';
  }

  private static boolean matchesTimePattern(FIXValue value) {
    int length = value.length();
    boolean matches =
        length == SECONDS_END || (length >= MILLIS_END && length <= TIME_PATTERN.length());
    for (int index = 0; matches && index < length; index++) {
      char expected = TIME_PATTERN.charAt(index);
      matches = expected == '0' ? isDigit(value.byteAt(index)) : value.byteAt(index) == expected;
    }
    return matches;
  }
}
