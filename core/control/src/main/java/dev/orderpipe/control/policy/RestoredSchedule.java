package dev.orderpipe.control.policy;

import dev.orderpipe.control.state.ClosePlan;
import dev.orderpipe.control.state.RestorePoint;
import dev.orderpipe.control.state.TradingDay;
import dev.orderpipe.protocol.config.EndOfDaySchedule;
import org.jspecify.annotations.Nullable;

/**
 * Completes a restore point that names no schedule. A restored log has no entry from which {@link
 * TradingDayPolicy} could tell whether a past close is owed.
 */
public final class RestoredSchedule {
  private RestoredSchedule() {}

  /**
   * Returns {@code point} with its day dated by {@code schedule}, that of the backup's
   * configuration. A day that was still open after that close had another schedule, and stays
   * unchanged.
   *
   * @param checkpointMicros an upper bound of the timestamp of {@code point}
   */
  public static RestorePoint addSchedule(
      RestorePoint point, @Nullable EndOfDaySchedule schedule, long checkpointMicros) {
    TradingDay day = point.getOpenDay();
    if (!day.confirmed() || day.plan().scheduleId() != ClosePlan.UNKNOWN.scheduleId()) {
      return point;
    }
    CloseCalendar calendar = new CloseCalendar(schedule);
    // A command may have closed the previous day, for any date.
    int epochDay = calendar.selectDate(day.startMicros(), day.number() == 1, Integer.MAX_VALUE);
    return calendar.getCloseMicros(epochDay) <= checkpointMicros
        ? point
        : point.withOpenDay(
            new TradingDay(
                day.number(),
                day.startMicros(),
                day.previousStartMicros(),
                epochDay,
                /* confirmed= */ true,
                day.plan().withScheduleId(calendar.getScheduleId())));
  }
}
