package dev.orderpipe.gateway.fix.codec;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.Arrays;

/** Parses UTCTimestamps. Most are in the same second as the previous one. */
final class TimestampParser {
  private static final long INVALID = -1;
  private static final String SECOND_PATTERN = "00000000-00:00:00";
  private static final int SECONDS_END = SECOND_PATTERN.length();
  private static final int MILLIS_END = SECONDS_END + ".000".length();
  private static final int MICROS_END = SECONDS_END + ".000000".length();
  private static final int MAX_LENGTH = SECONDS_END + ".000000000000".length();

  private final byte[] lastSecondText = new byte[SECONDS_END];
  private long lastEpochSecond = INVALID;

  /** Returns the microseconds since the epoch, or a negative number. */
  long parseEpochMicros(FieldValue value) {
    int length = value.length();
    boolean hasValidFraction =
        length >= MILLIS_END
            && length <= MAX_LENGTH
            && value.charAt(SECONDS_END) == '.'
            && (length == MILLIS_END || value.parseDigits(MILLIS_END, length) >= 0);
    long millis = hasValidFraction ? value.parseDigits(SECONDS_END + 1, MILLIS_END) : INVALID;
    if (length != SECONDS_END && millis < 0) {
      return INVALID;
    }
    int secondsEnd = value.start + SECONDS_END;
    if (!Arrays.equals(value.bytes, value.start, secondsEnd, lastSecondText, 0, SECONDS_END)) {
      System.arraycopy(value.bytes, value.start, lastSecondText, 0, SECONDS_END);
      lastEpochSecond = parseEpochSecond(value);
    }
    long micros = lastEpochSecond * 1000 + Math.max(millis, 0);
    for (int index = MILLIS_END; index < MICROS_END; index++) {
      micros = 10 * micros + (index < length ? value.charAt(index) - '0' : 0);
    }
    return micros;
  }

  private static long parseEpochSecond(FieldValue value) {
    for (int index = 0; index < SECONDS_END; index++) {
      char expected = SECOND_PATTERN.charAt(index);
      if (expected == '0' ? !Bytes.isDigit(value.charAt(index)) : value.charAt(index) != expected) {
        return INVALID;
      }
    }
    long hour = value.parseDigits(9, 11);
    long minute = value.parseDigits(12, 14);
    long second = value.parseDigits(15, SECONDS_END);
    if (hour > 23 || minute > 59 || second > 60) {
      return INVALID;
    }
    try {
      LocalDate date =
          LocalDate.of(
              (int) value.parseDigits(0, 4),
              (int) value.parseDigits(4, 6),
              (int) value.parseDigits(6, 8));
      return ((date.toEpochDay() * 24 + hour) * 60 + minute) * 60 + second;
    } catch (DateTimeException _) {
      return INVALID;
    }
  }
}
