package dev.orderpipe.control.policy;

import static java.time.Duration.ZERO;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.BoundaryTable;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.config.EndOfDaySchedule;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each expected text holds the current day, the latest day and the number of expiries. */
class TradingDayPolicyTest {
  private static final ZoneId NEW_YORK = ZoneId.of("America/New_York");
  private static final EndOfDaySchedule SCHEDULE =
      new EndOfDaySchedule(LocalTime.of(17, 0), NEW_YORK);
  private static final String START = "2027-03-13T09:00:00-05:00";
  private static final String FIRST_DAY = "20270313 20270313 0";
  private static final Duration WEEK = Duration.ofDays(7);

  private final CalendarFixture separate =
      new CalendarFixture(SCHEDULE, /* sharedClock= */ false, START);
  private final CalendarFixture shared =
      new CalendarFixture(SCHEDULE, /* sharedClock= */ true, START);

  @Test
  void endsDaysAtLocalTimeAcrossDaylightSavingChange() {
    assertThat(separate.runUntil("2027-03-13T16:54:59-05:00")).isEqualTo(FIRST_DAY);
    assertThat(separate.runUntil("2027-03-13T16:59:59-05:00")).isEqualTo("20270313 20270314 0");
    assertThat(separate.runForSeconds(1)).isEqualTo("20270314 20270314 1");
    assertThat(separate.runUntil("2027-03-14T16:59:59-04:00")).isEqualTo("20270314 20270315 1");
    assertThat(separate.runForSeconds(1)).isEqualTo("20270315 20270315 2");

    assertThat(separate.findDay("2027-03-07T12:00:00-05:00")).isEqualTo(20270307);
    assertThat(separate.findDay("2027-03-14T16:59:59-04:00")).isEqualTo(20270314);
    assertThat(separate.findDay("2027-03-14T17:00:00-04:00")).isEqualTo(20270315);
    assertThat(separate.findDay("2027-03-15T17:00:00-04:00")).isZero();
  }

  @Test
  void expiresOrdersWhileTheEndedDayIsStillCurrent() {
    separate.runForSeconds(1);
    separate.runUntil("2027-03-13T17:00:00-05:00");

    assertThat(separate.getCalendar().getLastEndOfDay().epochDay())
        .isEqualTo(TradingDays.toEpochDay(20270313));
    assertThat(separate.getCalendar().getDaySequence())
        .isEqualTo(separate.getCalendar().getLastEndOfDay().sequence() + 1);
  }

  @Test
  void withoutScheduleEndsDaysAtMidnightUtcAndExpiresNothing() {
    separate.startView(null);

    assertThat(separate.runUntil("2027-03-13T23:59:59Z")).isEqualTo("20270313 20270314 0");
    assertThat(separate.runForSeconds(1)).isEqualTo("20270314 20270314 0");
  }

  @Test
  void dayThatEndsAtLocalMidnightHasTheDateBeforeIt() {
    separate.startView(new EndOfDaySchedule(LocalTime.MIDNIGHT, NEW_YORK));

    assertThat(separate.runUntil("2027-03-13T23:50:00-05:00")).isEqualTo(FIRST_DAY);
  }

  @Test
  void changedScheduleAppliesFromTheFirstBoundaryThatIsNotLogged() {
    separate.runForSeconds(1);
    separate.startView(new EndOfDaySchedule(LocalTime.of(10, 0), NEW_YORK));

    assertThat(separate.runUntil("2027-03-13T16:00:00-05:00")).isEqualTo(FIRST_DAY);
    assertThat(separate.runUntil("2027-03-13T17:00:00-05:00")).isEqualTo("20270314 20270314 1");
    assertThat(separate.runUntil("2027-03-14T10:00:00-04:00")).isEqualTo("20270315 20270315 2");
  }

  @Test
  void keepsUpWithMoreSchedulesThanTheTableHolds() {
    for (int day = 13; day <= 28; day++) {
      separate.startView(new EndOfDaySchedule(LocalTime.of(17, day), NEW_YORK));

      assertThat(separate.runUntil("2027-03-" + day + "T12:00:00-05:00"))
          .startsWith("202703" + day);
    }
  }

  @Test
  void downtimeOfSeveralDaysExpiresOrdersOnce() {
    separate.runForSeconds(1);
    separate.restartSequencers();

    assertThat(separate.runUntil("2027-03-16T09:00:00-04:00")).isEqualTo("20270316 20270316 1");
    assertThat(separate.findDay("2027-03-14T12:00:00-04:00")).isEqualTo(20270314);
  }

  @ParameterizedTest
  @ValueSource(ints = {-400, -1, 1, 400})
  void oneWrongClockChangesNothing(int errorDays) {
    Duration error = Duration.ofDays(errorDays);

    assertThat(separate.setErrors(error, ZERO, ZERO)).isEqualTo(FIRST_DAY);
    assertThat(separate.setErrors(ZERO, error, ZERO)).isEqualTo(FIRST_DAY);
    separate.restartSequencers();
    assertThat(separate.setErrors(error, ZERO, ZERO)).isEqualTo(FIRST_DAY);
  }

  @Test
  void returnsWithTwoClocksThatJumpedAWeekAhead() {
    separate.runForSeconds(1);

    assertThat(separate.setErrors(WEEK, WEEK, ZERO)).isEqualTo("20270320 20270320 1");
    assertThat(separate.getCalendar().getDays().retainedDay())
        .isEqualTo(TradingDays.toEpochDay(20270313));
    assertThat(separate.setAllErrors(ZERO)).isEqualTo("20270313 20270313 1");
    for (int day = 14; day <= 21; day++) {
      assertThat(separate.runUntil("2027-03-" + day + "T09:00:00-04:00"))
          .isEqualTo("202703%d 202703%<d %d".formatted(day, day - 12));
    }
  }

  @Test
  void neverReturnsToADayThatMayBeDropped() {
    separate.runForSeconds(1);
    separate.runUntil("2027-03-14T09:00:00-04:00");
    separate.runUntil("2027-03-15T09:00:00-04:00");

    assertThat(separate.setAllErrors(Duration.ofDays(-2))).isEqualTo("20270315 20270315 2");
    assertThat(separate.setAllErrors(ZERO)).isEqualTo("20270315 20270315 2");
  }

  @Test
  void smallStepBackDoesNotLeaveTheDay() {
    separate.runForSeconds(1);
    separate.runUntil("2027-03-13T17:00:00-05:00");

    assertThat(separate.setAllErrors(Duration.ofMinutes(-4))).isEqualTo("20270314 20270314 1");
    assertThat(separate.setAllErrors(ZERO)).isEqualTo("20270314 20270314 1");
  }

  @Test
  void opensLaterDaysButEndsNoneWhileNoTwoClocksAgree() {
    separate.runForSeconds(1);

    assertThat(separate.setErrors(WEEK.negated(), ZERO, Duration.ofMinutes(1)))
        .isEqualTo(FIRST_DAY);
    assertThat(separate.runUntil("2027-03-13T18:00:00-05:00")).isEqualTo("20270313 20270314 0");
    assertThat(separate.setErrors(WEEK.negated(), ZERO, Duration.ofDays(40_000)))
        .isEqualTo("20270313 20270316 0");
    assertThat(separate.setAllErrors(ZERO)).isEqualTo("20270314 20270314 1");
  }

  @Test
  void newLogGetsADayAlthoughNoTwoClocksAgree() {
    assertThat(separate.setErrors(ZERO, Duration.ofMinutes(1), Duration.ofMinutes(2)))
        .isEqualTo(FIRST_DAY);
  }

  @ParameterizedTest
  @ValueSource(ints = {-30_000, 60_000})
  void returnsFromATimeOutsideTheRangeOfDates(int errorDays) {
    separate.runForSeconds(1);
    separate.setAllErrors(Duration.ofDays(errorDays));

    assertThat(separate.setAllErrors(ZERO)).startsWith("20270313 20270313");
  }

  @Test
  void stepOfASharedClockOpensDaysButEndsNone() {
    shared.runForSeconds(1);

    assertThat(shared.setAllErrors(WEEK)).isEqualTo("20270313 20270320 0");
    shared.startView(SCHEDULE);
    assertThat(shared.runForSeconds(1)).isEqualTo("20270313 20270320 0");
    assertThat(shared.setAllErrors(WEEK.negated())).isEqualTo(FIRST_DAY);
    assertThat(shared.setAllErrors(ZERO)).isEqualTo(FIRST_DAY);
    assertThat(shared.runUntil("2027-03-13T17:00:00-05:00")).isEqualTo("20270314 20270314 1");
  }

  /** Containers on one machine can have different clocks. */
  @Test
  void singleMachineReturnsWithTwoClocksThatWereAheadOfTheThird() {
    assertThat(shared.setErrors(WEEK, WEEK, ZERO)).isEqualTo("20270320 20270320 0");
    assertThat(shared.setAllErrors(ZERO)).isEqualTo(FIRST_DAY);
  }

  @Test
  void lastingStepOfASharedClockDelaysOneBoundary() {
    shared.runForSeconds(1);
    shared.setAllErrors(Duration.ofHours(2));

    assertThat(shared.runUntil("2027-03-13T16:59:00-05:00")).isEqualTo("20270313 20270314 0");
    assertThat(shared.runUntil("2027-03-13T17:00:01-05:00")).isEqualTo("20270314 20270314 1");
    assertThat(shared.runUntil("2027-03-14T15:00:00-04:00")).isEqualTo("20270315 20270315 2");
  }

  @Test
  void suspensionOfASingleMachineIsNoStep() {
    shared.runForSeconds(1);
    shared.suspendMachine(Duration.ofHours(9));

    assertThat(shared.runForSeconds(4)).isEqualTo("20270314 20270314 1");
  }

  @Test
  void instantKeepsItsDayUnderRandomClocksAndSchedules() {
    long startSeconds = Instant.parse(START).getEpochSecond();
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      CalendarFixture fixture = new CalendarFixture(SCHEDULE, /* sharedClock= */ false, START);
      Map<Long, Integer> daysByInstant = new HashMap<>();
      for (int step = 0; step < 4; step++) {
        fixture.startView(
            new EndOfDaySchedule(
                LocalTime.of(random.nextInt(24), 0), ZoneOffset.ofHours(random.nextInt(-12, 15))));
        fixture.setAllErrors(Duration.ofHours(random.nextInt(-300, 300)));
        BoundaryTable boundaries = fixture.getCalendar().getBoundaries();
        for (long hour = -600; hour < 400; hour++) {
          int day = boundaries.findDay(startSeconds + hour * 3600);
          if (day != BoundaryTable.NO_DAY) {
            assertThat(daysByInstant.computeIfAbsent(hour, _ -> day))
                .as("seed %d", seed)
                .isEqualTo(day);
          }
        }
        assertThat(daysByInstant).hasSizeGreaterThan(6 * 24);
      }
    }
  }
}
