package dev.orderpipe.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TradingCalendarTest {
  @ParameterizedTest
  @CsvSource({"5,201,5", "5,200,5", "5,199,4", "5,100,4", "5,99,3", "5,0,3", "2,99,1", "1,199,1"})
  void findsTheDayThatWasOpen(int currentDay, long second, int expectedDay) {
    TradingCalendar calendar =
        new TradingCalendar(currentDay, Instant.ofEpochSecond(200), Instant.ofEpochSecond(100));
    assertThat(calendar.findDay(Instant.ofEpochSecond(second))).isEqualTo(expectedDay);
  }
}
