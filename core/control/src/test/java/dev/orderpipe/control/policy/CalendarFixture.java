package dev.orderpipe.control.policy;

import dev.orderpipe.control.health.ClusterClock;
import dev.orderpipe.control.state.CalendarState;
import dev.orderpipe.io.Clock;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.config.EndOfDaySchedule;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/** Runs a {@link TradingDayPolicy} on three wall clocks. Replica index 0 is the leader. */
final class CalendarFixture implements Clock {
  private static final long TICK_MICROS = 100_000;

  private final PolicyRunner runner = new PolicyRunner((_, _, _) -> null);
  private final long[] errorsMicros = new long[3];
  private final boolean sharedClock;
  private ClusterClock clock = new ClusterClock(0, this);
  private @Nullable EndOfDaySchedule schedule;
  private long trueMicros;
  private long monotonicMicros;
  private long suspendedMicros;

  CalendarFixture(@Nullable EndOfDaySchedule schedule, boolean sharedClock, String startTime) {
    this.sharedClock = sharedClock;
    trueMicros = parseMicros(startTime);
    startView(schedule);
  }

  void startView(@Nullable EndOfDaySchedule newSchedule) {
    schedule = newSchedule;
    runner.startView(new TradingDayPolicy(schedule, clock, sharedClock, runner.getNowNs()));
  }

  void restartSequencers() {
    clock = new ClusterClock(0, this);
    startView(schedule);
  }

  /** Sets the clocks' errors by replica index, and runs until the policy has reacted. */
  String setErrors(Duration first, Duration second, Duration third) {
    errorsMicros[0] = first.toSeconds() * 1_000_000;
    errorsMicros[1] = second.toSeconds() * 1_000_000;
    errorsMicros[2] = third.toSeconds() * 1_000_000;
    return runForSeconds(6);
  }

  String setAllErrors(Duration error) {
    return setErrors(error, error, error);
  }

  /** Lets time pass without a step of any clock. */
  String runUntil(String time) {
    skipTime(Duration.of(parseMicros(time) - trueMicros - 1_000_000, ChronoUnit.MICROS));
    return runForSeconds(1);
  }

  void skipTime(Duration duration) {
    monotonicMicros += duration.toNanos() / 1000;
    trueMicros += duration.toNanos() / 1000;
  }

  void suspendMachine(Duration duration) {
    suspendedMicros += duration.toNanos() / 1000;
    trueMicros += duration.toNanos() / 1000;
  }

  /** Returns the current day, the latest day and the number of expiries afterwards. */
  String runForSeconds(int seconds) {
    for (long elapsed = 0; elapsed < seconds * 1_000_000L; elapsed += TICK_MICROS) {
      monotonicMicros += TICK_MICROS;
      trueMicros += TICK_MICROS;
      for (int replicaIndex = 0; replicaIndex < errorsMicros.length; replicaIndex++) {
        clock.recordSample(replicaIndex, trueMicros + errorsMicros[replicaIndex]);
      }
      clock.updateAgreement();
      runner.log.setTimestampMicros(clock.getEpochMicros());
      for (int millis = 0; millis < TICK_MICROS / 1000; millis += 10) {
        runner.runForMillis(10);
        clock.setCurrentDay(getCalendar().getDays().currentDay());
      }
    }
    return "%d %d %d"
        .formatted(
            TradingDays.fromEpochDay(getCalendar().getDays().currentDay()),
            TradingDays.fromEpochDay(getCalendar().getDays().latestDay()),
            getCalendar().getLastEndOfDay().number());
  }

  CalendarState getCalendar() {
    return runner.log.getState().getCalendar();
  }

  int findDay(String time) {
    return TradingDays.fromEpochDay(
        getCalendar().getBoundaries().findDay(Instant.parse(time).getEpochSecond()));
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
