package dev.orderpipe.control.policy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.control.health.ClusterClock;
import dev.orderpipe.control.state.ClosePlan;
import dev.orderpipe.control.state.ClosePlan.StartKind;
import dev.orderpipe.control.state.ControlRecord.Configure;
import dev.orderpipe.control.state.ControlRecord.DayStarted;
import dev.orderpipe.control.state.ControlRecord.EndOfDay;
import dev.orderpipe.control.state.ControlRecord.SessionOpened;
import dev.orderpipe.control.state.PartitionSettings;
import dev.orderpipe.control.state.RestorePoint;
import dev.orderpipe.control.state.TradingDay;
import dev.orderpipe.io.Clock;
import dev.orderpipe.protocol.config.EndOfDaySchedule;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the policy on a {@link ClusterClock} with three wall clocks. Slot 0 is the leader. */
class TradingDayPolicyTest implements Clock {
  private static final EndOfDaySchedule SCHEDULE =
      new EndOfDaySchedule(LocalTime.of(17, 0), ZoneId.of("America/New_York"));
  private static final long TICK_MICROS = 10_000;

  private ClusterClock clock = new ClusterClock(0, this);
  private final PolicyRunner runner =
      new PolicyRunner(
          new TradingDayPolicy(SCHEDULE, clock, /* sharedClock= */ false, Long.MAX_VALUE));
  private final long[] errorsMicros = new long[3];
  private int runningMemberCount = 3;
  private long monotonicMicros;
  private long suspendedMicros;
  private long trueMicros = parseMicros("2027-03-13T09:00:00-05:00");

  @BeforeEach
  void configureCluster() {
    runner.log.setTimestampMicros(trueMicros);
    runner.log.appendRecord(new Configure(new PartitionSettings(0, 1, 1, 1), 0, 0));
  }

  @Test
  void closesAtLocalTimeAcrossDaylightSavingChange() {
    assertThat(runAt("2027-03-13T16:59:55-05:00")).isEqualTo("1 2027-03-13");
    assertThat(runForSeconds(2)).isEqualTo("2 2027-03-14");
    assertThat(runAt("2027-03-14T16:59:55-04:00")).isEqualTo("2 2027-03-14");
    assertThat(runForSeconds(2)).isEqualTo("3 2027-03-15");
  }

  @ParameterizedTest
  @CsvSource({"09:00:00, 2027-03-20", "16:59:55, 2027-03-21"})
  void closesOneDayAfterLongDowntime(String time, String expectedDate) {
    runForSeconds(1);
    runAt("2027-03-20T" + time + "-04:00");
    assertThat(runForSeconds(5)).isEqualTo("2 " + expectedDate);
  }

  @Test
  void closesOnceWhenAllClocksStepBack() {
    runForSeconds(1);
    assertThat(runAt("2027-03-13T17:00:00-05:00")).isEqualTo("2 2027-03-14");
    assertThat(runAt("2027-03-13T16:59:00-05:00")).isEqualTo("2 2027-03-14");
    assertThat(runAt("2027-03-13T17:00:01-05:00")).isEqualTo("2 2027-03-14");
  }

  @Test
  void closeByCommandReplacesTheScheduledClose() {
    runAt("2027-03-13T16:55:00-05:00");
    runner.log.appendRecord(new EndOfDay(1));
    runForSeconds(1);

    assertThat(runAt("2027-03-13T17:00:00-05:00")).isEqualTo("2 2027-03-14");
    assertThat(runAt("2027-03-14T17:00:00-04:00")).isEqualTo("3 2027-03-15");
  }

  @ParameterizedTest
  @CsvSource({"0, 3", "1, 3", "0, 2", "1, 2"})
  void oneWrongClockChangesNothing(int slot, int memberCount) {
    runForSeconds(1);
    TradingDay expected = getDay();
    runningMemberCount = memberCount;
    for (int hours : new int[] {24, -24, 0}) {
      errorsMicros[slot] = TimeUnit.HOURS.toMicros(hours);
      runForSeconds(10);
      assertThat(getDay()).isEqualTo(expected);
      assertThat(clock.getEpochMicros()).isEqualTo(trueMicros);
    }
  }

  @Test
  void ignoresABriefStepOfAllClocks() {
    runForSeconds(5);
    Arrays.fill(errorsMicros, TimeUnit.DAYS.toMicros(1));
    runForSeconds(2);
    Arrays.fill(errorsMicros, 0);

    assertThat(runForSeconds(5)).isEqualTo("1 2027-03-13");
  }

  @ParameterizedTest
  @ValueSource(ints = {-5, 5})
  void datesACloseByCommandOnceTwoClocksAgree(int errorHours) {
    runningMemberCount = 2;
    errorsMicros[0] = TimeUnit.HOURS.toMicros(errorHours);
    runAt("2027-03-13T16:00:00-05:00");
    long closeMicros = trueMicros;
    runner.log.appendRecord(new EndOfDay(1));
    assertThat(runForSeconds(10)).isEqualTo("2 null");

    runningMemberCount = 3;
    assertThat(runForSeconds(4)).isEqualTo("2 2027-03-14");
    assertThat(getDay().startMicros()).isBetween(closeMicros, closeMicros + TICK_MICROS);
  }

  @Test
  void aStartStaysUncertainIfNoClocksAgreedAtTheClose() {
    runForSeconds(1);
    runningMemberCount = 2;
    errorsMicros[0] = TimeUnit.HOURS.toMicros(5);
    runForSeconds(5);
    runner.log.appendRecord(new EndOfDay(1));
    assertThat(runForSeconds(5)).isEqualTo("2 null");
    assertThat(getDay().plan().startKind()).isEqualTo(StartKind.UNCONFIRMED);

    startView(SCHEDULE, /* sharedClock= */ false);
    runningMemberCount = 3;
    assertThat(runForSeconds(4)).isEqualTo("2 2027-03-14");
    assertThat(getDay().plan().startKind()).isEqualTo(StartKind.UNCERTAIN);

    runner.log.appendRecord(new EndOfDay(2));
    runForSeconds(1);
    assertThat(getDay().plan().startKind()).isEqualTo(StartKind.EXACT);
  }

  @Test
  void aCorrectedStartIsUncertain() {
    runForSeconds(1);
    runAt("2027-03-13T17:00:00-05:00");
    assertThat(getDay().plan().startKind()).isEqualTo(StartKind.EXACT);

    runAt("2027-03-13T16:59:00-05:00");
    assertThat(getDay().plan().startKind()).isEqualTo(StartKind.UNCERTAIN);
  }

  @Test
  void correctsAFutureStartInALogWithoutDates() {
    runner.log.setTimestampMicros(parseMicros("2028-01-01T00:00:00Z"));
    runner.log.appendRecord(new EndOfDay(1));
    runner.log.appendRecord(new EndOfDay(2));

    assertThat(runForSeconds(1)).isEqualTo("3 2027-03-13");
    assertThat(getDay().startMicros()).isBetween(getDay().previousStartMicros(), trueMicros);
  }

  @Test
  void resumesTheScheduleAfterAllClocksWereAhead() {
    runForSeconds(1);
    assertThat(runAt("2028-01-01T09:00:00-05:00")).isEqualTo("2 2028-01-01");

    assertThat(runAt("2027-03-13T10:00:00-05:00")).isEqualTo("2 2027-03-14");
    assertThat(getDay().startMicros()).isLessThan(trueMicros);
    assertThat(runAt("2027-03-14T17:00:00-04:00")).isEqualTo("3 2027-03-15");
  }

  @Test
  void restoresTheDayAfterAllClocksWereBehind() {
    runForSeconds(1);
    TradingDay expected = getDay();
    runAt("2001-01-01T00:00:00Z");
    runAt("2027-03-13T10:00:00-05:00");

    assertThat(getDay()).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterLeaderRestoresTheDayAfterAllClocksWereBehind(boolean sharedClock) {
    startView(SCHEDULE, sharedClock);
    runForSeconds(1);
    TradingDay expected = getDay();
    runAt("2001-01-01T00:00:00Z");
    clock = new ClusterClock(0, this);
    startView(SCHEDULE, sharedClock);
    runForSeconds(1);

    assertThat(runAt("2027-03-13T10:00:00-05:00")).isEqualTo("1 2027-03-13");
    assertThat(getDay().startMicros()).isEqualTo(expected.startMicros());
  }

  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      textBlock =
          """
          oldTime, newTime, zone,                dayStart,         change,           expectedClose
          ,        15:30,   Asia/Tokyo,          2027-03-15T15:30, 2027-03-16T09:00, 2027-03-16T15:30
          ,        17:00,   Asia/Tokyo,          2027-03-15T15:30, 2027-03-15T16:00, 2027-03-16T17:00
          ,        17:00,   America/Los_Angeles, 2027-03-15T06:00, 2027-03-19T09:00, 2027-03-19T17:00
          ,        22:00,   America/Los_Angeles, 2027-03-15T07:00, 2027-03-15T09:00, 2027-03-15T22:00
          ,        01:00,   UTC,                 2027-03-15T01:04, 2027-03-15T01:10, 2027-03-16T01:00
          17:00,   09:00,   Pacific/Auckland,    2027-03-15T17:00, 2027-03-16T10:00, 2027-03-17T09:00
          17:00,   16:00,   America/New_York,    2027-03-15T17:00, 2027-03-16T10:00, 2027-03-16T16:00
          17:00,   19:00,   America/New_York,    2027-03-15T17:00, 2027-03-15T18:00, 2027-03-16T19:00
          """)
  void closesWhenTheNewScheduleIsNextDue(
      @Nullable LocalTime oldTime,
      LocalTime newTime,
      ZoneId zone,
      LocalDateTime dayStart,
      LocalDateTime change,
      LocalDateTime expectedClose) {
    startView(
        oldTime == null ? null : new EndOfDaySchedule(oldTime, zone), /* sharedClock= */ false);
    waitUntil(dayStart.atZone(zone).toInstant().minusSeconds(60));
    runner.log.appendRecord(new EndOfDay(1));
    runForSeconds(1);
    waitUntil(change.atZone(zone).toInstant());

    startView(new EndOfDaySchedule(newTime, zone), /* sharedClock= */ false);

    expectCloseAt(expectedClose.atZone(zone).toInstant(), 2);
  }

  @Test
  void owesNoCloseOfTheTimeWithoutASchedule() {
    runForSeconds(1);
    startView(null, /* sharedClock= */ false);
    runForSeconds(1);
    waitUntil(Instant.parse("2027-03-16T09:00:00-04:00"));

    startView(SCHEDULE, /* sharedClock= */ false);

    expectCloseAt(Instant.parse("2027-03-16T17:00:00-04:00"), 1);
  }

  @Test
  void owesNoCloseIfTheLogNamesNoSchedule() {
    runner.log.appendRecord(
        new DayStarted(1, 20_000, 20_000 * 86_400_000_000L, 0, ClosePlan.UNKNOWN));
    startView(SCHEDULE, /* sharedClock= */ false);

    expectCloseAt(Instant.parse("2027-03-13T17:00:00-05:00"), 1);
  }

  @Test
  void makesUpACloseThatFellIntoTheStopForAnUpgrade() {
    int epochDay = (int) LocalDate.of(2027, 3, 13).toEpochDay();
    runner.log.appendRecord(new DayStarted(1, epochDay, trueMicros, 0, ClosePlan.UNKNOWN));
    startView(SCHEDULE, /* sharedClock= */ false);

    waitUntil(Instant.parse("2027-03-13T18:00:00-05:00"));

    assertThat(getDay().number()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      textBlock =
          """
          backupCloseTime, backupTime, isScheduleLogged, expectedDay
          17:00,           16:00,      false,            2
          17:00,           17:30,      false,            1
          16:30,           16:00,      false,            1
          ,                16:00,      false,            1
          17:00,           16:00,      true,             1
          """)
  void restoredLogOwesOnlyACloseOfTheScheduleThatWasInEffect(
      @Nullable LocalTime backupCloseTime,
      String backupTime,
      boolean isScheduleLogged,
      int expectedDay) {
    int epochDay = (int) LocalDate.of(2027, 3, 13).toEpochDay();
    ClosePlan plan =
        isScheduleLogged
            ? ClosePlan.UNKNOWN.withScheduleId(ClosePlan.NO_SCHEDULE)
            : ClosePlan.UNKNOWN;
    runner.log.appendRecord(new DayStarted(1, epochDay, trueMicros, 0, plan));
    RestorePoint point =
        RestoredSchedule.addSchedule(
            new RestorePoint(runner.log.getState().createSnapshot()),
            backupCloseTime == null ? null : new EndOfDaySchedule(backupCloseTime, SCHEDULE.zone()),
            parseMicros("2027-03-13T" + backupTime + ":00-05:00"));
    runner.log.getState().restoreSnapshot(point.getEncodedState());
    runner.startView(
        new TradingDayPolicy(SCHEDULE, clock, /* sharedClock= */ false, Long.MAX_VALUE));

    waitUntil(Instant.parse("2027-03-13T18:00:00-05:00"));

    expectCloseAt(Instant.parse("2027-03-14T17:00:00-04:00"), expectedDay);
  }

  @Test
  void laterLeaderMakesUpTheCloseIfARequestPrecededTheAgreementOfClocks() {
    int epochDay = (int) LocalDate.of(2027, 3, 13).toEpochDay();
    runner.log.appendRecord(new DayStarted(1, epochDay, trueMicros, 0, ClosePlan.UNKNOWN));
    runningMemberCount = 2;
    errorsMicros[1] = TimeUnit.HOURS.toMicros(5);
    startView(SCHEDULE, /* sharedClock= */ false);
    waitUntil(Instant.parse("2027-03-13T18:00:00-05:00"));
    runner.log.appendRecord(
        new SessionOpened(1, 1, 1, new InetSocketAddress(InetAddress.getLoopbackAddress(), 1)));
    runner.log.appendRequest(1);
    assertThat(getDay().number()).isEqualTo(1);

    startView(SCHEDULE, /* sharedClock= */ false);
    runningMemberCount = 3;

    assertThat(runForSeconds(5)).isEqualTo("2 2027-03-14");
  }

  @Test
  void changedScheduleClosesNoSecondDayOfADateWithin12Hours() {
    runForSeconds(1);
    waitUntil(Instant.parse("2027-03-13T17:00:00-05:00"));
    waitUntil(Instant.parse("2027-03-14T04:00:00-04:00"));
    runner.log.appendRecord(new EndOfDay(2));
    assertThat(runForSeconds(1)).isEqualTo("3 2027-03-14");

    startView(new EndOfDaySchedule(LocalTime.of(10, 0), SCHEDULE.zone()), /* sharedClock= */ false);

    expectCloseAt(Instant.parse("2027-03-15T10:00:00-04:00"), 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closeByCommandBeforeAnUpgradeReplacesTheScheduledOne(boolean hasDates) {
    runner.log.appendRecord(new EndOfDay(1));
    runner.log.appendStableCheckpoint();
    if (hasDates) {
      int epochDay = (int) LocalDate.of(2027, 3, 13).toEpochDay();
      runner.log.appendRecord(new DayStarted(2, epochDay, trueMicros, 0, ClosePlan.UNKNOWN));
    }
    startView(SCHEDULE, /* sharedClock= */ false);

    expectCloseAt(Instant.parse("2027-03-14T17:00:00-04:00"), 2);
  }

  @Test
  void makesUpACloseOfALogWithoutDates() {
    runner.log.appendStableCheckpoint();
    startView(SCHEDULE, /* sharedClock= */ false);

    waitUntil(Instant.parse("2027-03-13T18:00:00-05:00"));

    assertThat(getDay().number()).isEqualTo(2);
  }

  @Test
  void owesNoCloseThatARequestOfAnOlderLogFollowed() {
    int epochDay = (int) LocalDate.of(2027, 3, 13).toEpochDay();
    runner.log.appendRecord(new DayStarted(1, epochDay, trueMicros, 0, ClosePlan.UNKNOWN));
    runner.log.appendRecord(
        new SessionOpened(1, 1, 1, new InetSocketAddress(InetAddress.getLoopbackAddress(), 1)));
    runner.log.setTimestampMicros(parseMicros("2027-03-13T17:30:00-05:00"));
    runner.log.appendRequest(1);
    startView(SCHEDULE, /* sharedClock= */ false);

    waitUntil(Instant.parse("2027-03-13T18:00:00-05:00"));

    expectCloseAt(Instant.parse("2027-03-14T17:00:00-04:00"), 1);
  }

  @Test
  void closesOnTimeAfterASharedClockWasCorrectedDuringARestart() {
    startView(SCHEDULE, /* sharedClock= */ true);
    runForSeconds(1);
    Arrays.fill(errorsMicros, TimeUnit.HOURS.toMicros(1));
    runForSeconds(5);
    Arrays.fill(errorsMicros, 0);
    clock = new ClusterClock(0, this);
    startView(SCHEDULE, /* sharedClock= */ true);

    expectCloseAt(Instant.parse("2027-03-13T17:00:00-05:00"), 1);
  }

  @ParameterizedTest
  @CsvSource({"5, false", "9, false", "9, true", "9000, false", "9000, true"})
  void sharedClockThatStepsForwardClosesNoDayEarly(int errorHours, boolean recovers) {
    startView(SCHEDULE, /* sharedClock= */ true);
    runForSeconds(1);
    Arrays.fill(errorsMicros, TimeUnit.HOURS.toMicros(errorHours));
    runForSeconds(5);
    clock = new ClusterClock(0, this);
    startView(SCHEDULE, /* sharedClock= */ true);
    runForSeconds(5);
    if (recovers) {
      Arrays.fill(errorsMicros, 0);
    }

    expectCloseAt(Instant.parse("2027-03-13T17:00:00-05:00"), 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 5})
  void sharedClockThatStepsWithoutALeaderClosesNoDayEarly(int leaderlessSeconds) {
    startView(SCHEDULE, /* sharedClock= */ true);
    runForSeconds(1);
    runner.startView((_, _, _) -> null);
    Arrays.fill(errorsMicros, TimeUnit.HOURS.toMicros(9));
    runForSeconds(leaderlessSeconds);

    startView(SCHEDULE, /* sharedClock= */ true);

    expectCloseAt(Instant.parse("2027-03-13T17:00:00-05:00"), 1);
  }

  @Test
  void closesOnTimeIfASharedClockIsCorrectedBetweenARebootAndTheFirstView() {
    startView(SCHEDULE, /* sharedClock= */ true);
    waitUntil(Instant.parse("2027-03-13T12:00:00-05:00"));
    monotonicMicros = 0;
    clock = new ClusterClock(0, this);
    runner.startView((_, _, _) -> null);
    Arrays.fill(errorsMicros, TimeUnit.SECONDS.toMicros(2));
    runForSeconds(1);
    Arrays.fill(errorsMicros, 0);
    runForSeconds(5);

    startView(SCHEDULE, /* sharedClock= */ true);

    expectCloseAt(Instant.parse("2027-03-13T17:00:00-05:00"), 1);
  }

  @Test
  void sharedClockThatStepsForwardBetweenARebootAndTheFirstViewClosesNoDayEarly() {
    startView(SCHEDULE, /* sharedClock= */ true);
    waitUntil(Instant.parse("2027-03-13T12:00:00-05:00"));
    monotonicMicros = 0;
    clock = new ClusterClock(0, this);
    runner.startView((_, _, _) -> null);
    runForSeconds(1);
    Arrays.fill(errorsMicros, TimeUnit.HOURS.toMicros(9));
    runForSeconds(5);

    startView(SCHEDULE, /* sharedClock= */ true);

    expectCloseAt(Instant.parse("2027-03-13T17:00:00-05:00"), 1);
  }

  @Test
  void smallStepsDoNotReviveThePreviousDaysStep() {
    Arrays.fill(errorsMicros, -TimeUnit.HOURS.toMicros(1));
    startView(SCHEDULE, /* sharedClock= */ true);
    runForSeconds(1);
    Arrays.fill(errorsMicros, 0);
    runForSeconds(5);
    runner.log.appendRecord(new EndOfDay(1));
    runForSeconds(1);
    for (long errorMicros : new long[] {600_000, 1_200_000, 600_000, 0}) {
      Arrays.fill(errorsMicros, errorMicros);
      runForSeconds(1);
    }

    expectCloseAt(Instant.parse("2027-03-14T17:00:00-04:00"), 2);
  }

  @Test
  void closesOnTimeAfterASingleMachineWasSuspended() {
    startView(SCHEDULE, /* sharedClock= */ true);
    runForSeconds(1);
    suspendedMicros = TimeUnit.HOURS.toMicros(3);
    trueMicros += suspendedMicros;

    expectCloseAt(Instant.parse("2027-03-13T17:00:00-05:00"), 1);
  }

  @Test
  void sharedClockThatStepsBackClosesNoDayEarly() {
    startView(SCHEDULE, /* sharedClock= */ true);
    runForSeconds(1);
    Arrays.fill(errorsMicros, -TimeUnit.HOURS.toMicros(17));

    expectCloseAt(Instant.parse("2027-03-13T17:00:00-05:00"), 1);
  }

  @Test
  void restartedLeaderStampsTheTimeOfItsPeersAtOnce() {
    errorsMicros[0] = TimeUnit.HOURS.toMicros(5);
    runForSeconds(1);

    assertThat(clock.getEpochMicros()).isEqualTo(trueMicros);
  }

  private void startView(@Nullable EndOfDaySchedule schedule, boolean sharedClock) {
    runner.startView(
        new TradingDayPolicy(schedule, clock, sharedClock, runner.log.getLastRequestMicros()));
  }

  private void expectCloseAt(Instant close, int day) {
    runForSeconds(5);
    waitUntil(close.minusSeconds(3));
    assertThat(getDay().number()).isEqualTo(day);
    runForSeconds(3);
    assertThat(getDay().number()).isEqualTo(day + 1);
  }

  /** Lets time pass without a step of any clock, and runs for one more second. */
  private void waitUntil(Instant time) {
    long elapsedMicros = time.toEpochMilli() * 1000 - trueMicros;
    monotonicMicros += elapsedMicros;
    trueMicros += elapsedMicros;
    runForSeconds(1);
  }

  private String runAt(String time) {
    trueMicros = parseMicros(time);
    return runForSeconds(4);
  }

  /** Returns the number and the date of the day that is open afterwards. */
  private String runForSeconds(int seconds) {
    for (long elapsed = 0; elapsed < seconds * 1_000_000L; elapsed += TICK_MICROS) {
      monotonicMicros += TICK_MICROS;
      trueMicros += TICK_MICROS;
      for (int slot = 0; slot < runningMemberCount; slot++) {
        clock.recordSample(slot, trueMicros + errorsMicros[slot]);
      }
      clock.updateAgreement();
      runner.log.setTimestampMicros(clock.getEpochMicros());
      runner.runForMillis(TICK_MICROS / 1000);
    }
    return getDay().number() + " " + getDay().getDate();
  }

  private TradingDay getDay() {
    return runner.log.getState().getTradingDay();
  }

  private static long parseMicros(String time) {
    return Instant.parse(time).toEpochMilli() * 1000;
  }

  @Override
  public long getMonotonicNs() {
    return monotonicMicros * 1000;
  }

  @Override
  public long getMonotonicOriginNs() {
    return suspendedMicros * 1000;
  }

  @Override
  public long getEpochMicros() {
    return trueMicros + errorsMicros[0];
  }
}
