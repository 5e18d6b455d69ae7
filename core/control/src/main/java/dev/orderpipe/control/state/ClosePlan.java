package dev.orderpipe.control.state;

import java.nio.ByteBuffer;

/**
 * What a later leader must know to close the current trading day at the right time.
 *
 * @param scheduleId identifies the schedule under which the day got its date
 * @param clockStepMicros the sum of the steps of a single-machine cluster's clock during the day
 * @param original the day before its first correction, which clocks that ran behind may have caused
 */
public record ClosePlan(long scheduleId, long clockStepMicros, Dating original) {
  /** The {@code scheduleId} of a day that closes by command only. */
  public static final long NO_SCHEDULE = -1;

  /** The plan of a day whose log names no schedule. */
  public static final ClosePlan UNKNOWN = new ClosePlan(-2, 0, Dating.NONE);

  /** The fields of a {@link TradingDay} that depend on clocks. */
  public record Dating(int epochDay, long startMicros, long previousStartMicros) {
    /** The {@code original} of a day that is not corrected. */
    public static final Dating NONE = new Dating(TradingDay.NO_DATE, 0, 0);
  }

  static ClosePlan readFrom(ByteBuffer input) {
    return new ClosePlan(
        input.getLong(),
        input.getLong(),
        new Dating(input.getInt(), input.getLong(), input.getLong()));
  }

  public boolean isCorrected() {
    return !original.equals(Dating.NONE);
  }

  public ClosePlan withScheduleId(long id) {
    return new ClosePlan(id, clockStepMicros, original);
  }

  public ClosePlan withOriginal(Dating dating) {
    return new ClosePlan(scheduleId, clockStepMicros, dating);
  }

  public ClosePlan addClockStep(long stepMicros) {
    return new ClosePlan(scheduleId, clockStepMicros + stepMicros, original);
  }

  ClosePlan createNext() {
    return new ClosePlan(scheduleId, 0, Dating.NONE);
  }

  void writeTo(ByteBuffer output) {
    output.putLong(scheduleId).putLong(clockStepMicros).putInt(original.epochDay());
    output.putLong(original.startMicros()).putLong(original.previousStartMicros());
  }
}
