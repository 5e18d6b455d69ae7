package dev.orderpipe.control.state;

import java.nio.ByteBuffer;

/**
 * What a later leader must know to close the current trading day at the right time.
 *
 * @param scheduleId identifies the schedule under which the day got its date
 * @param steps the steps of a single-machine cluster's clock during the day
 * @param original the day before its first correction, which clocks that ran behind may have caused
 */
public record ClosePlan(long scheduleId, ClockSteps steps, Dating original) {
  /** The {@code scheduleId} of a day that closes by command only. */
  public static final long NO_SCHEDULE = -1;

  /** The plan of a day whose log names no schedule. */
  public static final ClosePlan UNKNOWN = new ClosePlan(-2, ClockSteps.NONE, Dating.NONE);

  /**
   * Steps of a clock.
   *
   * @param bootMicros when the machine booted, by its clock after the last step
   */
  public record ClockSteps(long totalMicros, long bootMicros) {
    public static final ClockSteps NONE = new ClockSteps(0, 0);
  }

  /** The fields of a {@link TradingDay} that depend on clocks. */
  public record Dating(int epochDay, long startMicros, long previousStartMicros) {
    /** The {@code original} of a day that is not corrected. */
    public static final Dating NONE = new Dating(TradingDay.NO_DATE, 0, 0);
  }

  static ClosePlan readFrom(ByteBuffer input) {
    return new ClosePlan(
        input.getLong(),
        new ClockSteps(input.getLong(), input.getLong()),
        new Dating(input.getInt(), input.getLong(), input.getLong()));
  }

  public boolean isCorrected() {
    return !original.equals(Dating.NONE);
  }

  public ClosePlan withScheduleId(long id) {
    return new ClosePlan(id, steps, original);
  }

  public ClosePlan withOriginal(Dating dating) {
    return new ClosePlan(scheduleId, steps, dating);
  }

  public ClosePlan withSteps(ClockSteps newSteps) {
    return new ClosePlan(scheduleId, newSteps, original);
  }

  ClosePlan createNext() {
    return new ClosePlan(scheduleId, ClockSteps.NONE, Dating.NONE);
  }

  void writeTo(ByteBuffer output) {
    output.putLong(scheduleId).putLong(steps.totalMicros()).putLong(steps.bootMicros());
    output.putInt(original.epochDay());
    output.putLong(original.startMicros()).putLong(original.previousStartMicros());
  }
}
