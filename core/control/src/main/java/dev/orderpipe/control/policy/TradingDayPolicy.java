package dev.orderpipe.control.policy;

import dev.orderpipe.control.health.ClusterClock;
import dev.orderpipe.control.health.ClusterHealth;
import dev.orderpipe.control.state.ClosePlan;
import dev.orderpipe.control.state.ClosePlan.ClockSteps;
import dev.orderpipe.control.state.ClosePlan.Dating;
import dev.orderpipe.control.state.ClosePlan.StartKind;
import dev.orderpipe.control.state.ControlRecord;
import dev.orderpipe.control.state.ControlRecord.DayStarted;
import dev.orderpipe.control.state.ControlRecord.EndOfDay;
import dev.orderpipe.control.state.SequencerState;
import dev.orderpipe.control.state.TradingDay;
import dev.orderpipe.protocol.config.EndOfDaySchedule;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Dates each trading day, corrects a start that lies in the future, and closes the day on schedule.
 * Each needs two sequencers whose clocks agree (P13). After a downtime of several days it closes
 * one day only, so the retries of the last active day still find their decisions.
 */
public final class TradingDayPolicy implements Policy {
  /** Exceeds the length of every scheduled day, so a later close rests on a wrong clock. */
  private static final long MAX_REMAINING_MICROS = TimeUnit.HOURS.toMicros(48);

  private static final long MAX_CONFIGURE_SEQUENCE = 2;

  private final CloseCalendar calendar;
  private final ClusterClock clock;
  private final boolean sharedClock;
  private final long lastRequestMicros;

  private int observedDay;
  private long observedSinceNs;

  /** Whether the day began in a log without dates, whose timestamp is all that is known. */
  private boolean hasUndatedStart;

  /**
   * @param schedule null if days close by command only
   * @param sharedClock whether all sequencers read one clock, so that their agreement on a step is
   *     no evidence
   * @param lastRequestMicros no request of an earlier view has a later timestamp
   */
  public TradingDayPolicy(
      @Nullable EndOfDaySchedule schedule,
      ClusterClock clock,
      boolean sharedClock,
      long lastRequestMicros) {
    this.lastRequestMicros = lastRequestMicros;
    calendar = new CloseCalendar(schedule);
    this.clock = clock;
    this.sharedClock = sharedClock;
  }

  @Override
  public @Nullable ControlRecord selectRecord(
      SequencerState state, ClusterHealth health, long nowNs) {
    TradingDay day = state.getTradingDay();
    if (day.number() != observedDay) {
      hasUndatedStart =
          observedDay == 0
              && day.epochDay() == TradingDay.NO_DATE
              && state.getLastSequence() > MAX_CONFIGURE_SEQUENCE;
      observedDay = day.number();
      observedSinceNs = nowNs;
    }
    long nowMicros = clock.getAgreedMicros();
    if (nowMicros == ClusterClock.NO_TIME) {
      return findRecordWithoutTime(day);
    }
    ClosePlan plan =
        sharedClock ? day.plan().withSteps(updateSteps(day.plan().steps())) : day.plan();
    if (!day.confirmed()) {
      long observedMicros = nowMicros - TimeUnit.NANOSECONDS.toMicros(nowNs - observedSinceNs);
      long startMicros = selectStartMicros(day, observedMicros);
      // A close in a log without dates may have been a command for any date.
      int closedEpochDay =
          hasUndatedStart && startMicros == day.startMicros() ? Integer.MAX_VALUE : day.epochDay();
      Dating dating = createDating(day, startMicros, closedEpochDay);
      return createRecord(day, dating, plan.withClosedEpochDay(closedEpochDay), nowMicros);
    }
    if (!plan.equals(day.plan())) {
      return new DayStarted(
          day.number(), day.epochDay(), day.startMicros(), day.previousStartMicros(), plan);
    }
    DayStarted correction = findCorrection(day, nowMicros);
    if (correction != null) {
      return correction;
    }
    return isDue(day, nowMicros) ? new EndOfDay(day.number()) : null;
  }

  /** A change of the boot time is a step if this process has seen it, and may else be a reboot. */
  private ClockSteps updateSteps(ClockSteps logged) {
    long changeMicros = clock.getBootMicros() - logged.bootMicros();
    if (Math.abs(changeMicros) <= ClusterClock.TOLERANCE_MICROS) {
      return logged;
    }
    long totalMicros =
        clock.hasSteppedFrom(logged.bootMicros())
            ? logged.totalMicros() + changeMicros
            : clock.getTotalStepMicros();
    return new ClockSteps(logged.equals(ClockSteps.NONE) ? 0 : totalMicros, clock.getBootMicros());
  }

  private @Nullable DayStarted findRecordWithoutTime(TradingDay day) {
    if (day.epochDay() == TradingDay.NO_DATE && !hasUndatedStart) {
      // This record keeps a later leader from trusting the timestamp, which rests on one clock.
      return new DayStarted(
          day.number(), 0, TradingDay.UNKNOWN_START, day.previousStartMicros(), day.plan());
    }
    if (day.confirmed()) {
      // A later leader could not tell this view's requests from those of the older log.
      Dating dating = createDating(day, day.startMicros(), Integer.MAX_VALUE);
      return isOwedFromOlderLog(day.plan(), dating)
          ? createRecord(day, dating, day.plan(), lastRequestMicros)
          : null;
    }
    // Gateways wait for this record or a confirmation. Nothing precedes the first day.
    return day.number() == 1 || day.plan().startKind() == StartKind.UNCONFIRMED
        ? null
        : new DayStarted(
            day.number(),
            day.epochDay(),
            day.startMicros(),
            day.previousStartMicros(),
            day.plan().withStartKind(StartKind.UNCONFIRMED));
  }

  /** Keeps the timestamp of the close if the time at which this leader saw the day confirms it. */
  private long selectStartMicros(TradingDay day, long observedMicros) {
    boolean isTooEarly =
        !hasUndatedStart && day.startMicros() < observedMicros - ClusterClock.TOLERANCE_MICROS;
    return isTooEarly ? observedMicros : Math.min(day.startMicros(), observedMicros);
  }

  private @Nullable DayStarted findCorrection(TradingDay day, long nowMicros) {
    ClosePlan plan = day.plan();
    if (day.startMicros() > nowMicros + 2 * ClusterClock.TOLERANCE_MICROS) {
      return createRecord(
          day,
          createDating(day, nowMicros, day.epochDay() - 1),
          plan.isCorrected() ? plan : plan.withOriginal(getDating(day)),
          nowMicros);
    }
    Dating original = plan.original();
    if (plan.isCorrected() && nowMicros >= original.startMicros()) {
      // Clocks that step beyond the original start were behind. Those that run up to it were ahead.
      boolean wereBehind = nowMicros > original.startMicros() + ClusterClock.TOLERANCE_MICROS;
      return createRecord(
          day,
          wereBehind ? skipPastCloses(original, nowMicros) : getDating(day),
          plan.withOriginal(Dating.NONE),
          nowMicros);
    }
    long closeMicros = calendar.getCloseMicros(day.epochDay());
    if (plan.scheduleId() != calendar.getScheduleId()
        || (closeMicros != CloseCalendar.NEVER && closeMicros - nowMicros > MAX_REMAINING_MICROS)) {
      // Without a schedule, only a command can have closed the previous day. An older log may have
      // had none.
      int closedEpochDay =
          plan.scheduleId() == ClosePlan.NO_SCHEDULE
                  || plan.scheduleId() == ClosePlan.UNKNOWN.scheduleId()
              ? Integer.MAX_VALUE
              : Math.max(plan.closedEpochDay(), day.epochDay() - 1);
      Dating dating = createDating(day, day.startMicros(), closedEpochDay);
      return createRecord(
          day,
          isOwedFromOlderLog(plan, dating) ? dating : skipPastCloses(dating, nowMicros),
          plan,
          nowMicros);
    }
    return null;
  }

  /** A shared clock must also have reached the close without its steps. */
  private boolean isDue(TradingDay day, long nowMicros) {
    if (nowMicros < calendar.getCloseMicros(day.epochDay())) {
      return false;
    }
    ClosePlan plan = day.plan();
    int epochDay = plan.isCorrected() ? plan.original().epochDay() : day.epochDay();
    long remainingMicros =
        calendar.getCloseMicros(epochDay) - (nowMicros - plan.steps().totalMicros());
    return !sharedClock || remainingMicros <= 0 || remainingMicros > MAX_REMAINING_MICROS;
  }

  /** A close that was due before the schedule took effect is not owed. */
  private DayStarted createRecord(TradingDay day, Dating dating, ClosePlan plan, long nowMicros) {
    long scheduleId = calendar.getScheduleId();
    boolean isOwed = plan.scheduleId() == scheduleId || isOwedFromOlderLog(plan, dating);
    boolean movesStart =
        day.number() > 1 && day.confirmed() && dating.startMicros() != day.startMicros();
    boolean isExact = plan.startKind() == StartKind.EXACT && !movesStart;
    return new DayStarted(
        day.number(),
        (isOwed ? dating : skipPastCloses(dating, nowMicros)).epochDay(),
        dating.startMicros(),
        dating.previousStartMicros(),
        plan.withScheduleId(scheduleId)
            .withStartKind(isExact ? StartKind.EXACT : StartKind.UNCERTAIN));
  }

  /** An older log names no schedule. Only a request after the close proves that it had another. */
  private boolean isOwedFromOlderLog(ClosePlan plan, Dating dating) {
    return plan.scheduleId() == ClosePlan.UNKNOWN.scheduleId()
        && calendar.getCloseMicros(dating.epochDay()) > lastRequestMicros;
  }

  private Dating createDating(TradingDay day, long startMicros, int closedEpochDay) {
    return new Dating(
        calendar.selectDate(startMicros, day.number() == 1, closedEpochDay),
        startMicros,
        Math.min(day.previousStartMicros(), startMicros));
  }

  private Dating skipPastCloses(Dating dating, long nowMicros) {
    return new Dating(
        calendar.skipPastCloses(dating.epochDay(), nowMicros),
        dating.startMicros(),
        dating.previousStartMicros());
  }

  private static Dating getDating(TradingDay day) {
    return new Dating(day.epochDay(), day.startMicros(), day.previousStartMicros());
  }
}
