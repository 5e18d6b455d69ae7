package dev.orderpipe.supervisor.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.client.TradingCalendar;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DayClosePlanTest {
  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      textBlock =
          """
          openDay, ageMinutes, namedDay, action,         day
          1,       0,          ,         CLOSE,          1
          2,       0,          ,         ALREADY_CLOSED, 1
          2,       59,         ,         ALREADY_CLOSED, 1
          2,       60,         ,         NEEDS_NUMBER,   2
          2,       720,        ,         CLOSE,          2
          2,       ,           ,         NEEDS_NUMBER,   2
          2,       ,           2,        CLOSE,          2
          3,       720,        1,        ALREADY_CLOSED, 1
          1,       720,        2,        NEEDS_NUMBER,   1
          """)
  void selectsTheDay(
      int openDay,
      @Nullable Integer ageMinutes,
      @Nullable Integer namedDay,
      DayClosePlan.Action action,
      int day) {
    assertThat(DayClosePlan.create(createCalendar(openDay, ageMinutes), namedDay))
        .isEqualTo(new DayClosePlan(action, day));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 720})
  void closesNothingIfPartitionsWouldStayOnDifferentDays(int ageMinutes) {
    List<TradingCalendar> calendars =
        List.of(createCalendar(3, ageMinutes), createCalendar(1, ageMinutes));
    List<DayClosePlan> plans =
        calendars.stream().map(calendar -> DayClosePlan.create(calendar, null)).toList();

    assertThatThrownBy(() -> DayCloser.checkPlans(plans, calendars))
        .hasMessageContainingAll("partition 0 is on day 3", "--trading-day 1");
  }

  private static TradingCalendar createCalendar(int day, @Nullable Integer ageMinutes) {
    Instant time = ageMinutes == null ? null : Instant.ofEpochSecond(60L * ageMinutes);
    return new TradingCalendar(day, Instant.EPOCH, Instant.EPOCH, LocalDate.EPOCH, time);
  }
}
